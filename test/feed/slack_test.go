package feed

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

// addMany adds segments on registered servers. Their drops then wait for no load, and have facts for the ledger.
func addMany(writer *traffic.Writer, n int) []*model.Data {
	segments := make([]*model.Data, n)
	var adding sync.WaitGroup
	for i := range segments {
		adding.Go(func() {
			segments[i] = testkit.Must(writer.Add("orders", fmt.Sprintf("orders__7__%d__20270105T1200Z", i), "a", "b", "c"))
		})
	}
	adding.Wait()
	return segments
}

// Writers are ahead of the follower by all of the slack as its link narrows, which no rule could foresee.
func TestChangesThatAreAcknowledgedAsALinkNarrowsComeInTime(t *testing.T) {
	const changes, narrow = 300, 15_000
	world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
		following, stop := context.WithCancel(t.Context())
		defer stop() // Its dials must end before the clock does.
		s, writer := followSlowlyIn(following, t, w, 100<<20), traffic.NewWriter(w, "writer")
		segments := addMany(writer, changes)
		time.Sleep(time.Second)
		for i, d := range segments {
			if i == changes/10 {
				s.link.SetBurst(packetBytes)
				s.link.SetLimit(narrow)
			}
			s.timing.Go(func() {
				version, err := writer.Apply(model.Intent{Deletes: d.Rows}, traffic.On(client.OpDrop, d))
				if time.Sleep(promise); err != nil || s.Stats().Version < version {
					t.Errorf("version %d is due, and the follower has %d: %v", version, s.Stats().Version, err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		s.timing.Wait()
	})
}

// The slack alone would cross in 1.4 s. Whether or not queries are held, none is answered without a change that is due.
func TestALinkThatNarrowsToATrickleHoldsNoQuery(t *testing.T) {
	const changes, narrow = 150, 3000
	world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
		following, stop := context.WithCancel(t.Context())
		defer stop()
		s, writer := followSlowlyIn(following, t, w, 100<<20), traffic.NewWriter(w, "writer")
		segments := addMany(writer, changes)
		time.Sleep(time.Second)
		var acknowledged, held atomic.Int64
		for i, d := range segments {
			if i == changes/5 {
				s.link.SetBurst(packetBytes)
				s.link.SetLimit(narrow)
			}
			s.timing.Go(func() {
				version, err := writer.Apply(model.Intent{Deletes: d.Rows}, traffic.On(client.OpDrop, d))
				if err != nil {
					return // It gave up on the follower, and was promised nothing.
				}
				acknowledged.Add(1)
				time.Sleep(promise)
				switch view := s.View(); {
				case view.Snapshot == nil:
					held.Add(1)
				case view.Snapshot.Version() < version:
					t.Errorf("version %d is due, and the follower answers from %d", version, view.Snapshot.Version())
				}
			})
			time.Sleep(time.Millisecond)
		}
		s.timing.Wait()
		s.link.SetLimit(100 << 20)
		testkit.KnownBug(t, fmt.Sprintf("queries were held as %d of %d acknowledged changes came due", held.Load(), acknowledged.Load()), held.Load() > 0)
	})
}
