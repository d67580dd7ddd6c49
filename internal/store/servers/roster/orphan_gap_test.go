package roster

import (
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/placement"
)

// forget drops a stopped server's segment behind its back, as a restore does, and returns the new epoch.
func (g *rig) forget(s *dataServer) uint64 {
	g.put("forgotten", s.id)
	s.kill()
	g.drop("forgotten")
	return g.version()
}

func (s *dataServer) wantMark(when string, want mark) {
	s.rig.t.Helper()
	time.Sleep(2 * deadAfter)
	if s.mark() != want {
		s.rig.t.Fatalf("%s, %s has %q, want %q", when, s.name, s.mark(), want)
	}
}

func TestOrphansThatAServerCannotSeeCountUntilTheyAreReleased(t *testing.T) {
	for name, c := range map[string]struct {
		compared, losesFolder bool
		want                  mark
	}{
		"its storage lacks them":              {compared: true, want: someOrphans},
		"its folder is lost too":              {compared: true, losesFolder: true, want: someOrphans},
		"both are lost before its comparison": {losesFolder: true, want: unknownOrphans},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(t *testing.T, g *rig) {
				s := g.servers[0]
				g.epoch.Store(g.forget(s))
				g.elect(0)
				if c.compared {
					s.start()
					s.wantMark("after the restore", someOrphans)
					s.kill()
				}
				if c.losesFolder {
					if err := os.RemoveAll(s.dir); err != nil {
						t.Fatal(err)
					}
				}
				for range 2 {
					s.restartWith(map[uint64]client.SegmentInfo{})
					s.wantMark("after a restart", c.want)
				}
				s.holder.ReleaseOrphans()
				s.wantMark("after a release", noOrphans)
			})
		})
	}
}

func TestOrphansAreUnknownAfterARestoreThatAnEarlierReleaseMade(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		epoch := g.forget(g.servers[0])
		g.put("later", 1) // This build's first term is not the epoch's first.
		g.epoch.Store(epoch)
		g.elect(0)
		g.servers[0].wantMark("stopped since", unknownOrphans)
		g.servers[1].wantMark("running", noOrphans)

		g.servers[1].kill()
		g.elect(1)
		g.servers[1].wantMark("after another election", noOrphans)
	})
}

func TestAServerThatARestoreForgotIsNeverListedAsKeepingNoOrphans(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		s := g.servers[0]
		g.forget(s)
		g.write(func(*placement.Snapshot) *placement.Delta {
			return &placement.Delta{Retire: []placement.ServerID{s.id}}
		})
		g.epoch.Store(g.version())
		g.elect(0)
		s.start()
		for {
			if _, listed := g.head.Load().ServerByName(s.name); listed {
				if s.mark() == noOrphans {
					t.Fatal("it could be killed now, and retired")
				}
				return
			}
			time.Sleep(time.Millisecond)
		}
	})
}

// withholding is a storage that has some ids which it does not count as held.
type withholding struct {
	client.Storage
	ids []uint64
}

func (w withholding) Unvouched() []uint64 { return w.ids }

func TestACopyThatIsAwayAtTheRestoreIsAnOrphanWhenItReturns(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		s := g.servers[0]
		g.epoch.Store(g.forget(s))
		g.elect(0)
		away := s.copyDisk()
		ids := slices.Collect(maps.Keys(away))
		s.disk = nil
		cfg := s.config()
		cfg.Storage = withholding{s, ids}
		s.holder, s.stop = g.runHolder(cfg)
		s.wantMark("while it is away", unknownOrphans)

		s.mu.Lock()
		s.disk = away
		s.mu.Unlock()
		s.holder.Found(ids...)
		time.Sleep(2*grace + time.Minute)
		s.wantHolds("forgotten")
	})
}
