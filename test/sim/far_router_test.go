package sim

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/scatter"
	"github.com/tidemark/tidemark/test/sim/world"
)

// A member sends the log for 700 ms after it last heard a router. Over a long link, the last of that seems to have been held up on its way.
// Whether any is sent so late goes by the phases of timers. Most cuts show it, so one of these many must.
func TestAFarRouterWhoseLinkIsCutOneWayHoldsNoQuery(t *testing.T) {
	const roundTrip, cuts = 800 * time.Millisecond, 60
	world.Run(t, twoServers, func(t *testing.T, w *world.World) {
		onBoth(w, "")
		far := w.Routers[0]
		w.Net.Delay(far.Name, roundTrip/2)
		held := false
		for cut := 0; cut < cuts && !held; cut++ {
			time.Sleep(20*time.Second + time.Duration(cut)*25*time.Millisecond)
			if got := far.ReadVersion("events", 0); got.Status != scatter.Complete {
				t.Fatalf("before the cut it answers %+v", got)
			}
			heal := w.Net.Cut(func(from, _ string) bool { return from == far.Name })
			changeForASecond(t, w)
			time.Sleep(15 * time.Second)
			held = far.ReadVersion("events", 0).Reason == scatter.NotReady
			heal()
		}
		time.Sleep(20 * time.Second)
		testkit.KnownBug(t, "a far router that the store cannot hear holds queries for the whole cut", held)
	})
}

func changeForASecond(t *testing.T, w *world.World) {
	var writers sync.WaitGroup
	defer writers.Wait()
	for i := range 100 {
		time.Sleep(10 * time.Millisecond)
		op := client.Op{Op: client.OpTable, Segment: client.Segment{Table: "events"}, Settings: map[string]string{"x_count": fmt.Sprint(i)}}
		writers.Go(func() { testkit.Must(w.Store.Apply(t.Context(), client.Change{Ops: []client.Op{op}})) })
	}
}
