package api

import (
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestAServerThatOnlyRoutersReachHoldsUpTheFinish(t *testing.T) {
	holdsUp := func(s placement.Server) bool {
		head := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Servers: []placement.Server{s}}))
		return len(unreadyNodes(head, nil, nil)) > 0
	}
	running := placement.Server{Name: "old", Alive: true}
	if !holdsUp(running) {
		t.Fatal("the finish passes a running server whose build is unknown")
	}
	testkit.KnownBug(t, "the finish takes an unheard server for one that does not run", !holdsUp(running.WithUnheard(true)))
}
