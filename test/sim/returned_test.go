package sim

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

func TestAReplacedCopyThatReturnsWithItsVolumeStaysWhileItsSuccessorIsLost(t *testing.T) {
	world.Run(t, world.Config{Grace: 5 * time.Second}, func(t *testing.T, w *world.World) {
		writer, source, target := traffic.NewWriter(w, "writer"), w.Server("a"), w.Server("b")
		old := testkit.Must(writer.Add("events", "s1", "a"))
		compacted := w.Model.Seal("events", "s2", old.Rows)
		testkit.Must(writer.Apply(model.Intent{}, traffic.Replace([]*model.Data{old}, traffic.Line(compacted, "b"))))
		source.Unmount()
		source.Start()
		time.Sleep(5 * time.Second) // It lacks the copy, and the successor is confirmed.

		target.Wipe()
		target.FailsLoads.Store(true)
		target.Start()
		time.Sleep(3 * time.Second)
		source.Remount()
		source.Start()
		time.Sleep(2 * w.Config.Grace)
		source.Kill()
		time.Sleep(3 * time.Second)
		if writer.Retire("a") == nil {
			t.Error("the server that had the last copy was retired")
		}

		source.Start()
		target.FailsLoads.Store(false)
		w.Await("the source has unloaded its copy", func() bool { return len(source.Holds()) == 0 })
		source.Kill()
		time.Sleep(3 * time.Second)
		testkit.Check(writer.Retire("a"))
	})
}

func TestAServerThatUnloadedItsCopiesIsRetiredWhileTheirSuccessorIsLost(t *testing.T) {
	world.Run(t, world.Config{Grace: 3 * time.Second}, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		old := testkit.Must(writer.Add("events", "s1", "a"))
		testkit.Must(writer.Apply(model.Intent{}, traffic.Replace([]*model.Data{old}, traffic.Line(w.Model.Seal("events", "s2", old.Rows), "b"))))
		time.Sleep(3 * w.Config.Grace)

		w.Server("b").Wipe()
		w.Server("a").Kill()
		time.Sleep(3 * time.Second)
		if err := writer.Retire("a"); err != nil {
			t.Error(err)
		}
	})
}
