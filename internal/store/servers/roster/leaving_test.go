package roster

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

func TestACommitAwaitsAnUnlistedCopyWhoseServerReturnsWithoutItsVolume(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.put(growing, 0)
		g.put(growing, 1)
		g.servers[1].stall()
		time.Sleep(time.Minute)
		if g.commitOnServer1() == nil {
			t.Fatal("the laggard committed while the volume was there")
		}
		g.servers[0].restartWith(nil)
		time.Sleep(2 * deadAfter)
		g.wantCommitToAwaitTheLaggard(t)
	})
}

func TestACommitAwaitsACopyUnderAFormerIDOnASilentServerAfterTheStoreRestarts(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.put(growing, 0)
		g.mustRenew()
		g.servers[1].stall()
		time.Sleep(time.Minute)
		g.servers[0].kill()
		if g.commitOnServer1() == nil {
			t.Fatal("the laggard committed before the restart")
		}
		g.restartStore()
		g.wantCommitToAwaitTheLaggard(t)
	})
}

var external = placement.Server{ID: 2, Name: "ext", External: true}

func (g *rig) declare(s placement.Server) {
	g.write(func(*placement.Snapshot) *placement.Delta { return &placement.Delta{Servers: []placement.Server{s}} })
}

func TestALastCopyThatASwitchUnlistsIsRecordedAtOnce(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.declare(external)
		g.put("a", 0)
		next := g.segment("a")
		next.ID, next.Online = g.nextID.Add(1), []placement.ServerID{external.ID}
		for _, td := range []placement.TableDelta{{Name: placement.StagedName(table), Put: []placement.Segment{next}}, {Name: table, Take: true}} {
			g.write(func(*placement.Snapshot) *placement.Delta {
				return &placement.Delta{Tables: []placement.TableDelta{td}}
			})
		}
		g.wantPlaced("a", "[2] []")
		g.wantLeaving(0, "a")
		g.servers[0].restartWith(nil)
		time.Sleep(2 * time.Minute)
		g.wantLeaving(0, "a")
	})
}

func TestARecordOfManyLastCopiesEmptiesOnceTheyAreUnloaded(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.declare(external)
		var left []placement.Segment
		for i := range 70 {
			g.put(fmt.Sprint(i), 0)
			seg := g.segment(fmt.Sprint(i))
			seg.Online = []placement.ServerID{external.ID}
			left = append(left, seg)
			if i == 30 {
				g.put("elsewhere", 1)
			}
		}
		g.write(func(*placement.Snapshot) *placement.Delta { return putDelta(left...) })
		time.Sleep(time.Second)
		if n := len(strings.Fields(g.leaving(0))); n != len(left) {
			t.Fatalf("%d copies are recorded", n)
		}
		g.forced(func() { g.write(func(*placement.Snapshot) *placement.Delta { return putDelta(left...) }) })
		time.Sleep(5 * time.Minute)
		g.servers[0].wantHolds("")
		g.wantLeaving(0, "")
	})
}

func TestARewoundStreamCommitsUnderANewName(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.servers[1].trail(time.Hour)
		g.put(growing, 0)
		g.forced(func() { g.mustRenew() })
		time.Sleep(time.Minute)
		if err := g.commitOnServer1(); err != nil {
			t.Fatal(err)
		}
	})
}

// handOver drops a segment, and brings another in a table of its own, awaited on server 1.
func (g *rig) handOver(name string) {
	history := placement.Segment{ID: g.nextID.Add(1), Name: "day", End: 1, Offline: []placement.ServerID{1}}
	g.write(func(*placement.Snapshot) *placement.Delta {
		return &placement.Delta{Tables: []placement.TableDelta{{Name: table, Remove: []string{name}}, {Name: "history", Put: []placement.Segment{history}}}}
	})
}

func TestADroppedCopyIsKeptUntilItsSuccessorInAnotherTableIsConfirmed(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.put("live", 0)
		g.servers[1].broken.Store(true)
		g.handOver("live")
		g.restartStore()
		time.Sleep(5 * time.Minute)
		g.servers[0].wantHolds("live")

		g.servers[1].broken.Store(false)
		time.Sleep(5 * time.Minute)
		g.servers[0].wantHolds("")
		g.wantLeaving(0, "")
	})
}

func TestARecordEndsOnlyWhenItsServerLacksTheCopyAndAnotherIsConfirmed(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.put("a", 0)
		g.put("a", 1)
		time.Sleep(grace / 2)
		g.wantLeaving(0, "a")

		g.servers[1].broken.Store(true)
		g.servers[1].restartWith(nil)
		time.Sleep(deadAfter)
		g.servers[0].restartWith(nil)
		time.Sleep(5 * time.Minute)
		g.wantLeaving(0, "a")

		g.servers[1].broken.Store(false)
		time.Sleep(time.Minute)
		g.wantLeaving(0, "")
	})
}

func TestALastCopyOnAnOldDiskIsKeptAndRecorded(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.put("a", 0)
		old := g.servers[0].copyDisk()
		g.put("a", 1)
		time.Sleep(5 * time.Minute)
		g.wantLeaving(0, "")

		g.servers[1].kill()
		g.servers[0].restartWith(old)
		time.Sleep(5 * time.Minute)
		g.servers[0].wantHolds("a")
		g.wantLeaving(0, "a")
	})
}

func TestAGenerationIsKeptUntilAllOfTheNextIsConfirmed(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		const size = 1500
		generation := func(prefix string, server placement.ServerID) (all []placement.Segment) {
			for i := range size {
				all = append(all, placement.Segment{ID: g.nextID.Add(1), Name: fmt.Sprint(prefix, i), End: 1, Offline: []placement.ServerID{server}})
			}
			return all
		}
		old, next := generation("old", 0), generation("new", 0)
		next[size/2].Offline = []placement.ServerID{1}
		g.servers[1].broken.Store(true)
		for _, tables := range [][]placement.TableDelta{
			{{Name: table, Put: old}}, {{Name: placement.StagedName(table), Put: next}},
			{{Name: table, Take: true}, {Name: placement.StagedName(table), Drop: true}},
		} {
			g.write(func(*placement.Snapshot) *placement.Delta { return &placement.Delta{Tables: tables} })
			time.Sleep(time.Minute)
		}
		if g.wantLeaving(0, "a range"); len(g.servers[0].copyDisk()) != 2*size-1 {
			t.Fatalf("the server holds %d copies", len(g.servers[0].copyDisk()))
		}
		g.servers[1].broken.Store(false)
		time.Sleep(time.Minute)
		if g.wantLeaving(0, ""); strings.Contains(g.servers[0].names(), "old") {
			t.Fatal("the old generation is kept")
		}
	})
}
