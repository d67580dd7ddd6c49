package sim

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

func move(d *model.Data, from, to string) client.Op {
	op := traffic.On(client.OpMove, d)
	op.From, op.To = from, to
	return op
}

func TestAMoveWaitsOneMoreTimeoutForATargetThatIsWipedAfterItConfirms(t *testing.T) {
	world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
		writer, wiped, slow := traffic.NewWriter(w, "writer"), w.Server("b"), w.Server("c")
		first, second := testkit.Must(writer.Add("events", "s0", "a")), testkit.Must(writer.Add("events", "s1", "a"))
		writer.Store.Patience, writer.Store.GiveUp = time.Minute, func(*client.Error) bool { return true } // So there is one attempt.
		slow.Slow.Store(true)                                                                              // It holds the commit back meanwhile.
		answers := make(chan error, 1)
		go func() {
			_, err := writer.Store.Apply(t.Context(), client.Change{Ops: []client.Op{move(first, "a", "b"), move(second, "a", "c")}})
			answers <- err
		}()
		w.Await("the first target has loaded", func() bool { return len(wiped.Holds()) == 1 })
		wiped.Wipe()
		wiped.Hung.Store(true)
		wiped.Start()
		w.Await("the second target has loaded", func() bool { return len(slow.Holds()) == 1 })

		select {
		case err := <-answers:
			if reply, answered := errors.AsType[*client.Error](err); !answered || reply.StatusCode != http.StatusServiceUnavailable {
				t.Fatalf("the move gave %v", err)
			}
		case <-time.After(store.DefaultConfirmTimeout + 500*time.Millisecond):
			t.Fatal("the move still waits")
		}
		w.Await("the second target has unloaded", func() bool { return len(slow.Holds()) == 0 })
		if held := w.Server("a").Holds(); len(held) != 2 {
			t.Errorf("the source holds %v", held)
		}
	})
}
