package roster

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/placement"
)

// restoreWhileAway has s meet a restored store while it cannot see its copy of a segment
// that the store has forgotten. It returns that segment, and the disk that is away.
func (g *rig) restoreWhileAway(s *dataServer) (placement.Segment, map[uint64]client.SegmentInfo) {
	g.put("forgotten", s.id)
	seg := g.segment("forgotten")
	s.kill()
	g.drop("forgotten")
	g.epoch.Store(g.version())
	g.elect(0)
	away := s.copyDisk()
	s.disk = map[uint64]client.SegmentInfo{}
	cfg := s.config()
	cfg.Storage = withholding{s, []uint64{seg.ID}}
	s.holder, s.stop = g.runHolder(cfg)
	s.wantMark("while it is away", unknownOrphans)
	return seg, away
}

func TestAnOrphanThatIsLoadedAgainIsAnOrdinaryReplicaOnceItIsShown(t *testing.T) {
	for name, c := range map[string]struct {
		table, holds string
		mark         mark
	}{
		"shown":       {table: table, mark: noOrphans},
		"only staged": {table: placement.StagedName(table), holds: "forgotten", mark: someOrphans},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(_ *testing.T, g *rig) {
				write := func(change placement.TableDelta) {
					g.write(func(*placement.Snapshot) *placement.Delta {
						return &placement.Delta{Tables: []placement.TableDelta{change}}
					})
					time.Sleep(ample)
				}
				s := g.servers[0]
				seg, _ := g.restoreWhileAway(s)
				if c.table != table {
					write(placement.TableDelta{Name: c.table, Take: true, Settings: placement.Attrs{}})
				}
				seg.Online, seg.Offline = nil, []placement.ServerID{s.id}
				write(placement.TableDelta{Name: c.table, Put: []placement.Segment{seg}})
				s.wantHolds("forgotten")

				write(placement.TableDelta{Name: c.table, Remove: []string{seg.Name}})
				s.wantHolds(c.holds)
				s.wantMark("after the drop", c.mark)
			})
		})
	}
}

func TestAnOrphanThatReturnsIsUsedWhenItsSegmentIsAddedAgain(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		s := g.servers[0]
		seg, away := g.restoreWhileAway(s)
		s.mu.Lock()
		s.disk = away
		s.mu.Unlock()
		s.holder.Found(slices.Collect(maps.Keys(away))...)
		time.Sleep(ample)
		s.wantHolds("forgotten")
		if id, found := g.leader.Load().Spare(table, &seg); !found || id != seg.ID {
			t.Errorf("the segment would get id %d (found: %v), want the orphan's, %d", id, found, seg.ID)
		}
	})
}
