package roster

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

// restartStore has a member take over that knows only the placement.
func (g *rig) restartStore() {
	g.members[1].Reset(g.head.Load())
	g.elect(1)
	time.Sleep(2 * deadAfter)
}

func TestAnUnlistedGrowingCopyOnASilentServerOutlastsAnElection(t *testing.T) {
	unlist := func(g *rig) {
		g.servers[1].stall()
		seg := g.segment(growing)
		seg.Online = []placement.ServerID{1}
		g.write(func(*placement.Snapshot) *placement.Delta { return putDelta(seg) })
	}
	for name, history := range map[string]func(*rig){
		"it was unlisted first": func(g *rig) {
			unlist(g)
			time.Sleep(time.Minute)
			g.servers[0].kill()
			g.restartStore()
		},
		"it was unlisted in a term that never heard its server": func(g *rig) {
			g.servers[0].kill()
			g.elect(0)
			time.Sleep(2 * deadAfter)
			unlist(g)
			time.Sleep(time.Second)
			g.restartStore()
		},
		"the sequencer failed before it could record that": func(g *rig) {
			unlist(g)
			g.servers[0].kill()
			g.elect(1)
			time.Sleep(2 * deadAfter)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(t *testing.T, g *rig) {
				g.put(growing, 0, 1)
				time.Sleep(2 * time.Second)
				history(g)
				g.wantCommitToAwaitTheLaggard(t)
			})
		})
	}
}

func TestAStreamThatReplaysCommitsBesideADeadServerThatHasNoCopy(t *testing.T) {
	for name, history := range map[string]func(*rig){
		"it never had one": func(g *rig) { g.put(growing, 1) },
		"it has unloaded its own": func(g *rig) {
			g.put(growing, 0)
			g.put(growing, 1)
			time.Sleep(5 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(t *testing.T, g *rig) {
				for _, s := range g.servers {
					s.trail(time.Hour)
				}
				history(g)
				g.servers[0].kill()
				g.restartStore()
				if err := g.commitOnServer1(); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}

func TestTheLedgerNamesTheLastCopiesThatAreKeptForExternalServers(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		leave := func(name string, id placement.SegmentID) {
			seg := g.segment(name)
			seg.ID, seg.Online = id, []placement.ServerID{external.ID}
			g.write(func(*placement.Snapshot) *placement.Delta { return putDelta(seg) })
		}
		want := func(name string, after time.Duration, keeps ...bool) {
			t.Helper()
			time.Sleep(after)
			for i, s := range g.servers {
				if strings.Contains(g.leaving(s.id), name) != keeps[i] {
					t.Fatalf("for %s, server %d has %q", name, i, g.leaving(s.id))
				}
			}
		}
		g.declare(external)
		g.put("moved", 0)
		g.put("moved", 1)
		leave("moved", g.segment("moved").ID)
		want("moved", time.Second, true, true)
		want("moved", 2*time.Minute, true, true) // It has been refused the unload.

		g.put("renewed", 0)
		leave("renewed", g.segment("renewed").ID)
		leave("renewed", 1000)
		want("renewed", time.Second, true, false)

		g.forced(func() {
			leave("moved", g.segment("moved").ID)
			leave("renewed", 1000)
		})
		want("moved", 2*time.Minute, false, false)
		want("renewed", 0, false, false)
	})
}

// Otherwise the next sequencer would count a copy that was never there.
func TestEveryMemberForgetsAnUnlistedReplicaThatWasNeverLoaded(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.put(growing, 1)
		time.Sleep(time.Second)
		g.servers[0].broken.Store(true)
		seg := g.segment(growing)
		awaiting := seg
		awaiting.Offline = []placement.ServerID{0}
		g.ahead.Store(putDelta(awaiting))
		g.write(func(*placement.Snapshot) *placement.Delta { return putDelta(seg) })
		time.Sleep(5 * time.Minute)
		g.servers[0].wantHolds("")
		g.servers[0].kill()
		g.elect(1)
		time.Sleep(2 * deadAfter)
		g.wantLeaving(0, "")
	})
}
