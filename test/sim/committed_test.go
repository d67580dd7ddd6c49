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

func TestACommittedCopyStaysWhileItsSuccessorHasLostTheRowsThatItHadRead(t *testing.T) {
	for name, elects := range map[string]bool{"in one term": false, "after an election": true} {
		t.Run(name, func(t *testing.T) {
			world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
				writer, source, target := traffic.NewWriter(w, "writer"), w.Server("a"), w.Server("b")
				old := writer.NewStream("events", "first")
				testkit.Must(writer.Apply(model.Intent{Brings: old.Rows}, client.Op{Op: client.OpAdd, Segment: traffic.Line(old, "a")}))
				time.Sleep(10 * time.Second)
				sealed, next := writer.Cut(old, time.Now().Add(-5*time.Second))
				commit := traffic.Replace([]*model.Data{old}, traffic.Line(sealed, "c"), traffic.Line(next, "b"))
				testkit.Must(writer.Commit(old, client.Change{Ops: []client.Op{commit}})())

				target.Wipe()
				target.Stalled.Store(true)
				target.Start()
				if elects {
					w.Elect()
				}
				time.Sleep(2 * w.Config.Grace)
				if len(source.Holds()) == 0 || writer.Drain("a") == nil {
					t.Error("the furthest copy was unloaded, or its server drained")
				}

				target.Stalled.Store(false)
				w.Await("the source has unloaded its copy", func() bool { return len(source.Holds()) == 0 })
				w.Await("the source is drained", func() bool { return writer.Drain("a") == nil })
			})
		})
	}
}

// A writer that works off a backlog seals, in its second commit, only some of the rows that the first copy had read.
func TestACommittedCopyStaysWhileTheSuccessorOfItsSuccessorHasLostItsRows(t *testing.T) {
	for name, dies := range map[string]bool{"its server returns": false, "its server stays down": true} {
		t.Run(name, func(t *testing.T) {
			world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
				writer, source, target := traffic.NewWriter(w, "writer"), w.Server("a"), w.Server("b")
				first := writer.NewStream("events", "first")
				testkit.Must(writer.Apply(model.Intent{Brings: first.Rows}, client.Op{Op: client.OpAdd, Segment: traffic.Line(first, "a")}))
				time.Sleep(20 * time.Second)
				live := first
				for _, ago := range []time.Duration{15 * time.Second, 10 * time.Second} {
					sealed, next := writer.Cut(live, time.Now().Add(-ago))
					commit := traffic.Replace([]*model.Data{live}, traffic.Line(sealed, "c"), traffic.Line(next, "b"))
					testkit.Must(writer.Commit(live, client.Change{Ops: []client.Op{commit}})())
					live = next
				}
				source.Kill()
				w.Await("the first successor is unloaded", func() bool { return len(target.Holds()) == 1 })
				time.Sleep(4 * time.Second)

				target.Wipe()
				target.Stalled.Store(true)
				target.Start()
				if !dies {
					source.Start()
				}
				time.Sleep(3 * w.Config.Grace)
				if len(source.Holds()) == 0 || writer.Drain("a") == nil {
					t.Error("the furthest copy was unloaded, or its server drained")
				}
				target.Stalled.Store(false)
				w.Await("the source is drained", func() bool { return writer.Drain("a") == nil })
			})
		})
	}
}

// The stream's new replica had caught up with the old one, and has since lost what it read.
func TestACommitAwaitsASilentCopyThatWasOncePassed(t *testing.T) {
	for name, c := range map[string]struct{ beforeMove, afterMove func(*world.Server) }{
		"its server is down": {func(*world.Server) {}, absences["it is down"]},
		"its volume is away": {func(*world.Server) {}, runWithoutVolume},
		"its volume went before the move": {func(s *world.Server) {
			s.FailsLoads.Store(true)
			runWithoutVolume(s)
		}, func(*world.Server) {}},
	} {
		t.Run(name, func(t *testing.T) {
			world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
				writer, target := traffic.NewWriter(w, "writer"), w.Server("b")
				old := writer.NewStream("events", "first")
				testkit.Must(writer.Apply(model.Intent{Brings: old.Rows}, client.Op{Op: client.OpAdd, Segment: traffic.Line(old, "a")}))
				time.Sleep(10 * time.Second)
				sealed, next := writer.Cut(old, time.Now().Add(-8*time.Second))
				c.beforeMove(w.Server("a"))
				testkit.Must(writer.Apply(model.Intent{}, client.Op{Op: client.OpPut, Segment: traffic.Line(old, "b")}))
				c.afterMove(w.Server("a"))
				time.Sleep(4 * time.Second)

				target.Wipe()
				target.Stalled.Store(true)
				target.Start()
				time.Sleep(6 * time.Second)
				commit := client.Change{Ops: []client.Op{traffic.Replace([]*model.Data{old}, traffic.Line(sealed, "c"), traffic.Line(next, "b"))}}
				send := writer.Commit(old, commit)
				if _, err := send(); err == nil {
					t.Fatal("it was committed")
				}
				target.Stalled.Store(false)
				testkit.Must(send())
			})
		})
	}
}
