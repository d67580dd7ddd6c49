package roster

import (
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// Otherwise a sequencer that failed in between would leave the next one no sign of the first copy.
func TestAnAbsentCopyIsNotLoadedAgainBeforeItsHeirsAreOnRecord(t *testing.T) {
	for name, moves := range map[string]bool{"by a repair": false, "by a change": true} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(t *testing.T, g *rig) {
				s, m := g.servers[0], g.members[0]
				var writing sync.WaitGroup
				defer writing.Wait()
				if g.put("a", 0); moves {
					g.put("a", 1)
				}
				if s.restartWith(nil); moves {
					writing.Go(func() { g.put("a", 0) })
				}
				for began := time.Now(); len(s.copyDisk()) == 0; time.Sleep(time.Millisecond) {
					if time.Since(began) > ample {
						t.Fatal("it was never loaded")
					}
				}
				m.mu.Lock()
				defer m.mu.Unlock()
				if len(maps.Collect(m.snapshot.Facts(ledger.Prefix+"heirs/"))) == 0 {
					t.Error("it was loaded first")
				}
			})
		})
	}
}

func TestNothingReloadsAnAbsentCopyWhileItsHeirsCannotBeCommitted(t *testing.T) {
	for name, urge := range map[string]func(*rig){
		"it is the only copy, and so is hurried": func(g *rig) { g.servers[1].kill() },
		"a change wants it":                      func(g *rig) { g.begin("a", 0).wait().Release() },
		"it gets a new uri": func(g *rig) {
			seg := g.segment("a")
			seg.URI = "elsewhere"
			g.mu.Lock()
			defer g.mu.Unlock()
			if _, err := g.seal(putDelta(seg)); err == nil { // It was on its way as the quorum went.
				g.apply(g.members[0])
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(t *testing.T, g *rig) {
				const absent placement.ServerID = 0
				g.put("a", absent, 1)
				time.Sleep(ample)
				g.quorum(0, false)
				g.servers[absent].restartWith(nil)
				time.Sleep(3 * gatherReports)
				urge(g)
				time.Sleep(ample)
				g.servers[absent].wantHolds("")

				g.quorum(0, true)
				time.Sleep(ample)
				if seg := g.segment("a"); g.servers[absent].names() != "a" || g.servers[absent].copyDisk()[seg.ID].URI != seg.URI {
					t.Errorf("in the end it holds %v", g.servers[absent].copyDisk())
				}
			})
		})
	}
}

func TestACopyThatTheLastReleaseWroteOffIsKeptWhileAnySegmentIsLost(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.put("part", 0)
		volume := g.servers[0].copyDisk()
		g.drop("part")
		time.Sleep(5 * time.Minute) // The unload leaves as little on record as that release's write-off did.
		g.put("day", 1)
		g.servers[1].kill()
		g.servers[0].restartWith(volume)
		time.Sleep(ample)
		g.begin("failed", 0).wait().Release()
		time.Sleep(5 * time.Minute)
		g.servers[0].wantHolds("part")

		g.servers[1].start()
		time.Sleep(5 * time.Minute)
		g.servers[0].wantHolds("")
	})
}

// Until a revision has shown that a server's run saw all its entries, each order is looked up in the ledger, under the lock.
func TestAChangesOrdersShareOneReadingOfTheLedger(t *testing.T) {
	r := New(Config{})
	seg := &placement.Segment{ID: 1, Name: "s"}
	withhold := func(servers int) float64 {
		sessions, waiters := make([]session, servers), make([]waiter, servers)
		for i := range sessions {
			sessions[i] = session{server: new(server), link: new(link), run: ledger.Run{Incarnation: "x", Since: 1}}
			waiters[i].loads = []*Load{{Table: table, Segment: seg}}
		}
		return testing.AllocsPerRun(10, func() {
			r.apply(r.snapshot, r.snapshot, new(placement.Delta))
			for i := range sessions {
				r.withhold(&sessions[i], &waiters[i])
			}
		})
	}
	if each := (withhold(101) - withhold(1)) / 100; each > 2 {
		t.Errorf("each further replica takes %v allocations", each)
	}
}

func TestAnOrderIsLookedUpInTheLatestLedger(t *testing.T) {
	seg := &placement.Segment{ID: 1, Name: "s"}
	for name, advance := range map[string]func(*Roster, *placement.Snapshot, *placement.Delta){
		"a version": func(r *Roster, next *placement.Snapshot, d *placement.Delta) { r.Applied(Step{r.snapshot, next, d}) },
		"a reset":   func(r *Roster, next *placement.Snapshot, _ *placement.Delta) { r.Reset(next) },
	} {
		r := New(Config{})
		r.lead = &lead{unsure: map[*server]struct{}{}}
		ses, w := &session{server: new(server), link: new(link)}, &waiter{loads: []*Load{{Table: table, Segment: seg}}}
		if r.withhold(ses, w) {
			t.Fatal("an order is withheld though the ledger is empty")
		}
		entry := ledger.Entry{Ref: ledger.RefOf(table, seg), Version: 1, Servers: []placement.ServerID{0}}
		d := &placement.Delta{Version: 1, Facts: []placement.Fact{entry.Fact()}}
		advance(r, testkit.Must(r.snapshot.Seal(d)), d)
		if !r.withhold(ses, w) {
			t.Errorf("after %s, an order goes out that could end an earlier run's entry", name)
		}
	}
}
