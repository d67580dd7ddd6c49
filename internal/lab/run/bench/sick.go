package bench

import (
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// Target says how an outcome falls short, or returns nil.
type Target func(Outcome) error

// sickDrills each make some nodes slow or half connected, and say what that may cost everybody else.
func sickDrills(servers int) []Drill {
	const length = 12_000
	ail := func(kind trace.FaultKind, target trace.Target) []trace.Fault {
		return []trace.Fault{{Kind: kind, Target: target, For: length}}
	}
	ailServers := func(kind trace.FaultKind, n int) []trace.Fault { return together(kind, length, every(trace.Server, n)) }
	const settle = 4 * time.Second
	fronts := func(c *cluster.Options) { c.Fronts = true }
	replaced := []Target{replacedWithin(3 * time.Second), newLeadersAtMost(1), noneRefused}
	return []Drill{
		{Name: "leader-link", Faults: ail(trace.Delay, "store:leader"), Settle: settle, Needs: fronts, Targets: replaced},
		{Name: "leader-disk", Faults: ail(trace.SlowDisk, "store:leader"), Settle: settle, Targets: replaced},
		{Name: "leader-cpu", Faults: ail(trace.Starve, "store:leader"), Settle: settle, Targets: replaced},
		{Name: "all-disks", Faults: ail(trace.SlowDisk, "store:all"), Settle: 3 * settle, Targets: []Target{newLeadersAtMost(0)}},
		{Name: "servers-lose-store", Faults: ailServers(trace.Sever, max(1, servers-1)), Settle: settle, Targets: []Target{noneRefused}},
		{Name: "servers-lose-leader", Faults: ailServers(trace.SeverLeader, max(1, servers-1)), Settle: settle, Targets: []Target{noneRefused}},
		loadsHang(servers),
		{Name: "all-silent", Faults: ailServers(trace.Pause, servers), Settle: 2 * settle, Targets: []Target{allDownWithin(5 * time.Second)}},
	}
}

func replacedWithin(limit time.Duration) Target {
	return func(o Outcome) error {
		if len(o.NewLeaders) == 0 || o.NewLeaders[0].AfterMS > limit.Milliseconds() {
			return fmt.Errorf("the leader was not replaced within %v", limit)
		}
		return nil
	}
}

func newLeadersAtMost(limit int) Target {
	return func(o Outcome) error {
		if len(o.NewLeaders) > limit {
			return fmt.Errorf("the lead moved %d times, where %d would do", len(o.NewLeaders), limit)
		}
		return nil
	}
}

func changesWithin(limit time.Duration) Target {
	return func(o Outcome) error {
		if failed := o.ChangesRejected + o.ChangesUnknown; failed > 0 || o.ChangeMaxMS > float64(limit.Milliseconds()) {
			return fmt.Errorf("%d changes failed, and the longest took %.0f ms, where %v would do", failed, o.ChangeMaxMS, limit)
		}
		return nil
	}
}

func allDownWithin(limit time.Duration) Target {
	return func(o Outcome) error {
		if o.AllDownMS == 0 || o.AllDownMS > limit.Milliseconds() {
			return fmt.Errorf("the servers were not all marked down within %v", limit)
		}
		return nil
	}
}

func noneRefused(o Outcome) error {
	if o.Refused+o.Failed > 0 {
		return fmt.Errorf("%d queries were refused, and %d failed", o.Refused, o.Failed)
	}
	return nil
}
