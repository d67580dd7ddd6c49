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

// The store may refuse these imports, or keep the old copy.
func TestASplitThatStatesNoRowsKeepsTheCopyThatAnUnconfirmedPartNeeds(t *testing.T) {
	world.Run(t, world.Config{Grace: 3 * time.Second}, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		split := func(table, firstName string, second client.ExportLine) {
			bare := func(d *model.Data, server string) client.Segment {
				return client.Segment{Table: table, Name: d.Name, URI: d.URI, Replicas: []string{server}}
			}
			old := writer.NewData(table, "whole", 4)
			testkit.Must(writer.Apply(model.Intent{Brings: old.Rows}, client.Op{Op: client.OpAdd, Segment: bare(old, "a")}))
			first, rest := w.Model.Seal(table, firstName, old.Rows[:2]), w.Model.Seal(table, "rest", old.Rows[2:])
			rest.Broken.Store(true)
			second.Table, second.Name, second.URI = table, rest.Name, rest.URI
			lines := []client.ExportLine{{Segment: bare(first, "b")}, second}
			_, _ = writer.Import(model.Intent{}, traffic.File{Version: w.Model.Head(), Lines: lines}, client.ImportOptions{Prune: true})()
		}
		split("offline", "first", client.ExportLine{Segment: client.Segment{Replicas: []string{}, Offline: []string{"c"}}, SwitchedOff: true})
		testkit.Must(writer.Apply(model.Intent{}, client.Op{Op: client.OpServer, Server: "cold", State: client.Up}))
		split("external", "whole", client.ExportLine{Segment: client.Segment{Replicas: []string{"cold"}}})

		time.Sleep(3 * w.Config.Grace)
		if held := w.Server("a").Holds(); len(held) != 2 {
			t.Errorf("the server of both old copies holds %v", held)
		}
	})
}

func TestAStalledSuccessorDoesNotCommitWhileTheFurthestCopysVolumeIsAway(t *testing.T) {
	world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		growing := writer.NewStream("events", "from-0")
		testkit.Must(writer.Apply(model.Intent{}, client.Op{Op: client.OpAdd, Segment: traffic.Line(growing, "a")}))
		time.Sleep(2 * time.Second)
		testkit.Must(writer.Apply(model.Intent{}, traffic.Move(growing, "a", "b")))
		sealed, next := writer.Cut(growing, time.Now())
		w.Server("b").Stalled.Store(true)
		time.Sleep(3 * time.Second)
		w.Server("a").Unmount()
		w.Server("a").Start()
		time.Sleep(time.Second)

		commit := traffic.Replace([]*model.Data{growing}, traffic.Line(sealed, "b"), traffic.Line(next, "b"))
		if _, err := writer.Commit(growing, client.Change{Ops: []client.Op{commit}})(); err == nil {
			t.Error("it committed")
		}
	})
}
