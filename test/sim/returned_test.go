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
	})
}
