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

// loseRows restarts a server with an empty volume, on which no stream is read.
func loseRows(s *world.Server) {
	s.Wipe()
	s.Stalled.Store(true)
	s.Start()
}

func wantKept(t *testing.T, w *world.World, writer *traffic.Writer, s *world.Server) {
	t.Helper()
	time.Sleep(3 * w.Config.Grace)
	if len(s.Holds()) == 0 || writer.Drain(s.Name) == nil {
		t.Error("the last copy was unloaded, or its server drained")
	}
}

func addStream(writer *traffic.Writer, server string) *model.Data {
	stream := writer.NewStream("events", "first")
	testkit.Must(writer.Apply(model.Intent{Brings: stream.Rows}, client.Op{Op: client.OpAdd, Segment: traffic.Line(stream, server)}))
	time.Sleep(10 * time.Second)
	return stream
}

func TestAnUnloadThatWasAllowedLongAgoTakesNoLastCopy(t *testing.T) {
	for name, c := range map[string]struct{ fails, restarts bool }{
		"it waits": {}, "it fails": {fails: true},
		"it waits until a restart": {restarts: true}, "it fails until after a restart": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
				writer, source, target := traffic.NewWriter(w, "writer"), w.Server("a"), w.Server("b")
				old := testkit.Must(writer.Add("events", "s1", "a"))
				fault := &source.HoldsUnloads
				if c.fails {
					fault = &source.FailsUnloads
				}
				fault.Store(true)
				testkit.Must(writer.Apply(model.Intent{}, traffic.Replace([]*model.Data{old}, traffic.Line(w.Model.Seal("events", "s2", old.Rows), "b"))))
				time.Sleep(w.Config.Grace + 6*time.Second)
				if c.restarts {
					source.Kill()
					source.Start()
				}

				loseForGood(target)
				time.Sleep(10 * time.Second)
				fault.Store(false)
				wantKept(t, w, writer, source)

				target.FailsLoads.Store(false)
				w.Await("the source has unloaded its copy", func() bool { return len(source.Holds()) == 0 })
			})
		})
	}
}

func TestAnUnloadThatOutlastsItsLeaveGetsAnother(t *testing.T) {
	world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
		writer, source := traffic.NewWriter(w, "writer"), w.Server("a")
		source.HoldsUnloads.Store(true)
		testkit.Must(writer.Apply(model.Intent{}, traffic.Move(testkit.Must(writer.Add("events", "s1", "a")), "a", "b")))
		time.Sleep(w.Config.Grace + 10*time.Second)
		source.HoldsUnloads.Store(false)
		time.Sleep(200 * time.Millisecond)
		if len(source.Holds()) > 0 {
			t.Error("the unload must wait all over again")
		}
	})
}

func TestACommitWaitsForACopyWhoseProgressIsNotKnown(t *testing.T) {
	for name, hide := range map[string]func(*world.Server){
		"its reports hang": func(s *world.Server) { s.HoldsReports.Store(true) },
		"its volume is away, and its server has loaded it anew": func(s *world.Server) {
			time.Sleep(5 * time.Second)
			s.Stalled.Store(true)
			runWithoutVolume(s)
		},
	} {
		t.Run(name, func(t *testing.T) {
			world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
				writer, target := traffic.NewWriter(w, "writer"), w.Server("b")
				old := addStream(writer, "a")
				sealed, next := writer.Cut(old, time.Now().Add(time.Second))
				hide(w.Server("a"))
				time.Sleep(8 * time.Second)

				target.Stalled.Store(true)
				send := writer.Commit(old, client.Change{Ops: []client.Op{traffic.Replace([]*model.Data{old}, traffic.Line(sealed, "c"), traffic.Line(next, "b"))}})
				if _, err := send(); err == nil {
					t.Fatal("it was committed before its successor had read any row")
				}
				target.Stalled.Store(false)
				testkit.Must(send())
			})
		})
	}
}

func TestAStreamThatIsBehindMovesOnceALateReportHasCome(t *testing.T) {
	world.Run(t, shortGrace, func(_ *testing.T, w *world.World) {
		writer, source := traffic.NewWriter(w, "writer"), w.Server("a")
		source.Stalled.Store(true)
		w.Server("b").Stalled.Store(true)
		stream := addStream(writer, "a")
		source.HoldsReports.Store(true)
		time.Sleep(3 * time.Second)
		time.AfterFunc(time.Second, func() { source.HoldsReports.Store(false) })
		testkit.Must(writer.Apply(model.Intent{}, traffic.Move(stream, "a", "b")))
	})
}

func TestASealedCopyStaysUntilItsGrowingSuccessorHasReadItsRows(t *testing.T) {
	world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
		writer, reader, keeper := traffic.NewWriter(w, "writer"), w.Server("a"), w.Server("b")
		stream := addStream(writer, "a")
		sealed, next := writer.Cut(stream, time.Now())
		testkit.Must(writer.Apply(model.Intent{}, traffic.Replace([]*model.Data{stream}, traffic.Line(sealed, "b"), traffic.Line(next, "a"))))
		testkit.Must(writer.Apply(model.Intent{}, traffic.Replace([]*model.Data{sealed, next}, traffic.Line(w.Model.Grow("events", "again", stream.Rows), "a"))))

		loseRows(reader)
		wantKept(t, w, writer, keeper)
		reader.Stalled.Store(false)
		w.Await("the sealed copy is unloaded", func() bool { return len(keeper.Holds()) == 0 })
	})
}
