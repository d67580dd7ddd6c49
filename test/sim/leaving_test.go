package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

func TestAReplacedCopyStaysWhileItsSuccessorHasLostItsVolume(t *testing.T) {
	world.Run(t, world.Config{Grace: 8 * time.Second}, func(t *testing.T, w *world.World) {
		writer, source, target := traffic.NewWriter(w, "writer"), w.Server("a"), w.Server("b")
		old := testkit.Must(writer.Add("events", "s1", "a"))
		testkit.Must(writer.Apply(model.Intent{}, traffic.Replace([]*model.Data{old}, traffic.Line(w.Model.Seal("events", "s2", old.Rows), "b"))))

		target.Wipe()
		target.FailsLoads.Store(true)
		target.Start()
		w.Elect()
		time.Sleep(2 * w.Config.Grace)
		if len(source.Holds()) == 0 || writer.Drain("a") == nil {
			t.Error("the last copy was unloaded, or its server drained")
		}

		target.FailsLoads.Store(false)
		w.Await("the source has unloaded its copy", func() bool { return len(source.Holds()) == 0 })
	})
}

// The listing still says that the other server runs, since no sequencer has been there to miss it.
func TestAServerThatDiedWhileTheStoreWasDownStandsInForNone(t *testing.T) {
	for _, op := range []client.OpKind{client.OpDrain, client.OpRetireServer} {
		t.Run(string(op), func(t *testing.T) {
			world.Run(t, shortGrace, func(t *testing.T, w *world.World) {
				writer := traffic.NewWriter(w, "writer")
				testkit.Must(writer.Add("events", "s1", "a", "b"))
				dismiss := writer.Drain
				if op == client.OpRetireServer {
					dismiss = writer.Retire
					absences["it is down"](w.Server("a"))
				}
				for _, m := range w.Members {
					m.Kill()
				}
				w.Server("b").Wipe()
				time.Sleep(10 * time.Second)
				for _, m := range w.Members {
					m.Start()
				}
				if err := dismiss("a"); err == nil || !strings.Contains(err.Error(), `"s1"`) {
					t.Errorf("the last copy's server got %v", err)
				}
			})
		})
	}
}
