package roster

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestAVersionInUseOutlastsAnEarlierOneThatLeavesTheLog(t *testing.T) {
	nextPage := func(earlierIsNamed bool) (err error) {
		run(t, 2, func(t *testing.T, g *rig) {
			var oldest atomic.Uint64 // The first version that the log can rebuild.
			r := g.leader.Load()
			synctest.Wait()
			r.cfg.Since = func(version placement.Version) ([]logentry.Entry, *placement.Snapshot, error) {
				if version < oldest.Load() {
					return nil, nil, history.ErrTrimmed
				}
				return nil, g.head.Load(), nil
			}
			g.elect(0) // Only a term that begins with a log looks for trims.
			time.Sleep(ample)
			lease := func(version placement.Version, replaced time.Time) error {
				_, err := r.Lease(t.Context(), client.LeaseRequest{Version: version, Tables: []string{table}}, Replaced{At: replaced})
				return err
			}

			if earlierIsNamed {
				testkit.Check(lease(g.version(), time.Now()))
			}
			g.put("a", 0)
			inUse, replaced := g.version(), time.Now()
			testkit.Check(lease(inUse, replaced))
			g.put("a", 1)
			time.Sleep(grace)
			testkit.Check(lease(inUse, replaced))

			oldest.Store(inUse)
			time.Sleep(3 * reviseEvery)
			err = lease(inUse, replaced)
		})
		return err
	}
	if err := nextPage(false); err != nil {
		t.Fatalf("with no earlier version named: %v", err)
	}
	testkit.KnownBug(t, "a trimmed version's lease takes with it the later versions that it served", refusal.Is(nextPage(true), refusal.VersionGone))
}
