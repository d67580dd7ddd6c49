package sim

import (
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

func TestARefusedWriterInALoopDoesNotPushAnothersBaseOutOfTheLog(t *testing.T) {
	const keep = 1500
	world.Run(t, world.Config{LogKeep: keep}, func(t *testing.T, w *world.World) {
		writer, looper := traffic.NewWriter(w, "writer"), traffic.NewWriter(w, "looper")
		testkit.Must(writer.Add("events", "s1", "a"))
		base := testkit.Must(writer.Store.Base(t.Context()))

		hopeless := client.Change{Ops: []client.Op{{Op: client.OpDrop, Segment: client.Segment{Table: "events", Name: "absent"}}}}
		var loops sync.WaitGroup
		for range 4 {
			loops.Go(func() {
				for end, sent := time.Now().Add(10*time.Second), 0; time.Now().Before(end) && sent <= keep/4; sent++ {
					if _, err := looper.Store.Apply(t.Context(), hopeless); err == nil {
						t.Error("a segment that does not exist was dropped")
					}
				}
			})
		}
		loops.Wait()
		time.Sleep(time.Second)
		if used := testkit.Must(writer.Store.Base(t.Context())) - base; used > keep {
			t.Errorf("10 s of refusals took %d versions, and the log keeps %d", used, keep)
		}
	})
}
