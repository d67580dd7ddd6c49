package split_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func seeded() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

// Fetching every row is always right, so only this shows that servers do the work.
func TestServersSendNoMoreRowsThanTheAnswerNeeds(t *testing.T) {
	r := eventsRig(t, 1)
	for sql, each := range map[string]int{
		"SELECT count(*), avg(ms), quantile_cont(ms, 0.95), approx_count_distinct(id) FROM events":                        1,
		"SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY ms) FILTER (WHERE ok) FROM events":                            1,
		"SELECT count(DISTINCT tenant), sum(price) FROM events":                                                           9,
		"SELECT tenant, count(*) AS events FROM events GROUP BY ALL HAVING events > 5 ORDER BY events, 1 LIMIT 3":         9,
		"SELECT ts::DATE AS day, sum(ms), rank() OVER (ORDER BY sum(ms)) FROM events WHERE day > '2000-1-1' GROUP BY day": 11,
		"SELECT ok, count(*) / (SELECT count(*) FROM events) FROM events GROUP BY ROLLUP (ok) ORDER BY ALL":               4,
		"SELECT region, avg(ms) FROM events JOIN tenants USING (tenant) GROUP BY 1":                                       4,
		"SELECT tenant, avg(budget) FROM events JOIN tenants USING (tenant) GROUP BY 1":                                   9,
		"SELECT t.region, max(e.ms) FROM tenants t JOIN events e ON e.tenant = t.tenant GROUP BY region":                  4,
		"SELECT count(*) FROM events WHERE tenant IN (SELECT tenant FROM tenants WHERE budget > 50)":                      1,
		"WITH slow AS (FROM events WHERE ms > 9) SELECT ok, count(*) FROM slow GROUP BY 1":                                3,
		"SELECT max(n) FROM (SELECT count(*) n FROM events GROUP BY page COLLATE nocase)":                                 12,
		"SELECT DISTINCT tenant FROM events":                                                                              9,
		"SELECT * FROM events ORDER BY id DESC LIMIT 5 OFFSET 2":                                                          7,
		"SELECT * FROM events JOIN tenants USING (tenant) ORDER BY id, number LIMIT 5":                                    5,
		"SELECT count(*) FROM events WHERE ts > current_date - 1 AND ts < ago('1 hour') AND ts < current_timestamp":       1,
	} {
		if valid, sent := r.check(sqltest.Query{SQL: sql}, seeded()); !valid || sent > 4*each {
			t.Errorf("%s: up to four servers sent %d rows, and each needed %d", sql, sent, each)
		}
	}
}

func TestNamesMeanWhatTheyDoInOneDuckDB(t *testing.T) {
	r := eventsRig(t, 2)
	for _, sql := range []string{
		"SELECT ms % 2 AS ms, count(*) FROM events GROUP BY ms",
		"SELECT ms % 2 AS ms, sum(ms) FROM events GROUP BY 1 HAVING sum(ms) > 10 ORDER BY sum(ms)",
		"SELECT ms + 1 AS next, sum(next) FROM events WHERE next > 3 GROUP BY next",
		"SELECT tenant, (SELECT sum(e.ms)) FROM events e GROUP BY 1",
		"SELECT tenant, (SELECT max(budget) FROM tenants t WHERE t.tenant = e.tenant), count(*) FROM events e GROUP BY 1",
		"WITH events AS (FROM events WHERE ok) SELECT count(*) FROM events",
		"WITH a(x) AS (SELECT ms FROM events), b AS (SELECT sum(y) s FROM a z(y)) SELECT s, (SELECT count(*) FROM a) FROM b",
		"SELECT a, count(*) FROM tenants t(a) GROUP BY 1",
		`SELECT "count_star()" FROM (SELECT count(*) FROM events)`,
		"SELECT count(*) FROM tenants a JOIN tenants b ON a.region = b.region",
		"SELECT count(*) FROM events a JOIN events b USING (ms)",
		"SELECT t.number, count(e.id) FROM tenants t LEFT JOIN events e USING (tenant) GROUP BY 1",
		"SELECT tenant, t.tenant, count(*) FROM events LEFT JOIN tenants t USING (tenant) GROUP BY 1, 2",
		"SELECT n, count(*) FROM tenants t, LATERAL (SELECT count(*) n FROM events e WHERE e.tenant = t.tenant) GROUP BY 1",
		"SELECT count(*), sum(budget) FROM events e ASOF JOIN (SELECT number * 20 AS least, budget FROM tenants) t ON e.ms >= t.least",
		"SELECT min(COLUMNS('^p')), count(#3) FROM events",
		"SELECT ok, unnest(quantile_disc(ms, [0.1, 0.9])), count(*) FROM events GROUP BY 1",
		"SELECT 1 FROM events HAVING count(*) > 1",
		"SELECT count(DISTINCT tenant) FILTER (WHERE ms > 250), count(DISTINCT ok) FROM events",
		"SELECT count(*), count(DISTINCT ms), sum(ms), count_if(ok) FROM events WHERE ms > 1000",
		"SELECT count(DISTINCT 1), grouping(ok) FROM events GROUP BY GROUPING SETS ((ok), ())",
		"SELECT count(DISTINCT p) FROM (SELECT page COLLATE nocase AS p FROM events GROUP BY p)",
		"SELECT count(*) FROM (SELECT page COLLATE nocase AS p FROM events) GROUP BY p",
		"SELECT count(*) FROM (SELECT CAST(page AS VARCHAR) COLLATE nocase AS p FROM events) GROUP BY p",
		"SELECT count(*) FROM events, (VALUES ('a' COLLATE nocase), ('A')) v(p) GROUP BY p",
		"SELECT id FROM events QUALIFY row_number() OVER (PARTITION BY tenant ORDER BY id) = 2 ORDER BY id LIMIT 3",
		"SELECT id FROM events ORDER BY id LIMIT 1%",
		"SELECT tenant FROM events EXCEPT SELECT tenant FROM tenants",
	} {
		for seed := range uint64(3) {
			if valid, _ := r.check(sqltest.Query{SQL: sql}, rand.New(rand.NewPCG(seed, 0))); !valid {
				t.Errorf("%s is not valid", sql)
			}
		}
	}
}

func TestWhatCannotBeSplitRightlyIsRefusedByName(t *testing.T) {
	r := eventsRig(t, 1)
	for sql, construct := range map[string]string{
		"SELECT * FROM events WHERE random() < 0.5":              "random",
		"SELECT pg_sleep(9)":                                     "pg_sleep",
		"SELECT age(ts) FROM events":                             "age",
		"SELECT current_time":                                    "current_time",
		"SELECT current_setting('allowed_directories')":          "current_setting",
		"SELECT pg_get_viewdef(1)":                               "pg_get_viewdef",
		"SELECT json_serialize_plan('SELECT 1')":                 "json_serialize_plan",
		"SELECT ms.sum() FROM events":                            "ms.sum()",
		"FROM events USING SAMPLE 5":                             "SAMPLE",
		"FROM events TABLESAMPLE 5 ROWS":                         "SAMPLE",
		"FROM events e(a) TABLESAMPLE bernoulli(1 PERCENT)":      "SAMPLE",
		"FROM events AT (VERSION => 1)":                          "AT after a table",
		"FROM read_text('a.txt')":                                "read_text",
		"FROM query('SELECT 1')":                                 "query",
		"FROM information_schema.tables":                         "information_schema",
		"FROM events POSITIONAL JOIN tenants":                    "POSITIONAL JOIN",
		"SELECT alias(count(*)) FROM events":                     "alias",
		"SELECT 1" + strings.Repeat(" + 1", 200):                 "deeply nested",
		"DESCRIBE events":                                        "DESCRIBE",
		"DELETE FROM events":                                     "other than SELECT",
		"FROM events PIVOT (count(*) FOR ok IN (true))":          "PIVOT",
		"WITH RECURSIVE r AS (SELECT 1 UNION ALL FROM r) FROM r": "RECURSIVE",
		`SELECT count(*) AS "tidemark:0" FROM events`:            "tidemark:",
		"SELECT " + strings.Repeat("1, ", syntax.MaxBytes):       "KiB",
	} {
		_, _, _, err := r.run(sqltest.Query{SQL: sql}, seeded())
		if refusal, ok := errors.AsType[*syntax.Unsupported](err); !ok || !strings.Contains(refusal.Construct, construct) {
			t.Errorf("%.60s: got %v", sql, err)
		}
	}
}

func TestTheRangeAndKeysComeFromWhere(t *testing.T) {
	r := eventsRig(t, 1)
	day := func(n int) int64 { return time.Date(2024, 3, n, 0, 0, 0, 0, time.UTC).UnixMilli() }
	for where, want := range map[string]struct {
		start, end int64
		keys       []string
	}{
		"ts >= '2024-03-08' AND e.ts < DATE '2024-03-09'":                       {day(8), day(9), nil},
		"ts BETWEEN '2024-03-08' AND '2024-03-09'":                              {day(8), day(9) + 1, nil},
		"$1 <= ts AND tenant = $2":                                              {day(7), placement.NoEnd, []string{"t1"}},
		"ts < DATE '2024-03-09' + 1 AND tenant IN ('t1', 't2')":                 {placement.NoStart, day(10), []string{"t1", "t2"}},
		"tenant = 't1' OR ms > 9 AND tenant IN ('t2', 't3')":                    {placement.NoStart, placement.NoEnd, []string{"t1", "t2", "t3"}},
		"tenant = 't1' OR tenant > 't2'":                                        {placement.NoStart, placement.NoEnd, nil},
		"ts >= (SELECT TIMESTAMP '2024-03-08')":                                 {day(8), placement.NoEnd, nil},
		"ts IN (FROM (VALUES (DATE '2024-03-07'), (DATE '2024-03-08')))":        {day(7), day(8) + 1, nil},
		"ts >= (SELECT min(ts)::DATE FROM events WHERE ts >= '2024-03-08') + 1": {day(9), placement.NoEnd, nil},
		"tenant IN (SELECT min(tenant) FROM events WHERE tenant > 't0')":        {placement.NoStart, placement.NoEnd, []string{"t1"}},
		"tenant NOT IN (SELECT 't1') AND tenant >= ANY (SELECT 't2')":           {placement.NoStart, placement.NoEnd, nil},
		"ts >= (SELECT seen)":                                                   {placement.NoStart, placement.NoEnd, nil},
		"ts > '2024-03-08' OR tenant = 't1'":                                    {placement.NoStart, placement.NoEnd, nil},
	} {
		q := sqltest.Query{SQL: "SELECT count(*) FROM events e WHERE " + where}
		_, plan, _, err := r.run(q, seeded(), syntax.String("2024-03-07"), syntax.Cast(syntax.String("t1"), "VARCHAR"))
		if err != nil {
			t.Fatalf("%s: %v", where, err)
		}
		if part := plan.Parts[len(plan.Parts)-1]; part.Start != want.start || part.End != want.end || !slices.Equal(part.Keys, want.keys) {
			t.Errorf("%s: got %s, want %v", where, explain(plan), want)
		}
	}
}

func TestARangeOutsideASubqueryPrunesOnlyWhereItsRowsCannotCount(t *testing.T) {
	r := eventsRig(t, 1)
	const since = " WHERE ts >= '2024-03-08'"
	for from, prunes := range map[string]bool{
		"(SELECT * FROM events WHERE ms > 10 OR ok) v":                             true,
		"(SELECT ms + 1 AS n, e.ts FROM events e) v, (SELECT 1 GROUP BY ()) other": true,
		"(SELECT ts FROM events) v LEFT JOIN tenants ON true":                      true,
		"(SELECT ts FROM events) v FULL JOIN (SELECT 1) other ON true":             false,
		"(SELECT ts FROM events ORDER BY ts LIMIT 500) v":                          false,
		"(SELECT ts, row_number() OVER (ORDER BY ts) AS n FROM events) v":          false,
		"(SELECT ts + INTERVAL 2 DAY AS ts, * FROM events) v":                      false,
		"(SELECT * REPLACE (ts + INTERVAL 2 DAY AS ts) FROM events) v":             false,
		"(SELECT ts + INTERVAL 2 DAY AS later, ts FROM events) v(ts, own)":         false,
		"(SELECT max(ts) AS ts FROM events) v":                                     false,
	} {
		q := sqltest.Query{SQL: "SELECT count(*), min(ts) FROM " + from + since}
		if valid, _ := r.check(q, seeded()); !valid {
			t.Fatalf("%s is not valid", from)
		}
		_, plan, _, err := r.run(q, seeded())
		if err != nil || (plan.Parts[0].Start != placement.NoStart) != prunes {
			t.Errorf("%s: got %s, %v", from, explain(plan), err)
		}
	}
}

func TestNoTypeOfTimeLosesARowToPruning(t *testing.T) {
	testkit.Slow(t)
	// Around the start of 1970, and the hour that New York's clocks skipped that year.
	const nanos = "SELECT base + step * i AS n FROM (VALUES (0), (9945000000000000)) a(base), (VALUES (400::BIGINT), (400000), (400000000), (1500000000000)) s(step), range(-4, 5) r(i)"
	instants := []string{"'1970-01-01'", "TIMESTAMP '1969-12-31 23:59:59.9996'", "TIMESTAMP '1970-01-01 00:00:00.6'", "DATE '1970-01-01'", "TIMESTAMPTZ '1970-01-01 00:00:00'", "TIMESTAMPTZ '1970-04-26 07:10:00+00'", "'infinity'"}
	numbers := []string{"0", "-400000", "'400'", "399.6", "9945000000000001::FLOAT"}
	for kind, values := range map[string][]string{
		"TIMESTAMP": instants, "TIMESTAMP_NS": instants, "TIMESTAMP_MS": instants, "TIMESTAMP_S": instants, "TIMESTAMPTZ": instants, "DATE": instants, "BIGINT": numbers,
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			rows := "SELECT n AS ts FROM (" + nanos + ")"
			if kind != "BIGINT" {
				rows = fmt.Sprintf("SELECT make_timestamp_ns(ts)::VARCHAR::%s AS ts FROM (%s) UNION ALL SELECT unnest(['infinity', '-infinity'])::%[1]s", kind, rows)
			}
			r, compared := newRig(t, map[string]string{"t": rows}), 0
			r.tables["t"].Time, r.tables["t"].Unit = "ts", schema.Nanoseconds
			for _, value := range values {
				for _, operator := range []string{"=", "<", "<=", ">", ">="} {
					sql := "FROM t WHERE ts " + operator + " " + value
					if valid, _ := r.check(sqltest.Query{SQL: sql, Zone: "America/New_York"}, seeded()); valid {
						compared++
					}
					if strings.HasPrefix(value, "TIMESTAMPTZ") { // In UTC it prunes with no slack.
						r.check(sqltest.Query{SQL: sql, Zone: "UTC"}, seeded())
					}
				}
			}
			if compared < 20 {
				t.Errorf("only %d were valid", compared)
			}
		})
	}
}

func TestASketchedQuantileIsWithinOnePercentOfItsRank(t *testing.T) {
	r := newRig(t, map[string]string{"t": "SELECT (i * 7919 % 100000)::DOUBLE AS v FROM range(100000) r(i)"})
	for _, share := range []float64{0.01, 0.5, 0.99} {
		got, _, _, err := r.run(sqltest.Query{SQL: fmt.Sprintf("SELECT abs(approx_quantile(v, %v) / 100000 - %[1]v) < 0.01 FROM t", share)}, seeded())
		if err != nil || got.Rows[0][0] != "true" {
			t.Errorf("at %v: %v, %v", share, got.Rows, err)
		}
	}
}
