package gen

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// Havoc describes a random schedule of faults.
type Havoc struct {
	Seed                     uint64
	Count                    int
	Duration                 time.Duration // Every fault is over by then.
	Stores, Routers, Servers int           // The nodes there are to hit.
	Engines, Balancers       int
	Kinds                    []trace.FaultKind // By default, [trace.NodeFaults].
}

// storeRest is how long a member's disk is left alone after another's was
// lost: the fault model allows one bad disk at a time.
const storeRest trace.Millis = 5000

// upkeepEvery spaces out restores, and swaps. Nothing else happens to the members
// during one, so taking their turn with the other kinds they would fill the run.
const upkeepEvery = 45 * time.Second

// Faults returns h.Count overlapping faults in order of time, or as many as
// fit. No node has two at once. One in eight outlasts the 10 s after which a
// router must say that it is stale, as does every slow link, so that it meets a large change.
func Faults(h Havoc) []trace.Fault {
	kinds := h.Kinds
	if len(kinds) == 0 {
		kinds = trace.NodeFaults
	}
	r := source(h.Seed, 'f')
	room := trace.ToMillis(h.Duration) - 2000
	var faults []trace.Fault
	count := map[trace.FaultKind]int{}
	for try := 0; len(faults) < h.Count && room > 0 && try < 1000*h.Count; try++ {
		// Kinds take turns, so that even a short schedule has each of them.
		f := trace.Fault{Kind: kinds[(len(faults)+try/100)%len(kinds)], Target: h.target(r), For: trace.Millis(200 + r.IntN(3800))}
		if r.IntN(8) == 0 && !f.Kind.IsUpkeep() || f.Kind == trace.Slow {
			f.For = trace.Millis(11_000 + r.IntN(3000))
		}
		f.For = min(f.For, room)
		f.At = 1000 + trace.Millis(r.IntN(int(room-f.For)+1))
		switch _, index := f.Target.Split(); {
		case f.Target == "" || !f.Kind.Suits(f.Target) || f.Target == "store:all" && f.Kind.LosesDisk():
		case f.Kind.IsUpkeep() && count[f.Kind] >= max(1, int(h.Duration/upkeepEvery)):
		case f.Kind == trace.Stall && index < h.Engines:
		case f.Kind == trace.Swap && h.Stores < 3, f.Kind == trace.Restore && h.Routers == 0:
		case slices.ContainsFunc(faults, func(other trace.Fault) bool { return conflict(f, other) }):
		default:
			faults = append(faults, f)
			count[f.Kind]++
		}
	}
	slices.SortStableFunc(faults, func(a, b trace.Fault) int { return int(a.At - b.At) })
	return faults
}

func (h Havoc) target(r *rand.Rand) trace.Target {
	pick := func(role trace.Role, n int) trace.Target {
		if n == 0 {
			return ""
		}
		return trace.NodeTarget(role, r.IntN(n))
	}
	switch n := r.IntN(20 + 5*min(1, h.Engines+h.Balancers)); {
	case n >= 22:
		return pick(trace.Engine, h.Engines)
	case n >= 20:
		return pick(trace.Balancer, h.Balancers)
	case n < 7:
		return pick(trace.Router, h.Routers)
	case n < 14:
		return pick(trace.Server, h.Servers)
	case n < 17 || h.Stores == 0:
		return pick(trace.Store, h.Stores)
	case n < 19:
		return "store:leader"
	}
	return "store:all"
}

func conflict(a, b trace.Fault) bool {
	within := func(gap trace.Millis) bool { return a.At < b.At+b.For+gap && b.At < a.At+a.For+gap }
	roleA, indexA := a.Target.Split()
	roleB, indexB := b.Target.Split()
	switch {
	case roleA != roleB:
		return false
	case a.Kind.IsUpkeep() || b.Kind.IsUpkeep(), roleA == trace.Store && a.Kind.LosesDisk() && b.Kind.LosesDisk():
		return within(storeRest)
	}
	return (indexA == indexB || indexA < 0 || indexB < 0) && within(500)
}
