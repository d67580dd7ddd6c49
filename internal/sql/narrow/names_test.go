package narrow_test

import (
	"math/rand/v2"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/sqltest"
)

func namesakesRig(t *testing.T) *rig {
	t.Parallel()
	return newRig(t, sqltest.Namesakes, "n = 0", "n = 1", "n > 1")
}

func TestGeneratedStatementsWithSharedNamesAreScannedAsOneDuckDBAnswersThem(t *testing.T) {
	r := namesakesRig(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		if r.postgres = nil; seed%2 == 0 {
			r.inPostgreSQL()
		}
		clear(r.shapes)
		random, scanned := rand.New(rand.NewPCG(seed, 0)), 0
		for range 200 {
			if r.check(sqltest.Namesake(random)) {
				scanned++
			}
		}
		if t.Logf("seed %d: scanned %d", seed, scanned); scanned < 25 {
			t.Error("the scan took too few of the statements")
		}
	}
}

func TestAWindowBesideDistinctSeesEveryRow(t *testing.T) {
	r := namesakesRig(t)
	r.expect(false,
		"SELECT DISTINCT site FROM readings QUALIFY count(*) OVER (PARTITION BY site) > 1",
		"SELECT DISTINCT site FROM readings ORDER BY count(*) OVER (PARTITION BY site) DESC, 1")
	r.expect(true,
		"SELECT site, count(*) OVER () FROM (SELECT DISTINCT site FROM readings)",
		"SELECT DISTINCT count(*) OVER (PARTITION BY site) FROM readings GROUP BY site, n")
}

func TestNoFieldIsNamedForAColumnOfTheScan(t *testing.T) {
	r := namesakesRig(t)
	r.expect(false,
		"SELECT to_json(struct_pack(site, n := count(*))) FROM readings GROUP BY site",
		"SELECT struct_pack(count(*))::VARCHAR FROM readings",
		"SELECT to_json(struct_insert({'a': 1}, site)) FROM readings GROUP BY site")
	r.expect(true, "SELECT to_json(struct_pack(site := site, n := count(*))) FROM readings GROUP BY site")
}

func TestASortByANameThatAJoinMergesGoesByTheItemOfThatName(t *testing.T) {
	r := namesakesRig(t)
	const rest = ", count(*) FROM readings r LEFT JOIN sites s USING (site) GROUP BY 1, 2 ORDER BY site NULLS FIRST, 1, 2"
	r.expect(false, "SELECT r.site AS sent, s.site"+rest)
	r.expect(true, "SELECT s.site AS found, site"+rest)
}

func TestQuantilesAreBlendedToTheLastBitAsDuckDBDoes(t *testing.T) {
	t.Parallel()
	r := newRig(t, `SELECT TIMESTAMP '2024-03-01' AS ts, i % 100 AS site, ((100 * (i % 100) + 99) / 100)::DOUBLE AS price,
		sqrt(i * 7919 % 1009) - 9 AS level, (i * 104729 % 99991)::INTEGER AS ms, i * 7919 % 1009 * 9007199254740993 AS big FROM range(2000) r(i)`, "ms < 9000", "ms >= 9000")
	r.exact = true
	for range 2 {
		for _, column := range []string{"price", "level", "ms", "big"} {
			for _, fraction := range []string{"0.07", "0.5", "0.99"} {
				sql := "SELECT site, percentile_cont(" + fraction + ") WITHIN GROUP (ORDER BY " + column + ") FROM readings GROUP BY 1 ORDER BY 1"
				r.expect(true, sql)
			}
		}
		r.inPostgreSQL()
	}
}
