package split_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/sqltest"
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
		"SELECT i % 2100, count(DISTINCT zero), median(i) FROM odd GROUP BY 1": 2100,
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
