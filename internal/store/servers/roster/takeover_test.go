package roster

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// writeOffAsTheLastRelease drops a segment of server 0, with no record left of it, and returns the volume that has its copy.
func (g *rig) writeOffAsTheLastRelease() map[uint64]client.SegmentInfo {
	g.write(func(head *placement.Snapshot) *placement.Delta { // So that release begins a term.
		delta := new(placement.Delta)
		for key, value := range head.Facts(ledger.Prefix + "account/") {
			var account ledger.Account
			if testkit.Check(json.Unmarshal([]byte(value), &account)); account.Epoch != g.epoch.Load() {
				delta.Facts = append(delta.Facts, placement.Fact{Key: key})
			}
		}
		return delta
	})
	g.put("part", 0)
	volume := g.servers[0].copyDisk()
	g.drop("part")
	time.Sleep(5 * time.Minute)
	return volume
}

func (g *rig) wantDrainRefused(s *dataServer, why string) {
	g.t.Helper()
	if err := g.drainOp(s); err == nil || !strings.Contains(err.Error(), why) {
		g.t.Fatalf("the drain gave %v, want %q", err, why)
	}
}

func (g *rig) drainOp(s *dataServer) error {
	return g.operate(`{"op":"drain","server":"` + s.name + `"}`)
}

func TestAServerWhoseCopyTheLastReleaseWroteOffIsNotRetiredWhileItsNamesakesSuccessorIsLost(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		keeper, volume := g.servers[0], g.writeOffAsTheLastRelease()
		g.elect(0)
		time.Sleep(ample)
		g.put("day", 1)
		g.servers[1].kill()
		if err := keeper.stopAndRetire(); err == nil || !strings.Contains(err.Error(), "roll-call") {
			t.Fatalf("while its volume is away, the retirement gave %v", err)
		}

		keeper.restartWith(volume)
		time.Sleep(ample)
		testkit.Check(g.operate(`{"op":"roll_call"}`))
		g.wantDrainRefused(keeper, "has not accounted")

		g.servers[1].start()
		time.Sleep(5 * time.Minute)
		testkit.Check(keeper.stopAndRetire())
	})
}

func TestALostSegmentBarsOtherServersDrainsOnlyUntilTheRollCall(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.put("day", 1)
		g.servers[1].kill()
		for range 2 { // The members may go back to that release.
			g.writeOffAsTheLastRelease()
			g.elect(0)
			time.Sleep(ample)
			g.wantDrainRefused(g.servers[0], "roll-call")
			testkit.Check(g.operate(`{"op":"roll_call"}`))
		}
		g.elect(0)
		time.Sleep(ample)
		testkit.Check(g.drainOp(g.servers[0]))
	})
}

func TestASoundFleetIsDrainedAfterTheLastReleaseWithNoRollCall(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.writeOffAsTheLastRelease()
		g.put(growing, 0, 1)
		g.put("dropped", 0)
		g.elect(0)
		time.Sleep(ample)
		g.drop("dropped")
		g.servers[0].restartWith(g.servers[0].copyDisk())
		time.Sleep(3 * time.Second)
		testkit.Check(g.drainOp(g.servers[0]))
	})
}

func TestACopyThatTheLastReleaseWroteOffIsKeptWhileAStreamIsBehindTheUpgrade(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		volume := g.writeOffAsTheLastRelease()
		g.elect(0)
		time.Sleep(ample)
		g.servers[1].trail(time.Hour)
		g.put(growing, 1)
		g.servers[0].restartWith(volume)
		time.Sleep(30 * time.Minute)
		g.servers[0].wantHolds("part")

		g.elect(0) // That moves no goal.
		time.Sleep(35 * time.Minute)
		g.servers[0].wantHolds("")
	})
}

func TestAServerWhoseWrittenOffCopyReturnsJustBeforeTheUpgradeIsNotDrained(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		keeper, volume := g.servers[0], g.writeOffAsTheLastRelease()
		g.put("day", 1)
		g.servers[1].kill()
		keeper.restartWith(volume)
		time.Sleep(3 * time.Second)
		g.elect(0)
		time.Sleep(ample)
		testkit.Check(g.operate(`{"op":"roll_call"}`))
		keeper.wantHolds("part")
		g.wantDrainRefused(keeper, "has not accounted")
	})
}

func TestATakeoverEndsOnceEveryLinkedServerIsVerified(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.put("s", 0, 1)
		former := g.leader.Load()
		g.elect(1)
		time.Sleep(tick / 2)
		if former.TakingOver() || !g.leader.Load().TakingOver() {
			t.Error("the new leader is not the one that is taking over")
		}
		time.Sleep(time.Second)
		if g.leader.Load().TakingOver() {
			t.Error("it is still taking over")
		}
	})
}
