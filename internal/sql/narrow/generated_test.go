package narrow_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
)

var (
	seeds     = flag.Uint64("seeds", 2, "sets of data to generate, each with 600 statements; even ones are in PostgreSQL's dialect")
	firstSeed = flag.Uint64("seed", 1, "the first of those")
)

func readingsRig(t testing.TB, seed uint64) *rig {
	rows := 3500
	if seed%8 == 0 || seed%8 == 7 {
		rows = 40_000 // A piece then has three levels of bounds.
	}
	return newRig(t, sqltest.Readings(seed, rows), "id = 0", "id BETWEEN 1 AND 960", "id > 960 AND site IN (1, 2, 3, 4)", "id > 960 AND site = 0")
}

func TestGeneratedStatementsAreScannedAsOneDuckDBAnswersThem(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, random := readingsRig(t, seed), rand.New(rand.NewPCG(seed, 0))
			if seed%2 == 0 {
				r.inPostgreSQL()
			}
			counts := map[string]int{}
			for range 200 {
				for _, q := range sqltest.NarrowFamily(random, 3) {
					if !r.check(q) {
						continue
					}
					plan := &r.last.Parts[0].Plan
					for feature, has := range map[string]bool{
						"scanned": true, "formulas": len(plan.Formulas) > 0, "finished": r.last.NeedsFinish(), "joins": len(r.last.Parts) > 1, "first": plan.First != nil,
						"bags": slices.ContainsFunc(plan.Measures, func(m scan.Measure) bool { return m.Function == scan.Distinct || m.Function == scan.Values }),
					} {
						if has {
							counts[feature]++
						}
					}
				}
			}
			if t.Log(counts); counts["scanned"] < 240 || len(counts) < 6 || r.ruledOut < 50 {
				t.Errorf("the scan took too few of the statements, or ruled out too few pieces: %d", r.ruledOut)
			}
		})
	}
}
