package heat

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/internal/lab/cluster"
)

// An early report is known by being in the open second, and then missing from that second once it has closed.
func TestALongQueueIsReportedEarlyAndNotCounted(t *testing.T) {
	c := start(t, 1, "--reply-delay=40ms", "--max-wait=200ms")
	ask(t, c, 60, hotQuery)
	// shown has the open second's reports, by the number of the closed second before it.
	shown := map[int64][]heat.Report{}
	eventually(t, c, c.Nodes(cluster.Store)[0], func(ctx context.Context, store *client.Store) error {
		seconds, err := store.LatestHeat(ctx, 0)
		for i := 1; i < len(seconds); i++ {
			second, previous := seconds[i], seconds[i-1].Number
			if second.Number == heat.Open {
				shown[previous] = second.Reports
				continue
			}
			for _, r := range shown[previous] {
				if !slices.ContainsFunc(second.Reports, func(kept heat.Report) bool { return reflect.DeepEqual(kept, r) }) {
					if len(r.Samples) == 0 || r.Samples[0].Table != "hot" || r.Samples[0].Start != 700 || r.Workers != 2 {
						t.Errorf("an early report is %+v", r)
					}
					return nil
				}
			}
		}
		return errors.Join(err, errors.New("no early report has come"))
	})
}
