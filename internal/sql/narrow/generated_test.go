package narrow_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/sqltest"
)

var (
	seeds     = flag.Uint64("seeds", 2, "sets of data to generate, each with 600 statements")
	firstSeed = flag.Uint64("seed", 1, "the first of those")
)

func readingsRig(t testing.TB, seed uint64) *rig {
	rows := 3500
	if seed%8 == 0 {
		rows = 40_000 // A piece then has three levels of bounds.
	}
	return newRig(t, sqltest.Readings(seed, rows), "id = 0", "id BETWEEN 1 AND 960", "id > 960 AND site IN (1, 2, 3, 4)", "id > 960 AND site = 0")
}

func TestGeneratedStatementsAreScannedAsOneDuckDBAnswersThem(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, random, scanned := readingsRig(t, seed), rand.New(rand.NewPCG(seed, 0)), 0
			for range 200 {
				for _, q := range sqltest.NarrowFamily(random, 3) {
					if r.check(q) {
						scanned++
					}
				}
			}
			if t.Logf("scanned %d", scanned); scanned < 240 || r.ruledOut < 50 {
				t.Errorf("the scan took too few of the statements, or ruled out too few pieces: %d", r.ruledOut)
			}
		})
	}
}
