package roster

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// cutOff has a server confirm a copy, and then ends the term that ordered it.
func (g *rig) cutOff(name string, server placement.ServerID) {
	g.begin(name, server).wait()
	g.elect(1)
	time.Sleep(ample)
}

// releaseDoubted does as an operator who will not wait a day.
func (g *rig) releaseDoubted() {
	for _, s := range g.servers {
		if orphans := s.holder.ReleaseOrphans(); orphans > 0 {
			g.t.Errorf("%s had %d orphans", s.name, orphans)
		}
	}
	time.Sleep(ample)
}

const drainFirst = `{"op":"drain","server":"server-0"}`

func TestACopyInDoubtBarsADrainAndARetirementUntilItIsReleased(t *testing.T) {
	for _, name := range []string{"sealed", "growing"} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(t *testing.T, g *rig) {
				s := g.servers[0]
				g.cutOff(name, s.id)
				g.write(func(*placement.Snapshot) *placement.Delta { // As the finish of an upgrade does.
					return &placement.Delta{Facts: []placement.Fact{ledger.Doubt(s.id)}}
				})
				time.Sleep(ample)
				g.elect(2)
				time.Sleep(ample)
				for _, err := range []error{g.operate(drainFirst), s.stopAndRetire()} {
					if err == nil || !strings.Contains(err.Error(), `in doubt that no table lists (1, such as segment "`+name) {
						t.Errorf("it gave %v", err)
					}
				}
				s.start()
				time.Sleep(ample)
				g.releaseDoubted()
				if err := cmp.Or(g.operate(drainFirst), s.stopAndRetire()); err != nil {
					t.Errorf("once it is released, it gave %v", err)
				}
			})
		})
	}
}

func TestACopyInDoubtBarsNothingOnceItsDataHasBeenListed(t *testing.T) {
	for _, name := range []string{"sealed", "growing"} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(t *testing.T, g *rig) {
				s := g.servers[0]
				g.cutOff(name, s.id)
				g.put(name, 1)
				time.Sleep(ample)
				g.drop(name)
				s.restartWith(s.copyDisk())
				g.elect(2)
				g.write(func(*placement.Snapshot) *placement.Delta { // As the finish of an upgrade does.
					return &placement.Delta{Facts: []placement.Fact{ledger.Doubt(s.id)}}
				})
				time.Sleep(ample)
				if err := cmp.Or(g.operate(drainFirst), s.stopAndRetire()); err != nil {
					t.Errorf("it gave %v", err)
				}
				s.wantHolds(name)
			})
		})
	}
}

func TestACopyThatTheLedgerNamesBarsNoDrainAfterACrash(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		s := g.servers[0]
		path := filepath.Join(s.dir, "holder.json")
		before := testkit.Must(os.ReadFile(path))
		g.put("dropped", s.id)
		s.kill()
		testkit.Check(os.WriteFile(path, before, 0o600))
		g.elect(1)
		g.drop("dropped")
		s.start()
		time.Sleep(grace / 2)
		if err := g.operate(drainFirst); err != nil {
			t.Errorf("the drain gave %v", err)
		}
	})
}

func TestACopyInDoubtOutlastsACrashBeforeItsServerSavedAnything(t *testing.T) {
	run(t, 1, func(_ *testing.T, g *rig) {
		s := g.servers[0]
		g.put("dropped", s.id)
		time.Sleep(2 * time.Minute)
		path := filepath.Join(s.dir, "holder.json")
		before := testkit.Must(os.ReadFile(path))
		g.put("dropped, and not saved", s.id)
		g.begin("cut off", s.id).wait()
		s.kill()
		testkit.Check(os.WriteFile(path, before, 0o600))
		g.elect(1)
		g.drop("dropped")
		g.drop("dropped, and not saved")
		s.start()
		time.Sleep(2 * ample)
		s.wantHolds("cut off")
	})
}

func TestACopyThatALaterTermShowsIsNoLongerInDoubt(t *testing.T) {
	run(t, 1, func(_ *testing.T, g *rig) {
		s := g.servers[0]
		c := g.begin("a", s.id).wait()
		s.kill()
		g.write(func(*placement.Snapshot) *placement.Delta { return putDelta(c.segment) })
		g.elect(1)
		s.start()
		time.Sleep(ample)
		g.drop("a")
		time.Sleep(ample)
		s.wantHolds("")
	})
}

func TestACopyThatWasOrderedAgainAsItLeftIsInDoubtThoughTheLedgerNamesIt(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.put("a", 0)
		g.put("a", 1)
		time.Sleep(time.Second)
		g.cutOff("a", 0)
		g.servers[0].wantHolds("a")
	})
}

func TestACopyThatWasOrderedAgainIsInDoubtAfterACrash(t *testing.T) {
	for name, test := range map[string]struct{ listed, dropped time.Duration }{
		"its file had it":     {2 * time.Minute, time.Second},
		"its file lacked it":  {time.Second, time.Second},
		"it was unloaded too": {2 * time.Minute, 2 * grace},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, g *rig) {
				s := g.servers[0]
				g.put("a", s.id)
				id := g.segment("a").ID
				time.Sleep(test.listed)
				g.drop("a")
				time.Sleep(test.dropped)

				g.nextID.Store(id - 1) // A revert uses the same id.
				if c := g.begin("a", s.id).wait(); !c.Confirmed(s.id, id) {
					t.Fatal("the copy was not confirmed")
				}
				path := filepath.Join(s.dir, "holder.json")
				atCrash := testkit.Must(os.ReadFile(path))
				s.kill()
				testkit.Check(os.WriteFile(path, atCrash, 0o600))
				g.elect(1)
				s.start()
				time.Sleep(2 * ample)
				s.wantHolds("a")
			})
		})
	}
}
