package sim

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

// The source's last report is of before the cut, and the store has yet to miss it. It has read on since.
func TestACommitWaitsForACopyWhoseServerHasJustBeenCutOff(t *testing.T) {
	world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
		writer, target := traffic.NewWriter(w, "writer"), w.Server("b")
		old := writer.NewStream("events", "first")
		testkit.Must(writer.Apply(model.Intent{Brings: old.Rows}, client.Op{Op: client.OpAdd, Segment: traffic.Line(old, "a")}))
		time.Sleep(10 * time.Second)
		defer w.Net.Cut(func(from, _ string) bool { return from == "a" })()
		sealed, next := writer.Cut(old, time.Now())
		time.Sleep(2500 * time.Millisecond)

		target.Stalled.Store(true)
		time.AfterFunc(3*time.Second, func() { target.Stalled.Store(false) })
		commit := traffic.Replace([]*model.Data{old}, traffic.Line(sealed, "c"), traffic.Line(next, "b"))
		testkit.Must(writer.Commit(old, client.Change{Ops: []client.Op{commit}})())
		if target.Stalled.Load() {
			t.Error("the commit was made before its successor had read any row")
		}
	})
}

// The copy that was unloaded had the same id, and was up to date.
func TestAStreamThatMovesBackAsItsCopyIsUnloadedWaitsForTheNewCopy(t *testing.T) {
	for _, phase := range []time.Duration{0, 90 * time.Millisecond, 180 * time.Millisecond, 270 * time.Millisecond} {
		t.Run(phase.String(), func(t *testing.T) {
			world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
				writer, first := traffic.NewWriter(w, "writer"), w.Server("a")
				first.SlowReports.Store(true)
				time.Sleep(phase) // Of the server's reports, against its unload.
				stream := writer.NewStream("events", "first")
				testkit.Must(writer.Apply(model.Intent{Brings: stream.Rows}, client.Op{Op: client.OpAdd, Segment: traffic.Line(stream, "a")}))
				testkit.Must(writer.Apply(model.Intent{}, traffic.Move(stream, "a", "b")))
				for waited := time.Duration(0); len(first.Holds()) > 0; waited += time.Millisecond {
					if waited > time.Minute {
						t.Fatal("the first copy was never unloaded")
					}
					time.Sleep(time.Millisecond)
				}

				first.Stalled.Store(true)
				time.AfterFunc(3*time.Second, func() { first.Stalled.Store(false) })
				testkit.Must(writer.Apply(model.Intent{}, traffic.Move(stream, "b", "a")))
				if first.Stalled.Load() {
					t.Error("the move was made before its target had read any row")
				}
			})
		})
	}
}
