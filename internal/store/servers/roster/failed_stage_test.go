package roster

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func (g *rig) writeTables(tables ...placement.TableDelta) {
	g.write(func(*placement.Snapshot) *placement.Delta { return &placement.Delta{Tables: tables} })
}

func TestAStageThatEndsLeavesItsLeavingCopiesOnRecord(t *testing.T) {
	stage := placement.StagedName(table)
	for name, end := range map[string]placement.TableDelta{
		"discarded":  {Name: stage, Drop: true},
		"taken over": {Name: stage, Remove: []string{"a"}},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(_ *testing.T, g *rig) {
				g.put("a", 0)
				old := g.segment("a")
				g.succeed("a", "b")
				old.Online, old.Offline = nil, old.Online
				g.writeTables(placement.TableDelta{Name: stage, Put: []placement.Segment{old}})
				time.Sleep(ample)
				g.writeTables(end)
				time.Sleep(grace / 2)
				g.wantLeaving(0, "a")

				g.servers[1].broken.Store(true)
				g.servers[1].restartWith(nil)
				time.Sleep(ample)
				g.servers[0].wantHolds("a")
			})
		})
	}
}

func TestALeaseKeepsTheManyCopiesThatLeftARestartingServerJustBeforeIt(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		const half = 300 // One version names that many, and the two halves are more than a dead server keeps.
		var segments []placement.Segment
		var names []string
		for i := range 2 * half {
			names = append(names, fmt.Sprint(i))
			segments = append(segments, placement.Segment{ID: g.nextID.Add(1), Name: names[i], End: 1, Offline: []placement.ServerID{0}})
		}
		g.writeTables(placement.TableDelta{Name: table, Put: segments})
		time.Sleep(ample)
		g.servers[0].kill()
		time.Sleep(deadAfter)
		named, replaced := g.version(), time.Now()
		g.writeTables(placement.TableDelta{Name: table, Remove: names[:half]})
		g.writeTables(placement.TableDelta{Name: table, Remove: names[half:]})
		time.Sleep(grace / 2)

		testkit.Must(g.leader.Load().Lease(t.Context(), client.LeaseRequest{Version: named}, Replaced{At: replaced}))
		g.servers[0].start()
		time.Sleep(3 * grace)
		if n := len(g.servers[0].copyDisk()); n != len(names) {
			t.Errorf("the server keeps %d of the leased version's %d copies", n, len(names))
		}
	})
}
