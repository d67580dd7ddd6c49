package roster

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

func TestALaggardStandsInForNoCopyThatMayBeFurther(t *testing.T) {
	for name, further := range map[string]func(*rig){
		"on a server that died before an election": func(g *rig) {
			g.servers[1].stall()
			time.Sleep(time.Minute)
			g.servers[0].kill()
			time.Sleep(2 * deadAfter)
			g.elect(1)
		},
		"on a server that may have read on since it was last heard": func(g *rig) {
			g.servers[0].kill()
			time.Sleep(time.Second)
			g.servers[1].stall()
		},
		"that a writer has set offline": func(g *rig) {
			seg := g.segment(growing)
			seg.Online, seg.Offline, seg.Disabled = []placement.ServerID{1}, []placement.ServerID{0}, []placement.ServerID{0}
			g.write(func(*placement.Snapshot) *placement.Delta { return putDelta(seg) })
			g.servers[1].stall()
		},
		"that is no longer listed": func(g *rig) {
			g.put(growing, 1)
			g.servers[1].stall()
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(t *testing.T, g *rig) {
				g.put(growing, 0, 1)
				further(g)
				time.Sleep(2 * deadAfter)
				g.wantCommitToAwaitTheLaggard(t)
			})
		})
	}
}

func TestAnOnlineReplicaStandsInFromAnywhereWithinMaxLag(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.put(growing, 0, 1)
		g.servers[1].trail(7 * time.Second)
		time.Sleep(time.Minute)
		c := g.begin(growing, 1)
		time.Sleep(8 * time.Second)
		if err := c.commit(); err != nil {
			t.Fatal(err)
		}
	})
}

func TestAReplicaThatGivesNoProgressIsNotListedOnline(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		g.servers[0].consumer.Store(new(consumer(func(int64) int64 { return 0 })))
		if err := g.begin(growing, 0).wait().commit(); !errors.Is(err, errUnconfirmed) {
			t.Fatalf("the change gave %v", err)
		}
	})
}

func TestAServerThatReturnsAsItsLastGrowingReplicaGoesIsMarkedUp(t *testing.T) {
	for after := time.Duration(0); after < 2*tick; after += gatherNews {
		run(t, 2, func(t *testing.T, g *rig) {
			g.put(growing, 0, 1)
			g.servers[1].kill()
			time.Sleep(time.Minute)
			g.servers[1].start()
			time.Sleep(after)
			g.drop(growing)
			time.Sleep(5 * time.Second)
			if !g.alive(1) {
				t.Fatalf("it is down, after a drop %v into its return", after)
			}
		})
	}
}

func TestWhatAnUnheardServerKeepsMattersUntilAReplicaHasReadPastTheElection(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		want := func(waits bool) {
			t.Helper()
			time.Sleep(2 * deadAfter)
			if g.drainWaits() != waits {
				t.Fatalf("a drain waits: %t", !waits)
			}
		}
		g.put(growing, 0)
		g.put(growing, 1)
		g.servers[1].stall()
		want(true)
		g.servers[0].kill()
		want(true)
		g.elect(1)
		want(true)
		g.servers[1].trail(0)
		want(false)
	})
}

// wantCommitToAwaitTheLaggard commits to a successor on server 1, first while it is stalled and then while it keeps up.
func (g *rig) wantCommitToAwaitTheLaggard(t *testing.T) {
	t.Helper()
	commit := func() error {
		successor := g.begin("growing on", 1)
		successor.Release()
		load := Load{Server: 1, Table: table, Segment: new(successor.segment), StandsFor: []placement.SegmentID{g.segment(growing).ID}}
		successor.Ticket = successor.member.Load([]Load{load}, false)
		return successor.wait().commit()
	}
	if err := commit(); !errors.Is(err, errUnconfirmed) {
		t.Fatalf("the commit gave %v", err)
	}
	g.servers[1].trail(time.Second)
	if err := commit(); err != nil {
		t.Fatalf("once the successor kept up, the commit gave %v", err)
	}
}

// A change is worked out on one version and orders its loads on a later one. A revert can then bring back what that lacks.
func TestACommitAwaitsAStreamThatWasUnlistedJustAsItsLoadsWereOrdered(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.put(growing, 0)
		g.servers[1].stall()
		time.Sleep(time.Minute)
		old, successor := g.segment(growing), g.begin("growing on", 1)
		successor.Release()

		g.drop(growing)
		load := Load{Server: 1, Table: table, Segment: new(successor.segment), StandsFor: []placement.SegmentID{old.ID}}
		successor.Ticket = successor.member.Load([]Load{load}, false)
		g.write(func(*placement.Snapshot) *placement.Delta { return putDelta(old) })
		if err := successor.wait().commit(); !errors.Is(err, errUnconfirmed) {
			t.Fatalf("the commit gave %v", err)
		}
	})
}
