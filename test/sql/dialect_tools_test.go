package sql

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/testkit"
)

// toolsEvents has a day of rows.
const toolsEvents = `SELECT i AS id, TIMESTAMP '2024-03-01' + to_microseconds(i * 1728000123) AS ts, ts::TIMESTAMPTZ AS tz, ts::DATE AS d, 't' || (i * 7 %% 3) AS tenant,
	['page_view', 'add_to_cart', 'pageXview', 'Check Out', NULL][1 + i %% 5] AS kind, (i * 31 %% 50)::INTEGER AS uid, (i * 7919 %% 1000)::INTEGER AS ms,
	(i * 613 %% 10000 / 100)::DECIMAL(12, 2) AS price, i * 37 %% 1000 / 7 AS score, i %% 3 = 0 AS ok FROM range(50 * %d, 50 * %[1]d + 50) r(i)`

func TestDashboardToolsGetPostgreSQLsAnswers(t *testing.T) {
	t.Parallel()
	theirs := startPostgreSQL(t)
	s := sceneOn(t, cluster.Options{}, "--time", "events=ts")
	for day := range 8 {
		s.write(fmt.Sprintf("events/%d.parquet", day), fmt.Sprintf(toolsEvents, day))
	}
	s.write("tenants/all.parquet", "SELECT 't' || i AS tenant, 'Name ' || i AS name, ['eu', 'us'][1 + i % 2] AS region FROM range(3) r(i)")
	s.sync("events", "tenants")
	s.check("SELECT count(*) FROM events, tenants")

	config, notice := testkit.Must(pgx.ParseConfig(s.postgres())), ""
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { notice = n.Message }
	ours := testkit.Must(pgx.ConnectConfig(t.Context(), config))
	defer ours.Close(t.Context())
	both := twins{theirs: connect(t, theirs).PgConn(), ours: ours.PgConn()}
	both.copyTable("events", "id int8, ts timestamp, tz timestamptz, d date, tenant text, kind text, uid int4, ms int4, price numeric(12,2), score float8, ok bool")
	both.copyTable("tenants", "tenant text, name text, region text")

	charts := 0
	for _, statements := range sections("tools.txt") {
		for _, sql := range statements {
			if err := both.haveSameRows(sql); err != nil {
				t.Errorf("%s\n%v", sql, err)
			}
			// Such a chart reads two days, and then again to choose its series.
			if strings.Contains(sql, "ts >= TO_TIMESTAMP") {
				if charts++; !strings.HasSuffix(notice, " segments=4") {
					t.Errorf("%s\ngot %s, want 4 segments", sql, notice)
				}
			}
		}
	}
	if charts != 2 {
		t.Errorf("%d charts were checked for pruning, want one of a table and one of a saved query", charts)
	}
	for _, lines := range sections("sessions.txt") {
		for _, sql := range lines {
			if got, want := outcome(both.ours, sql), outcome(both.theirs, sql); got != want {
				t.Errorf("%s\n got %s\nwant %s", sql, got, want)
			}
		}
	}
	driversLearnOfTypesAndTheirConnection(t, ours)

	// The failure drops the cursor's rows. It must not then seem to have none.
	outcome(both.ours, "BEGIN; SAVEPOINT a; DECLARE c CURSOR FOR SELECT id FROM events; SELECT nothing")
	if got := outcome(both.ours, "ROLLBACK TO a; FETCH c"); !strings.Contains(got, "34000") {
		t.Errorf("a cursor that has lost its rows gives %s", got)
	}
}

func driversLearnOfTypesAndTheirConnection(t *testing.T, conn *pgx.Conn) {
	expect(t, conn, fmt.Sprintf("[[%d]]", conn.PgConn().PID()), "SELECT pg_backend_pid()")
	expect(t, conn, "[[heap 2]]", "SELECT current_setting($1::VARCHAR), count(*) FROM pg_class WHERE oid IS DISTINCT FROM CAST($2 AS REGCLASS)",
		pgx.QueryExecModeExec, "default_table_access_method", "pg_catalog.pg_class")
	const asyncpg = "WITH RECURSIVE typeinfo_tree(\n    oid, ns, name, kind, basetype, elemtype, elemdelim,\n    range_subtype, attrtypoids, attrnames, depth)\nAS (...)"
	expect(t, conn, "[[20 pg_catalog int8 b <nil> 0 <nil> <nil> <nil> <nil> 1 <nil> - <nil>] [1016 pg_catalog _int8 b <nil> 20 , <nil> <nil> <nil> 0 <nil> bigint <nil>]]",
		asyncpg, []uint32{pgtype.Int8ArrayOID})
}

// copyTable gives PostgreSQL the rows that the gateway has.
func (both twins) copyTable(name, columns string) {
	testkit.Must(query(both.theirs, "CREATE TABLE "+name+" ("+columns+")"))
	for _, row := range testkit.Must(query(both.ours, "SELECT * FROM "+name)).rows {
		places := make([]string, len(row))
		for i := range places {
			places[i] = fmt.Sprint("$", i+1)
		}
		testkit.Must(query(both.theirs, "INSERT INTO "+name+" VALUES ("+strings.Join(places, ", ")+")", row...))
	}
}

// haveSameRows compares no types, since those of the catalog are plainer here.
func (both twins) haveSameRows(sql string) error {
	want, err := both.theirs.Exec(context.Background(), sql).ReadAll()
	got, refusal := both.ours.Exec(context.Background(), sql).ReadAll()
	if err = errors.Join(err, refusal); err != nil {
		return err
	}
	for i, theirs := range want {
		rows := slices.Clone(got[i].Rows)
		for _, row := range theirs.Rows {
			at := slices.IndexFunc(rows, func(ours [][]byte) bool {
				for column, field := range theirs.FieldDescriptions {
					if len(ours) != len(row) || !both.same(ours[column], row[column], got[i].FieldDescriptions[column].DataTypeOID, field.DataTypeOID) {
						return false
					}
				}
				return true
			})
			if at < 0 {
				return fmt.Errorf("it lacks the row %q, and has %.500q", row, fmt.Sprintf("%s", rows))
			}
			rows = slices.Delete(rows, at, at+1)
		}
		if len(rows) > 0 {
			return fmt.Errorf("it also has the row %q", rows[0])
		}
	}
	return nil
}

// outcome is all that a client sees of a simple query, but for the words of an error.
func outcome(conn *pgconn.PgConn, sql string) string {
	results, err := conn.Exec(context.Background(), sql).ReadAll()
	var seen []string
	for _, result := range results {
		if result.Err == nil { // PostgreSQL may describe one before it fails.
			seen = append(seen, fmt.Sprintf("%s %q", result.CommandTag, result.Rows))
		}
	}
	if fault, ok := errors.AsType[*pgconn.PgError](err); ok {
		seen = append(seen, fault.Code)
	} else if err != nil {
		seen = append(seen, err.Error())
	}
	return fmt.Sprintf("%s, state %c", strings.Join(seen, "; "), conn.TxStatus())
}
