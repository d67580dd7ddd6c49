package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

// Each copy that waits for its grace period has an entry in the ledger, so only the writers' pace bounds that.
// A real leader runs out of memory at millions of entries. A fix needs a limit that this test can lower.
func TestWritersAreSlowedAsLeavingCopiesPileUp(t *testing.T) {
	const changes, each = 30, 100
	world.Run(t, world.Config{Grace: time.Minute}, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		listed := []*model.Data{testkit.Must(writer.Add("events", "first", "a"))}
		var took []time.Duration
		for i := range changes {
			var next []*model.Data
			var lines []client.Segment
			for j := range each {
				var rows []*model.Row
				if j == 0 {
					rows = listed[0].Rows
				}
				next = append(next, w.Model.Seal("events", fmt.Sprint("s", i, "-", j), rows))
				lines = append(lines, traffic.Line(next[j], "a"))
			}
			began := time.Now()
			testkit.Must(writer.Apply(model.Intent{}, traffic.Replace(listed, lines...)))
			listed, took = next, append(took, time.Since(began))
		}
		if held := len(w.Server("a").Holds()); held != 1+changes*each {
			t.Fatalf("the server keeps %d copies, so they have not piled up", held)
		}
		testkit.KnownBug(t, "nothing slows writers as the ledger of copies grows, so it has no bound", slices.Min(took[changes-10:]) <= slices.Max(took[:10]))
	})
}
