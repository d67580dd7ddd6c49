package sql

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/testkit"
)

// Each of these statements once had DuckDB's meaning.
func TestNoNameOrCallIsLeftToDuckDB(t *testing.T) {
	t.Parallel()
	theirs := startPostgreSQL(t)
	s := sceneOn(t, cluster.Options{})
	s.write("orders/a.parquet", `SELECT i::INTEGER AS id, (18 + i % 40)::INTEGER AS age, ['de', 'DE', 'us'][i % 3 + 1] AS country, TIMESTAMP '2024-03-01' + to_hours(i) AS ts,
		[['gift', 'sale'][i % 2 + 1]] AS tags, (i % 3 + 1)::INTEGER AS device_id, '{}'::JSON AS device FROM range(100) r(i)`)
	s.write("device/a.parquet", "SELECT i::INTEGER AS id FROM range(1, 5) r(i)")
	s.write("clocks/a.parquet", `SELECT i::INTEGER AS id, TIMESTAMPTZ '2024-10-25 22:00:00+00' + to_minutes(30 * i) AS micros, micros::TIMESTAMPTZ_NS AS nanos FROM range(500) r(i)`)
	s.sync("orders", "device", "clocks")
	s.check("SELECT count(*) FROM orders, device, clocks")
	first := newTwins(t, theirs, s.postgres(), "UTC")
	first.copyTable("orders", "id int4, age int4, country text, ts timestamp, tags text[], device_id int4, device json")
	first.copyTable("device", "id int4")
	first.copyTable("clocks", "id int4, micros timestamptz, nanos timestamptz")

	for zone, lines := range sections("meanings.txt") {
		both := newTwins(t, theirs, s.postgres(), zone)
		for _, line := range lines {
			if err := both.meanTheSame(line); err != nil {
				t.Errorf("%s\n%v", line, err)
			}
		}
	}
	conn := connect(t, s.postgres())
	expect(t, conn, "[[id integer device]]", "SELECT attname, atttypid::regtype, to_regclass('device') FROM pg_attribute WHERE attrelid = 'device'::regclass AND attnum > 0")
	for _, query := range []string{
		"SELECT n::regtype FROM %s ORDER BY 1", "SELECT DISTINCT n::regtype FROM %s ORDER BY 1",
		"SELECT n::regtype FROM %s GROUP BY 1 ORDER BY 1", "SELECT t FROM (SELECT n::regtype AS t FROM %s) s ORDER BY t",
	} {
		expect(t, conn, "[[bigint] [text] [date]]", fmt.Sprintf(query, "(VALUES (25), (20), (1082)) v(n)"))
	}
	expect(t, conn, "[[1]]", "SELECT count(*) FROM device d ANTI JOIN orders o ON o.device_id = d.id")
	expect(t, conn, "[[3]]", "SELECT count(*) FROM device SEMI JOIN orders o ON o.device_id = device.id")

	t.Run("now stands still in a transaction", func(t *testing.T) {
		now := func() string { return string(testkit.Must(query(first.ours, "SELECT now()")).rows[0][0]) }
		testkit.Must(query(first.ours, "BEGIN"))
		began := now()
		time.Sleep(time.Millisecond)
		within := now()
		if later := testkit.Must(query(first.ours, "SELECT statement_timestamp() > now()")).rows[0][0]; string(later) != "t" {
			t.Error("statement_timestamp() stands still too")
		}
		testkit.Must(query(first.ours, "COMMIT"))
		if after := now(); within != began || after == began {
			t.Errorf("now() is %s, then %s, and after the transaction %s", began, within, after)
		}
	})
	t.Run("a cursor outlasts a later savepoint", func(t *testing.T) {
		for _, sql := range []string{
			"BEGIN; DECLARE c CURSOR FOR SELECT id FROM device ORDER BY 1; FETCH c; SAVEPOINT a; DECLARE d CURSOR FOR SELECT 1; SELECT 1 / 0", "FETCH c",
			"ROLLBACK TO a; FETCH c; DECLARE d CURSOR FOR SELECT 2; SAVEPOINT b; SELECT 1 / 0", "ROLLBACK TO a; FETCH ALL FROM c; FETCH d", "ROLLBACK",
		} {
			if got, want := outcome(first.ours, sql), outcome(first.theirs, sql); got != want {
				t.Errorf("%s\n got %s\nwant %s", sql, got, want)
			}
		}
	})
}

// meanTheSame takes a line of meanings.txt.
func (both twins) meanTheSame(line string) error {
	sql, advice, isRefused := line, "", false
	if at := strings.LastIndex(line, " => "); at >= 0 {
		sql, advice, isRefused = line[:at], line[at+len(" => "):], true
	}
	sql, texts, hasValues := strings.Cut(sql, " <= ")
	var values [][]byte
	for text := range strings.SplitSeq(texts, "|") {
		if hasValues {
			values = append(values, []byte(text))
		}
	}
	got, refusal := query(both.ours, sql, values...)
	if isRefused {
		if refusal == nil || !strings.Contains(refusal.Error(), advice) || !strings.Contains(refusal.Error(), "0A000") {
			return fmt.Errorf("got %q and %w, want a refusal", got.rows, refusal)
		}
		return nil
	}
	want, err := query(both.theirs, sql, values...)
	if err == nil && len(want.rows) == 0 {
		return fmt.Errorf("PostgreSQL gives no rows, and the gateway %q", got.rows)
	}
	return cmp.Or(err, refusal, areIdentical(got, want))
}
