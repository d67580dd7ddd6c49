package tally

import (
	"math"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
)

func TestTheSlowestQueriesStepsAreToldFromTheTypicalOnes(t *testing.T) {
	var quick, slow Paths
	for range 990 {
		quick.Add(PathOf(&recording.Exchange{Sent: ms, Done: 6 * ms, Answer: client.Answer{Timings: client.Timings{Total: 3000, Before: 1000, Work: 2000}}}))
	}
	for range 10 {
		slow.Add(PathOf(&recording.Exchange{Done: 90 * ms, Answer: client.Answer{Timings: client.Timings{Total: 90_000, Earlier: 10_000, Link: 30_000, Queue: 45_000, After: 5000}}}))
	}
	quick.Merge(slow)
	near := func(a, b float64) bool { return math.Abs(a-b) < 1e-6 }
	for quantiles, want := range map[[2]float64][]float64{
		{0.45, 0.55}: {1, 2, 1, 0, 0, 0, 2, 0},
		{0.99, 1}:    {0, 0, 0, 10, 30, 45, 0, 5},
		{0.98, 1}:    {0.5, 1, 0.5, 5, 15, 22.5, 1, 2.5},
	} {
		if got := quick.between(quantiles[0], quantiles[1]); !slices.EqualFunc(got, want, near) {
			t.Errorf("between %v the steps are %v, want %v", quantiles, got, want)
		}
	}
}
