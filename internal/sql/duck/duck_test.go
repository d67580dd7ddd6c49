package duck_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/testkit"
)

func connect(t *testing.T) *duck.Conn {
	db := testkit.Must(duck.Open(duck.Config{Memory: 256 << 20}))
	t.Cleanup(db.Close)
	conn := testkit.Must(db.Connect())
	t.Cleanup(conn.Close)
	return conn
}

// carry fills a table "got" on one database from a statement on another.
func carry(t *testing.T, from, to *duck.Conn, sql string) []byte {
	t.Helper()
	var rows bytes.Buffer
	err := errors.Join(from.Export(t.Context(), sql, &rows), to.Exec(t.Context(), "CREATE OR REPLACE TEMP TABLE got AS FROM ("+sql+") LIMIT 0"))
	if err = errors.Join(err, to.Import(t.Context(), "got", rows.Bytes())); err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return rows.Bytes()
}

func TestEveryTypeArrivesUnchanged(t *testing.T) {
	from, to := connect(t), connect(t)
	values := []string{"NULL", "(int, varchar)", "'nan'::DOUBLE", "-0.0::DOUBLE", "to_json(struct)", "struct::VARIANT", "range(i % 7)", "repeat('é', i % 20)", "[CASE WHEN i % 3 > 0 THEN i END for x in range(9)]"}
	for _, column := range testkit.Must(from.Describe(t.Context(), "FROM test_all_types()")) {
		values = append(values, duck.Name(column.Name))
	}
	for _, value := range values {
		sql := "SELECT " + value + " AS v FROM range(2500) r(i), test_all_types()"
		carry(t, from, to, sql)
		const summary = "SELECT count(*)::VARCHAR, md5(list(v::VARCHAR)::VARCHAR) FROM "
		want, got := testkit.Must(from.Row(t.Context(), summary+"("+sql+")")), testkit.Must(to.Row(t.Context(), summary+"got"))
		if !slices.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", value, got, want)
		}
	}
}

func TestAggregatesStatesArriveUnchanged(t *testing.T) {
	from, to := connect(t), connect(t)
	for _, aggregate := range []string{"sum(i::HUGEINT << 70)", "avg(i::DECIMAL(18,3))", "median(i)", "approx_count_distinct(i)", "max([i::VARCHAR])", "arg_min(i::VARCHAR, -i)"} {
		carry(t, from, to, "SELECT "+aggregate+" EXPORT_STATE AS s FROM range(9000) r(i) GROUP BY i % 3000")
		got := testkit.Must(to.Row(t.Context(), "SELECT finalize(combine_aggr(s))::VARCHAR FROM got"))
		if want := testkit.Must(from.Row(t.Context(), "SELECT "+aggregate+"::VARCHAR FROM range(9000) r(i)")); got[0] != want[0] {
			t.Errorf("%s: got %v, want %v", aggregate, got, want)
		}
	}
}

func TestRowsThatAreCutShortOrOfOtherColumnsAreRefused(t *testing.T) {
	from, to := connect(t), connect(t)
	other := carry(t, from, to, "SELECT [1] a, 2 b")
	rows := carry(t, from, to, "SELECT ['a long enough string', NULL] a, 2 b")
	damaged := [][]byte{other}
	for n := 1; n < len(rows); n++ {
		damaged = append(damaged, rows[:n])
	}
	for _, b := range damaged {
		if err := to.Import(t.Context(), "got", b); !errors.Is(err, duck.ErrRows) {
			t.Errorf("%x: got %v", b, err)
		}
	}
}

func TestAnErrorLateInAResultIsNotItsEnd(t *testing.T) {
	err := connect(t).Export(t.Context(), "SELECT (CASE WHEN i < 3000000 THEN '1' ELSE 'x' END)::INT FROM range(3000001) r(i)", io.Discard)
	if fault, ok := errors.AsType[*duck.Error](err); !ok || !fault.BlamesStatement() {
		t.Errorf("got %v", err)
	}
}

func TestAStatementEndsWithItsContext(t *testing.T) {
	conn := connect(t)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if err := conn.Exec(ctx, "SELECT sum(hash(i)) FROM range(1e15::BIGINT) r(i)"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
	testkit.Check(conn.Exec(t.Context(), "SELECT 1"))
}

func TestSQLIsKeptFromFilesSettingsAndUnboundedMemory(t *testing.T) {
	conn, file := connect(t), filepath.Join(t.TempDir(), "a.csv")
	testkit.Check(os.WriteFile(file, []byte("a\n1\n"), 0o600))
	for _, sql := range []string{"FROM read_csv(" + duck.Text(file) + ")", "SET enable_external_access = true", "SELECT 1\x00, 2"} {
		if conn.Exec(t.Context(), sql) == nil {
			t.Errorf("%q ran", sql)
		}
	}
	err := conn.Exec(t.Context(), "SELECT count(DISTINCT i) FROM range(1000000000) r(i)")
	if fault, ok := errors.AsType[*duck.Error](err); !ok || !fault.OutOfMemory() {
		t.Errorf("got %v", err)
	}
}
