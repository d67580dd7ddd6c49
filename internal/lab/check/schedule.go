package check

import (
	"slices"

	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// schedule is what follows from the faults. Whatever excuses a miss uses a
// fault's outer bounds, and whatever demands something uses its inner ones, so
// that doubt about timing never makes a violation.
type schedule struct {
	recovery micros
	nodes    map[string]node
	// outages is when the store may have had no quorum, and blackouts when it
	// surely had none.
	outages, blackouts spans
	// elections is when the members may have had no leader.
	elections spans
}

type node struct {
	faulted  spans    // It may not have been able to reach the store.
	troubled spans    // The same, with the time to recover.
	silent   spans    // The part of troubled in which a router may fail queries.
	severed  spans    // It surely could not have talked to the store.
	restarts []micros // Each process after the first began later than this.
}

func newSchedule(faults []recording.Fault, members []string, writes []recording.Write, recovery micros) *schedule {
	s := &schedule{recovery: recovery, nodes: map[string]node{}}
	byNode := map[string][]recording.Fault{}
	for _, f := range faults {
		for _, name := range f.Nodes {
			byNode[name] = append(byNode[name], f)
		}
	}
	s.findOutages(byNode, members, writes)
	for name, faults := range byNode {
		// A slow link excuses staleness, but the router is connected all the while.
		n := node{faulted: pick(parting(faults), outer), severed: pick(parting(faults), inner)}
		for _, f := range faults {
			trouble := []span{{f.Began, s.recovered(f.Ended)}}
			n.troubled = union(n.troubled, trouble)
			if f.Kind.Silences() || f.Kind.Sickens() {
				n.silent = union(n.silent, trouble)
			}
			if f.Kind.Restarts() && f.InForce <= f.Undoing {
				n.restarts = append(n.restarts, f.Undoing)
			}
		}
		// A router that is cut off just after it restarts cannot catch up either.
		for i, quiet := range n.silent {
			restarted := func(f recording.Fault) bool { return f.Kind.Restarts() && quiet.from <= f.Ended && f.Ended <= quiet.to }
			if whole, _ := n.troubled.next(quiet.to); slices.ContainsFunc(faults, restarted) {
				n.silent[i].to = whole.to
			}
		}
		n.silent = union(n.silent)
		slices.Sort(n.restarts)
		s.nodes[name] = n
	}
	return s
}

// parting leaves out the faults under which a node stays connected.
func parting(faults []recording.Fault) []recording.Fault {
	return slices.DeleteFunc(slices.Clone(faults), func(f recording.Fault) bool { return f.Kind.OnlySlows() })
}

func outer(f recording.Fault) span { return span{f.Began, f.Ended} }

func inner(f recording.Fault) span {
	if f.Kind == recording.Disturb || f.Kind == trace.Swap {
		return span{0, -1}
	}
	return span{f.InForce, f.Undoing}
}

func pick(faults []recording.Fault, bounds func(recording.Fault) span) spans {
	all := make([]span, len(faults))
	for i, f := range faults {
		all[i] = bounds(f)
	}
	return union(all)
}

// findOutages counts a member as out until it has had time to recover. An
// outage begins with the fault that puts too many out. It ends when the store
// acknowledges a change that was sent after enough members were back, and at
// the latest once they have had time to recover. If one of them restarted, that
// takes all of them: a restarted member does not vote on trust.
func (s *schedule) findOutages(byNode map[string][]recording.Fault, members []string, writes []recording.Write) {
	var faulted, out, severed []spans
	var faults []recording.Fault
	for _, name := range members {
		own := parting(byNode[name]) // Slow members make no outage.
		faults = append(faults, own...)
		faulted, severed = append(faulted, pick(own, outer)), append(severed, pick(own, inner))
		out = append(out, pick(own, func(f recording.Fault) span { return span{f.Began, f.Ended + s.recovery} }))
	}
	tooMany := (len(members) + 1) / 2
	s.blackouts = atLeast(tooMany, severed)
	fewFaulted, fewOut, anyOut := atLeast(tooMany, faulted), atLeast(tooMany, out), atLeast(1, out)
	s.elections = anyOut
	for _, f := range faults {
		if !fewOut.meets(f.Began, f.Began) {
			continue
		}
		outage, _ := fewOut.next(f.Began)
		if slices.ContainsFunc(faults, func(g recording.Fault) bool {
			return g.Kind.Restarts() && g.Began <= outage.to && g.Ended+s.recovery >= outage.from
		}) {
			outage, _ = anyOut.next(f.Began)
		}
		back := f.InForce
		if hard, ok := fewFaulted.next(f.Began); ok && hard.from <= f.Began {
			back = hard.to
		}
		for _, w := range writes {
			if w.Version != 0 && w.Sent > back {
				outage.to = min(outage.to, w.Done)
			}
		}
		s.outages = union(s.outages, []span{{f.Began, outage.to}})
	}
}

// recovered returns when a node that is back at t has had its time to recover
// with a working store.
func (s *schedule) recovered(t micros) micros {
	for s.outages.meets(t, t+s.recovery) {
		outage, _ := s.outages.next(t)
		t = outage.to + 1
	}
	return t + s.recovery
}
