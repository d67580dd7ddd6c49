package roster

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

// wantPassedOver orders one segment on the first servers, which take so long to load it.
func (g *rig) wantPassedOver(want string, within time.Duration, picked bool, delays ...time.Duration) {
	g.t.Helper()
	seg := &placement.Segment{ID: g.nextID.Add(1), Name: "a", Rows: 1}
	var loads []Load
	for i, delay := range delays {
		g.servers[i].delay.Store(int64(delay))
		loads = append(loads, Load{Server: g.servers[i].id, Table: table, Segment: seg, Picked: picked})
	}
	ticket := g.leader.Load().Load(loads, false)
	defer ticket.Release()
	ctx, cancel := context.WithTimeout(g.t.Context(), within)
	defer cancel()
	if ticket.Wait(ctx) != nil {
		g.t.Errorf("it waits for over %v", within)
	}
	if got := fmt.Sprint(ticket.Overdue()); got != want {
		g.t.Errorf("overdue are %s, want %s", got, want)
	}
}

func TestTwoHungPicksOfThreeArePassedOver(t *testing.T) {
	run(t, 5, func(_ *testing.T, g *rig) {
		g.wantPassedOver("[0 1]", 700*time.Millisecond, true, time.Hour, time.Hour, 0)
	})
}

func TestAHungPickWithNothingToCompareIsPassedOver(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.wantPassedOver("[0]", 700*time.Millisecond, true, time.Hour)
		// The data may be large, and a repeat of the change must then find the same servers at work.
		if g.leader.Load().Fills()[0].Overdue {
			t.Error("the server is shunned on no evidence")
		}
	})
}

func TestOneSlowLoadDoesNotExcuseTheNextHang(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.wantPassedOver("[]", time.Second, true, 0)
		g.wantPassedOver("[]", 4*time.Second, true, 3*time.Second, 3*time.Second)
		g.wantPassedOver("[0]", 700*time.Millisecond, true, time.Hour)
	})
}

func TestAnOnlyReplicaIsWaitedForOnceItsTablesLoadsHaveTurnedSlow(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.wantPassedOver("[]", time.Second, true, 0)
		time.Sleep(yardstickLife)
		g.wantPassedOver("[]", 4*time.Second, true, 3*time.Second, 3*time.Second)
		g.wantPassedOver("[]", 4*time.Second, true, 3*time.Second)
	})
}

func TestANamedServerIsWaitedForOnlyWhileItBeats(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.wantPassedOver("[]", 8*time.Second, false, 7*time.Second, 0)
		g.servers[0].sever()
		g.wantPassedOver("[0]", quietAfter+2*tick, false, 0, 0)
		g.wantContact(0, "heard")
	})
}

func TestAnElectionDoesNotBeginTheWaitForAQuietServerAgain(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.servers[0].sever()
		time.Sleep(1500 * time.Millisecond)
		g.elect(1)
		g.wantPassedOver("[0]", time.Second, false, 0, 0)
	})
}

func TestALoadThatEndsEarlyInARepeatDoesNotPassForAQuickOne(t *testing.T) {
	run(t, 3, func(t *testing.T, g *rig) {
		seg := &placement.Segment{ID: g.nextID.Add(1), Name: "a", Rows: 1}
		var loads []Load
		for i, delay := range []time.Duration{3100 * time.Millisecond, 4 * time.Second, time.Hour} {
			g.servers[i].delay.Store(int64(delay))
			loads = append(loads, Load{Server: g.servers[i].id, Table: table, Segment: seg, Picked: true})
		}
		first := g.leader.Load().Load(loads, false)
		time.Sleep(3 * time.Second)
		first.Release()
		repeat := g.leader.Load().Load(loads, false)
		defer repeat.Release()
		repeat.Resume(3 * time.Second)
		if err := repeat.Wait(t.Context()); err != nil || fmt.Sprint(repeat.Overdue()) != "[2]" {
			t.Errorf("overdue are %v, want only the one that hangs: %v", repeat.Overdue(), err)
		}
	})
}
