package feed

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
)

func TestASlowRouterTakesNoVersionThatIsOnItsWayForGone(t *testing.T) {
	t.Parallel()
	r := start(t, clustertest.Options{Binary: *binary})
	s := r.followSlowly(100_000)
	defer s.timing.Wait()
	s.writeLarge(2800)
	version := r.status().Version
	coordinator := scatter.New(scatter.Feed(s.Feed), scatter.Config{})
	retry := scatter.Query{
		Query:    plan.Query{Table: table, Start: placement.NoStart, End: placement.NoEnd},
		PlanOnly: true, Retry: &scatter.Retry{Version: version}, Timeout: patience,
	}
	for {
		got, err := scatter.Do(t.Context(), coordinator, retry, nil, func(int) {})
		clustertest.Must(t, err)
		if got.Status == scatter.Complete && got.Version == version {
			return
		}
		if got.Reason != scatter.Behind {
			t.Fatalf("version %d is on its way, and a retry got %+v", version, got)
		}
	}
}
