package split_test

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// cornersRig adds the table "odd", whose values are equal but not alike.
func cornersRig(t *testing.T) *rig {
	t.Parallel()
	tables := sqltest.Tables(1, 600)
	tables["odd"] = `SELECT i, i % 9 AS "sum(i)", ['0.0', '-0.0', '1'][1 + i % 3]::DOUBLE AS zero, {'x': zero} AS point,
		[INTERVAL 1 MONTH, INTERVAL 30 DAY, INTERVAL 720 HOUR, INTERVAL 9 DAY][1 + i % 4] AS span FROM range(2500) r(i)`
	r := newRig(t, tables)
	r.tables["tenants"].Everywhere = true
	return r
}

// checkAll tries each statement on a few ways of sharing out the rows.
func (r *rig) checkAll(statements ...string) {
	r.t.Helper()
	for _, sql := range statements {
		for seed := range uint64(2) {
			q := sqltest.Query{SQL: sql, Ordered: strings.Contains(sql, " ORDER BY")}
			if valid, _ := r.check(q, rand.New(rand.NewPCG(seed, 0))); !valid {
				r.t.Errorf("%s is not valid", sql)
			}
		}
	}
}

func TestEqualValuesThatAreNotAlikeGroupAsInOneDuckDB(t *testing.T) {
	cornersRig(t).checkAll(
		"SELECT 1 / zero, count(*) FROM odd GROUP BY 1",
		"SELECT signbit(point.x), i % 2, count(*) FROM odd GROUP BY 1, 2",
		"SELECT count(DISTINCT zero), count(DISTINCT zero::VARCHAR), count(DISTINCT point), count(DISTINCT 0 / zero) FROM odd",
		"SELECT count(DISTINCT span), count(DISTINCT DATE '2024-01-01' + span) FROM odd",
		"SELECT i // 4, count(DISTINCT [span]) FROM odd GROUP BY 1",
		"SELECT i // 4, count(DISTINCT [1::VARIANT, 1.0::VARIANT][1 + i % 2]) FROM odd GROUP BY 1",
		"SELECT DATE '2024-01-01' + span, count(*) FROM odd GROUP BY 1",
	)
}

func TestGroupByAllMakesTheGroupsThatOneDuckDBDoes(t *testing.T) {
	cornersRig(t).checkAll(
		"SELECT ok, count(*) FROM events GROUP BY ALL HAVING ms > 3",
		"SELECT ok FROM events GROUP BY ALL HAVING tenant > 't3' AND count(*) > 20",
		"SELECT 1 FROM events GROUP BY ALL",
		"SELECT 'a' FROM events WHERE ms > 1000 GROUP BY ALL",
		"SELECT count(*) OVER () FROM events GROUP BY ALL",
		"SELECT count(DISTINCT 1) FROM events WHERE ms > 1000 GROUP BY ALL",
	)
}

func TestSplittingGivesNoNameANewMeaning(t *testing.T) {
	cornersRig(t).checkAll(
		`SELECT sum(i) FROM odd GROUP BY "sum(i)" ORDER BY "sum(i)"`,
		"SELECT concat(*COLUMNS('tenant')), t.tenant FROM events e LEFT JOIN tenants t USING (tenant)",
		"SELECT (WITH a AS (SELECT tenant AS b) SELECT count(*) FROM events, a WHERE events.tenant = b) FROM tenants",
		"SELECT (WITH a AS (SELECT tenant AS b) SELECT count(*) FROM events WHERE tenant IN (FROM a)) FROM tenants",
		"SELECT to_json(t) FROM (SELECT (SELECT max(ms) FROM events), now() > '2020-01-01', current_date IS NULL, count(*) FROM events) t",
		"SELECT * FROM (SELECT col0 + 1 AS col0 FROM (VALUES (1), (2)) valueslist WHERE col0 = 1) valueslist",
	)
}

func TestRowidIsNoColumnOfATable(t *testing.T) {
	r := cornersRig(t)
	if got, _, _, err := r.run(sqltest.Query{SQL: "SELECT list(rowid) FROM events WHERE ms > 250"}, seeded()); err == nil {
		t.Errorf("got %v", got.Rows)
	}
	got, _, _, err := r.run(sqltest.Query{SQL: "SELECT i % 2 AS rowid, mode(i % 2) FROM odd WHERE rowid = 1 GROUP BY 1 HAVING count(*) = 1250"}, seeded())
	if err != nil || len(got.Rows) != 1 {
		t.Errorf("got %v, %v", got.Rows, err)
	}
}

func TestAParameterIsNeverTheNumberOfAnItem(t *testing.T) {
	r := cornersRig(t)
	for _, sql := range []string{"SELECT ms FROM events ORDER BY $1 LIMIT 1", "SELECT ms FROM events GROUP BY $1", "SELECT DISTINCT ON ($1) ms FROM events"} {
		_, _, _, err := r.run(sqltest.Query{SQL: sql}, seeded(), syntax.Integer(1))
		if _, ok := errors.AsType[*syntax.Invalid](err); !ok {
			t.Errorf("%s: got %v", sql, err)
		}
	}
}

func TestAParameterIsNotCutAtAZeroByte(t *testing.T) {
	got, _, _, err := cornersRig(t).run(sqltest.Query{SQL: "SELECT count(*) FROM events WHERE page = $1"}, seeded(), syntax.String("/a\x00b"))
	if _, ok := errors.AsType[*syntax.Invalid](err); !ok {
		t.Errorf("got %v, %v", got.Rows, err)
	}
}

func TestSyntaxThatIsPrintedInAnotherFormIsAnswered(t *testing.T) {
	cornersRig(t).checkAll(
		"SELECT count(*) FROM events WHERE page LIKE '!/%' ESCAPE '!' AND page NOT ILIKE '/a!_' ESCAPE '!'",
		"SELECT ok, tenant, count(*), grouping(tenant, ok) FROM events GROUP BY ROLLUP (tenant), ok",
		"SELECT ok, tenant, page, count(*) FROM events GROUP BY ROLLUP (tenant), CUBE (page, 1)",
		"SELECT * REPLACE (ms + 1 AS ms, -id AS ID, NOT ok AS ok) FROM events",
		"SELECT * RENAME (ms AS id, e.id AS ms, ok AS fine) FROM events e",
		"SELECT * EXCLUDE (ok, page, tags, e.seen, e.ts, t.tenant) REPLACE (id AS ms, ms AS id) FROM events e JOIN tenants t ON e.tenant = t.tenant",
		"SELECT lag(ms RESPECT NULLS) OVER (ORDER BY id) FROM events ORDER BY id",
	)
}

func TestASubqueryOfWhereIsAnsweredFirstSoThatServersCanRunTheRest(t *testing.T) {
	r := cornersRig(t)
	for _, where := range []string{
		"ms > (SELECT avg(ms) FROM events WHERE ms > (SELECT median(ms) FROM events))",
		"score = (SELECT max(score) FROM events) OR score = (SELECT max(score) FROM events WHERE score < 100.1)",
		"seen = (SELECT max(seen) FROM events) OR price = (SELECT min(price) FROM events) OR visitor = (SELECT max(visitor) FROM events)",
		"ts > (SELECT max(ts) FROM events) - INTERVAL 1 DAY",
		"page IN (SELECT page FROM events GROUP BY 1 ORDER BY count(*), 1 LIMIT 10)",
		"page NOT IN (SELECT DISTINCT nullif(page, '/a') FROM events WHERE page < '/b')",
		"ms > ALL (SELECT ms FROM events WHERE ms > 1000) AND (SELECT ms FROM events WHERE ms > 1000) IS NULL",
		"EXISTS (SELECT max(ms) FROM events WHERE ms > 1000) AND ms < (SELECT avg(budget) FROM tenants)",
	} {
		sql := "SELECT ok, count(*), sum(id) FROM events WHERE " + where + " GROUP BY 1"
		if valid, sent := r.check(sqltest.Query{SQL: sql, Zone: "Asia/Kathmandu"}, seeded()); !valid || sent > 4*(12+3) {
			t.Errorf("%s: up to four servers sent %d rows", sql, sent)
		}
	}
	r.checkAll(
		"SELECT count(*) FROM odd WHERE i + 9 IN (SELECT i FROM odd)",
		"SELECT count(*) FROM events e WHERE ms > (SELECT avg(ms) FROM events WHERE tenant = e.tenant)",
		"SELECT count(*) FROM events WHERE page IN (SELECT DISTINCT page COLLATE nocase FROM events WHERE page = '/a')",
		"SELECT count(*) FROM events WHERE page || chr(0) = (SELECT max(page) || chr(0) FROM events)",
		"SELECT count(*) FROM events WHERE page || chr(160) = (SELECT max(page) || chr(160) FROM events)",
		"WITH a AS (SELECT i % 7 AS k, sum(i / 7) AS s FROM odd GROUP BY 1) SELECT k FROM a WHERE s IN (SELECT s FROM a)",
	)
}

func TestDistinctValuesAndQuantilesTakeOneRowForEachGroup(t *testing.T) {
	r := cornersRig(t)
	for sql, groups := range map[string]int{
		"SELECT count(DISTINCT id), count(DISTINCT score), count(DISTINCT tags), sum(DISTINCT price), count(*), avg(ms) FROM events":                1,
		"SELECT count(DISTINCT ms), sum(DISTINCT ms), median(ms), quantile_cont(ms, [0.1]) FROM events WHERE ms > 1000":                             1,
		"SELECT percentile_disc(0.07) WITHIN GROUP (ORDER BY i DESC), percentile_cont([0.25, 1.0]) WITHIN GROUP (ORDER BY i DESC) FROM odd":         1,
		"SELECT quantile_disc(i, 0.07), quantile_disc(i, [0.14, 0.55]), quantile_disc(i, 0.07::FLOAT), quantile(i, 7 / 100) FROM odd WHERE i < 100": 1,
		"SELECT tenant, count(DISTINCT ms) FILTER (ms > 250) AS n, n + median(ms) FILTER (ok) FROM events GROUP BY ROLLUP (1) HAVING n < 9":         9,
		"SELECT i % 2100, count(DISTINCT zero), median(i) FROM odd GROUP BY 1":                                                                      2100,
	} {
		if valid, sent := r.check(sqltest.Query{SQL: sql}, seeded()); !valid || sent > 4*groups {
			t.Errorf("%s: up to four servers sent %d rows for %d groups", sql, sent, groups)
		}
	}
}

func TestQuantilesOfOneColumnSendItsValuesOnce(t *testing.T) {
	_, plan, _, err := cornersRig(t).run(sqltest.Query{SQL: "SELECT median(ms), quantile_cont(ms, 0.95), quantile_disc(ms, 0.99) FROM events"}, seeded())
	if err != nil {
		t.Fatal(err)
	}
	if columns, _, _ := strings.Cut(plan.Parts[0].SQL, " FROM "); strings.Contains(columns, ",") {
		t.Error(explain(plan))
	}
}

// A merge of JSON rows gets each of these wrong.
func TestDurationsNaNAndNullsAreMergedAsDuckDBOrdersThem(t *testing.T) {
	cornersRig(t).checkAll(
		"SELECT min(to_days(i::INTEGER)), max(to_days(i::INTEGER)) FROM odd WHERE i BETWEEN 9 AND 30",
		"SELECT i % 3, max(0 / (i % 3)), max(1 / (i % 3)) FROM odd GROUP BY 1",
		"SELECT id, ms FROM events ORDER BY ms, id LIMIT 3",
		"SELECT i, nullif(i % 3, 0) AS ms FROM odd WHERE i < 7 ORDER BY ms, i LIMIT 3",
	)
}

func TestAListComprehensionMayHaveACondition(t *testing.T) {
	cornersRig(t).checkAll(
		"SELECT [x FOR x IN tags IF x > 'a'], count(*) FROM events GROUP BY 1",
		"SELECT sum(len([[y || i FOR y IN tags IF y <> x] FOR x, i IN tags IF i > 1])) FROM events",
		"SELECT struct_pack(ok, n := ms % 2), count(*) FROM events WHERE len([x FOR x IN tags IF x > 'a']) > 0 GROUP BY 1",
	)
}
