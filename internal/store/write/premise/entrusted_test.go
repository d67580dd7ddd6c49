package premise

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

func TestCarryingATablesLabelIsNoChangeToAServer(t *testing.T) {
	was := placement.Server{Name: "x", External: true}
	changes := func(is placement.Server) bool {
		var step history.Step
		step.Delta, step.Before = &placement.Delta{Servers: []placement.Server{is}}, &placement.Delta{Servers: []placement.Server{was}}
		return slices.Contains(BesidesSegments(step), Server("x"))
	}
	is := copies.Entrust(was, "t")
	if changes(is) {
		t.Error("a drop of a segment conflicts with every change that names its server")
	}
	if is.Declared = placement.Down; !changes(is) {
		t.Error("the label hides a writer's change")
	}
}
