package sim

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/scatter"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

func TestARetiredServerKeepsALastCopyOnAVolumeThatReturnsAfterIt(t *testing.T) {
	world.Run(t, world.Config{Grace: 5 * time.Second}, func(t *testing.T, w *world.World) {
		writer, source, target := traffic.NewWriter(w, "writer"), w.Server("a"), w.Server("b")
		old := testkit.Must(writer.Add("events", "s1", "a"))
		compacted := w.Model.Seal("events", "s2", old.Rows)
		testkit.Must(writer.Apply(model.Intent{}, traffic.Replace([]*model.Data{old}, traffic.Line(compacted, "b"))))
		source.Unmount()
		time.Sleep(6 * time.Second)
		testkit.Check(writer.Retire("a"))
		source.Start() // It registers afresh, and empty.
		time.Sleep(5 * time.Second)

		target.Wipe()
		target.FailsLoads.Store(true)
		target.Start()
		time.Sleep(6 * time.Second)
		source.Remount()
		source.Start()
		time.Sleep(3 * w.Config.Grace)
		if len(source.Holds()) == 0 || writer.Drain("a") == nil {
			t.Error("the last copy was given up")
		}

		target.FailsLoads.Store(false)
		w.Await("the source has unloaded its copy", func() bool { return len(source.Holds()) == 0 })
	})
}

func TestALeasedVersionDoesWithoutARetiredServerThatReturns(t *testing.T) {
	world.Run(t, leasing, func(t *testing.T, w *world.World) {
		writer, retired := traffic.NewWriter(w, "writer"), w.Server("a")
		testkit.Must(writer.Add("events", "s1", "a", "b"))
		version := leaseCurrent(t, w, "events")
		testkit.Must(w.Routers[0].Pin(version, time.Now().Add(leasing.Lease/2), "events"))
		retired.Kill()
		w.Await("the server is retired", func() bool { return writer.Retire("a") == nil })
		retired.Start()
		time.Sleep(time.Second)

		// It still has the copy, but the version does not list the server that it has become.
		w.Server("b").Kill()
		time.Sleep(time.Second)
		if o := w.Routers[0].ReadVersion("events", version); o.Status == scatter.Complete || len(retired.Holds()) == 0 {
			t.Errorf("got %+v, while the server holds %v", o, retired.Holds())
		}
		w.Server("b").Start()
		w.Await("it has unloaded its old copy", func() bool { return len(retired.Holds()) == 0 })
		wantVersion(t, w, "events", version, "")
	})
}
