package sim

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

func TestAMovedCopyStaysWhileItsTargetHasLostItsVolume(t *testing.T) {
	world.Run(t, world.Config{Grace: 8 * time.Second}, func(t *testing.T, w *world.World) {
		writer, source, target := traffic.NewWriter(w, "writer"), w.Server("a"), w.Server("b")
		data := testkit.Must(writer.Add("events", "s1", "a"))
		testkit.Must(writer.Apply(model.Intent{}, traffic.Move(data, "a", "b")))

		target.Wipe()
		target.FailsLoads.Store(true)
		target.Start()
		w.Elect()
		time.Sleep(2 * w.Config.Grace)
		source.Kill()
		time.Sleep(3 * time.Second)
		if writer.Retire("a") == nil {
			t.Error("the server with the last copy was retired")
		}

		source.Start()
		target.FailsLoads.Store(false)
		w.Await("the source has unloaded its copy", func() bool { return len(source.Holds()) == 0 })
	})
}
