package roster

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

// loseTheFurthest leaves server 0 unheard, and server 1 minutes behind its last report.
func (g *rig) loseTheFurthest() placement.Version {
	g.put(growing, 0, 1)
	g.servers[1].stall()
	time.Sleep(2 * time.Minute)
	g.wantPlaced(growing, "[0] [1]")
	before := g.version()
	g.servers[0].sever()
	time.Sleep(time.Minute)
	g.wantContact(0, "unheard")
	return before
}

func TestALaggardStaysOfflineWhileAnUnheardServerIsKnownToBeFurther(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.wantAlways(g.loseTheFurthest(), "[0] [1]")
		g.servers[1].trail(0)
		time.Sleep(2 * time.Second)
		g.wantPlaced(growing, "[1] [0]")
	})
}

func TestALaggardAnswersFromTheVersionThatMarksAnUnheardServerDown(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		before := g.loseTheFurthest()
		g.routed.Clear()
		time.Sleep(time.Minute)
		g.wantContact(0, "down")
		for _, v := range g.logAfter(before) {
			if seg, _ := v.after.Table(table).Lookup(growing); v.after.ServerState(0) == placement.Down && !slices.Contains(seg.Online, 1) {
				t.Errorf("version %d leaves routers no replica", v.after.Version())
			}
		}
	})
}

func TestAnElectionPutsNoLaggardInAnUnheardServersPlace(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		before := g.loseTheFurthest()
		g.wantPlaced(growing, "[0] [1]")
		g.elect(1)
		time.Sleep(time.Minute)
		g.wantContact(0, "unheard")
		g.wantAlways(before, "[0] [1]")
		g.servers[1].trail(0)
		time.Sleep(2 * time.Second)
		g.wantPlaced(growing, "[1] [0]")
	})
}

func TestALaggardAnswersOnceAServerThatWasUnheardAtTheElectionIsDown(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.loseTheFurthest()
		g.elect(1)
		time.Sleep(time.Minute)
		g.routed.Clear()
		time.Sleep(time.Minute)
		g.wantContact(0, "down")
		g.wantPlaced(growing, "[1] [0]")
	})
}
