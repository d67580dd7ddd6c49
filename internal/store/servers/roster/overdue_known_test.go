package roster

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// waitsOutPicks reports whether one segment's picks, which take so long to load, hold a change for the whole default timeout.
func (g *rig) waitsOutPicks(delays ...time.Duration) bool {
	seg := &placement.Segment{ID: g.nextID.Add(1), Name: "a", Rows: 1}
	var loads []Load
	for i, delay := range delays {
		g.servers[i].delay.Store(int64(delay))
		loads = append(loads, Load{Server: g.servers[i].id, Table: table, Segment: seg, Picked: true})
	}
	ticket := g.leader.Load().Load(loads, false)
	defer ticket.Release()
	ctx, cancel := context.WithTimeout(g.t.Context(), 8*time.Second)
	defer cancel()
	err := ticket.Wait(ctx)
	for i, delay := range delays {
		if confirmed := ticket.Confirmed(g.servers[i].id, seg.ID); confirmed != (delay == 0) {
			g.t.Fatalf("server %d takes %v, and confirmed is %v", i, delay, confirmed)
		}
	}
	return err != nil
}

func TestTwoHungPicksOfThreeArePassedOver(t *testing.T) {
	run(t, 5, func(t *testing.T, g *rig) {
		testkit.KnownBug(t, "two hung picks of three pass for a slow load", g.waitsOutPicks(time.Hour, time.Hour, 0))
	})
}

func TestAHungPickWithNothingToCompareIsPassedOver(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		testkit.KnownBug(t, "a table's first lone pick of a term is waited out", g.waitsOutPicks(time.Hour))
	})
}
