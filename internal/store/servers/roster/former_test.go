package roster

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

// renew gives the growing segment new content, and so another id, on server 1 alone.
func (g *rig) renew(standsFor ...placement.SegmentID) error {
	c := g.begin(growing)
	c.Release()
	c.segment.ID, c.segment.Online = g.nextID.Add(1), []placement.ServerID{1}
	c.Ticket = c.member.Load([]Load{{Server: 1, Table: table, Segment: new(c.segment), StandsFor: standsFor}}, false)
	return c.wait().commit()
}

func (g *rig) mustRenew(standsFor ...placement.SegmentID) {
	g.t.Helper()
	if err := g.renew(standsFor...); err != nil {
		g.t.Fatal(err)
	}
}

// commitOnServer1 loads a successor under another name, and lists it if it catches up.
func (g *rig) commitOnServer1() error {
	successor := g.begin("growing on", 1)
	successor.Release()
	load := Load{Server: 1, Table: table, Segment: new(successor.segment), StandsFor: []placement.SegmentID{g.segment(growing).ID}}
	successor.Ticket = successor.member.Load([]Load{load}, false)
	return successor.wait().commit()
}

func TestACommitAwaitsTheFurthestCopyUnderAFormerID(t *testing.T) {
	for name, history := range map[string]func(*rig){
		"at once":            func(*rig) {},
		"after another id":   func(g *rig) { g.mustRenew() },
		"on a silent server": func(g *rig) { g.servers[0].kill(); g.elect(1) },
		"after a new start":  func(g *rig) { g.restartStore(); time.Sleep(2 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(t *testing.T, g *rig) {
				g.put(growing, 0)
				g.mustRenew()
				g.servers[1].stall()
				time.Sleep(2 * time.Second)
				history(g)
				time.Sleep(2 * deadAfter)
				if !g.drainWaits() {
					t.Error("a drain would not wait for the copy")
				}
				g.wantCommitToAwaitTheLaggard(t)
			})
		})
	}
}

func TestARewoundStreamCommitsUnderItsOwnName(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.servers[1].trail(time.Hour)
		g.put(growing, 0)
		g.forced(func() { g.mustRenew() })
		for range 3 {
			time.Sleep(time.Minute)
			g.mustRenew(g.segment(growing).ID)
		}
		g.servers[0].wantHolds(growing)
	})
}
