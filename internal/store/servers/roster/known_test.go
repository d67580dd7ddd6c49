package roster

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestServersThatAllFallSilentTogetherAreMarkedDown(t *testing.T) {
	run(t, crowd, func(t *testing.T, g *rig) {
		g.put("a", 0, 1)
		g.wantPlaced("a", "[0 1] []")
		for _, s := range g.servers {
			s.gate.set(true)
		}
		time.Sleep(time.Minute)
		testkit.KnownBug(t, "while the sequencer hears none of five or more servers, it marks none down", g.alive(0))
	})
}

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
		testkit.KnownBug(t, "a server that returns without its volume is believed to keep no growing copy", g.commitOnServer1() == nil)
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
		testkit.KnownBug(t, "a store that restarts forgets which ids a growing segment had before", g.commitOnServer1() == nil)
	})
}

var external = placement.Server{ID: 2, Name: "ext", External: true}

func (g *rig) declare(s placement.Server) {
	g.write(func(*placement.Snapshot) *placement.Delta { return &placement.Delta{Servers: []placement.Server{s}} })
}

func (g *rig) recordsLastCopy(server placement.ServerID, name string) bool {
	record, _ := g.head.Load().Server(server)
	return copies.UnlistedLast.Of(record).Has(g.segment(name).ID)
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
		time.Sleep(2 * time.Second)
		atOnce := g.recordsLastCopy(0, "a")
		time.Sleep(2 * time.Minute)
		if !g.recordsLastCopy(0, "a") {
			t.Fatal("the copy is not recorded even after its server has asked to unload it")
		}
		testkit.KnownBug(t, "a last copy that a switch unlists is recorded only when its server asks to unload it", !atOnce)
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
		if !g.recordsLastCopy(0, "0") {
			t.Fatal("the copies are not recorded")
		}
		g.declare(copies.Vouch(external))
		time.Sleep(5 * time.Minute)
		g.servers[0].wantHolds("")
		testkit.KnownBug(t, "past 64 last copies, an empty server's record still names a range, with segments that it never had", g.recordsLastCopy(0, "elsewhere"))
	})
}

func TestARewoundStreamCommitsUnderANewName(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.servers[1].trail(time.Hour)
		g.put(growing, 0)
		g.mustRenew() // As if forced.
		time.Sleep(time.Minute)
		err := g.commitOnServer1()
		if err != nil && !errors.Is(err, errUnconfirmed) {
			t.Fatal(err)
		}
		testkit.KnownBug(t, "a commit waits for a copy that was given up by force", err != nil)
	})
}
