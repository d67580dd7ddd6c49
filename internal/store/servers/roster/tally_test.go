package roster

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// leavesHeirs drops a range, and restarts its server without so many of the copies.
func (g *rig) leavesHeirs(lost int, beforeRestart func()) bool {
	var parts []placement.Segment
	drop := placement.TableDelta{Name: table}
	for i := range 600 {
		parts = append(parts, placement.Segment{ID: g.nextID.Add(1), Name: fmt.Sprint(i), End: 1, Offline: []placement.ServerID{0}})
		drop.Remove = append(drop.Remove, fmt.Sprint(i))
	}
	g.write(func(*placement.Snapshot) *placement.Delta { return putDelta(parts...) })
	time.Sleep(ample)
	g.write(func(*placement.Snapshot) *placement.Delta {
		return &placement.Delta{Tables: []placement.TableDelta{drop}}
	})
	beforeRestart()
	disk := g.servers[0].copyDisk()
	for _, part := range parts[:lost] {
		delete(disk, part.ID)
	}
	g.servers[0].restartWith(disk)
	time.Sleep(5 * time.Minute)
	g.servers[0].wantHolds("")
	return len(maps.Collect(g.head.Load().Facts(ledger.Prefix+"heirs/"))) > 0
}

func TestARangeThatIsUnloadedAfterARestartLeavesHeirsOnlyIfACopyVanished(t *testing.T) {
	for _, lost := range []int{0, 1, 600} {
		run(t, 2, func(t *testing.T, g *rig) {
			if got := g.leavesHeirs(lost, func() {}); got != (lost > 0) {
				t.Errorf("%d copies vanished, and the server has heirs: %t", lost, got)
			}
		})
	}
}

func TestARangeOfTheLastReleaseThatIsUnloadedAfterARestartLeavesNoHeirs(t *testing.T) {
	var tied bool
	run(t, 2, func(_ *testing.T, g *rig) {
		tied = g.leavesHeirs(0, func() {
			g.write(func(head *placement.Snapshot) *placement.Delta {
				d := new(placement.Delta)
				for e := range ledger.All(head) {
					e.Digests = nil
					d.Facts = append(d.Facts, e.Fact())
				}
				return d
			})
		})
	})
	testkit.KnownBug(t, "a server that lost nothing has its whole table for heirs", tied)
}
