package roster

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// cutOffInACrash has a server confirm a copy, and die together with the leader.
func (g *rig) cutOffInACrash(name string, s *dataServer) placement.Segment {
	c := g.begin(name, s.id).wait()
	s.kill()
	g.elect(1)
	time.Sleep(ample)
	return c.segment
}

func (g *rig) drainOnReturn(s *dataServer) error {
	s.start()
	time.Sleep(ample)
	return g.operate(drainFirst)
}

func TestACopyInDoubtBarsNoDrainIfItsDataCameAndWentWhileItsServerWasAway(t *testing.T) {
	for _, name := range []string{"sealed", "growing"} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(t *testing.T, g *rig) {
				s := g.servers[0]
				g.cutOffInACrash(name, s)
				g.put(name, 1)
				g.drop(name)
				if err := g.drainOnReturn(s); err != nil {
					t.Errorf("the drain gave %v", err)
				}
				s.wantHolds(name)
			})
		})
	}
}

func TestACopyInDoubtBarsADrainIfItsDataCameAndWentUnread(t *testing.T) {
	for name, place := range map[string]func(*placement.Segment) (table string){
		"staged": func(seg *placement.Segment) string {
			seg.Online = []placement.ServerID{1}
			return placement.StagedName(table)
		},
		"offline": func(seg *placement.Segment) string { seg.Offline = []placement.ServerID{0}; return table },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(t *testing.T, g *rig) {
				s := g.servers[0]
				seg := g.cutOffInACrash("a", s)
				seg.ID, seg.Online, seg.Offline = g.nextID.Add(1), nil, nil
				in := place(&seg)
				g.writeTables(placement.TableDelta{Name: in, Put: []placement.Segment{seg}})
				g.writeTables(placement.TableDelta{Name: in, Remove: []string{"a"}})
				if err := g.drainOnReturn(s); err == nil || !strings.Contains(err.Error(), "in doubt") {
					t.Errorf("the drain gave %v", err)
				}
			})
		})
	}
}

func TestACopyInDoubtBarsNoDrainIfItsDataCameAndWentUnderAnEarlierLeader(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		s := g.servers[0]
		g.cutOffInACrash("a", s)
		g.put("a", 1)
		g.drop("a")
		g.elect(2)
		err := g.drainOnReturn(s)
		if err != nil && !strings.Contains(err.Error(), "in doubt") {
			t.Fatal(err)
		}
		testkit.KnownBug(t, "a change that was sent again bars a drain", err != nil)
	})
}
