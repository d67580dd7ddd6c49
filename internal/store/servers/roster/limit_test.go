package roster

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
)

func TestAServerPastTheLimitIsRefusedAndDeadOnesAreStillMarkedDown(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		g.write(func(*placement.Snapshot) *placement.Delta {
			return &placement.Delta{Servers: []placement.Server{{ID: placement.MaxServerID, Name: "last", External: true}}}
		})
		late := &dataServer{rig: g, name: "late", dir: g.servers[0].dir + "-late"}
		late.start()
		defer late.kill()
		time.Sleep(time.Second)
		g.servers[0].kill()
		time.Sleep(2 * deadAfter)
		if g.alive(0) {
			t.Error("the dead server is still up")
		}
		if err := g.members[0].nameIsFree(holdings.Peer{Name: "late"}); err == nil || !strings.Contains(err.Error(), "limit") {
			t.Errorf("the new server is told %v", err)
		}
	})
}

// One that was let in just before another took the last id.
func TestAServerThatFindsNoIDLeftIsNotListed(t *testing.T) {
	a := amendment{head: placement.Empty(0), nextID: placement.MaxServerID + 1}
	a.review(&server{name: "late", session: &session{link: new(link)}}, nil, false)
	if len(a.delta.Servers) > 0 {
		t.Errorf("it is listed as %+v", a.delta.Servers)
	}
}
