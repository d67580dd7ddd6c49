package split_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/testkit"
)

var (
	seeds     = flag.Uint64("seeds", 6, "sets of data to generate, each with about 100 valid queries")
	firstSeed = flag.Uint64("seed", 1, "the first of those")
)

func TestGeneratedQueriesAnswerAsOneDuckDBDoes(t *testing.T) {
	testkit.Slow(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, random := eventsRig(t, seed), rand.New(rand.NewPCG(seed, 0))
			if seed%4 == 0 {
				r.tables["events"].Streams = []string{"events"}
			}
			compared := 0
			for range 100 {
				r.tables["tenants"].Everywhere = random.IntN(5) > 0
				if valid, _ := r.check(sqltest.Generate(random), random); valid {
					compared++
				}
			}
			if t.Logf("compared %d", compared); compared < 80 {
				t.Error("too few of the queries are valid")
			}
		})
	}
}

func TestGeneratedQueriesWithCollidingNamesAnswerAsOneDuckDBDoes(t *testing.T) {
	testkit.Slow(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, random := collidingRig(t, seed), rand.New(rand.NewPCG(seed, 0))
			compared := 0
			for range 200 {
				if valid, _ := r.check(sqltest.Collide(random), random); valid {
					compared++
				}
			}
			if t.Logf("compared %d", compared); compared < 60 {
				t.Error("too few of the queries are valid")
			}
		})
	}
}
