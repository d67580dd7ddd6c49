package bench

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// Drill is a scripted event whose cost is worth measuring on its own.
type Drill struct {
	Name   string
	Faults []trace.Fault
	// Calm is how much longer than a second traffic runs before the first fault, and Settle how long it goes on after the last.
	Calm, Settle time.Duration
	// Zoned says that it needs [Options.Zone], and LosesZone that its faults are those of one zone.
	Zoned, LosesZone bool
	// Crowd is the least [Payload.Crowd] that it needs.
	Crowd int
	// Settings are given to every table.
	Settings map[string]string
	// Balanced has the balancer fit the placement to those settings first. Earlier rounds' moves ignored them.
	Balanced bool
	// Numbered gives each query a payload of its own, by which an engine tells it from another for the same rows.
	Numbered bool
	// Needs, if set, adds to the cluster what the faults need.
	Needs func(*cluster.Options)
	// Shapes, if set, alters the traffic.
	Shapes func(*gen.Traffic)
	// Targets are what the run must meet, besides the promises.
	Targets []Target
	// Greedy is as in check.Options.
	Greedy string

	tenant *tenant // if any
}

// Round is one run on a cluster.
type Round struct {
	gen.Traffic
	Drill
}

func every(role trace.Role, n int) (targets []trace.Target) {
	for i := range n {
		targets = append(targets, trace.NodeTarget(role, i))
	}
	return targets
}

func together(kind trace.FaultKind, length trace.Millis, targets []trace.Target) (faults []trace.Fault) {
	for _, target := range targets {
		faults = append(faults, trace.Fault{Kind: kind, Target: target, For: length})
	}
	return faults
}

func allDrills(stores, routers, servers int) []Drill {
	// inTurn spaces faults so that each finds the cluster whole again.
	inTurn := func(length trace.Millis, kinds []trace.FaultKind, targets ...trace.Target) (faults []trace.Fault) {
		for i := range max(len(kinds), len(targets)) {
			faults = append(faults, trace.Fault{At: trace.Millis(i) * (length + 4000), Kind: kinds[i%len(kinds)], Target: targets[i%len(targets)], For: length})
		}
		return faults
	}
	losses := []trace.FaultKind{trace.Kill, trace.Pause, trace.Cut}
	return []Drill{
		{Name: "calm", Settle: 10 * time.Second},
		{Name: "leader", Faults: inTurn(4000, losses, "store:leader"), Settle: 4 * time.Second},
		{Name: "members", Faults: inTurn(4000, []trace.FaultKind{trace.Cut, trace.Pause, trace.Kill}, every(trace.Store, stores)...), Settle: 4 * time.Second},
		{Name: "store-down", Faults: together(trace.Kill, 30_000, []trace.Target{"store:all"}), Settle: 12 * time.Second},
		{Name: "router-restart", Faults: together(trace.Kill, 1000, every(trace.Router, 1)), Settle: 5 * time.Second},
		{Name: "cold-routers", Faults: together(trace.Wipe, 1000, every(trace.Router, routers)), Settle: 16 * time.Second},
		{Name: "server-dies", Faults: together(trace.Kill, 8000, every(trace.Server, 1)), Settle: 4 * time.Second},
		{Name: "server-pauses", Faults: together(trace.Pause, 8000, every(trace.Server, 1)), Settle: 4 * time.Second},
		{Name: "third-of-servers", Faults: together(trace.Kill, 8000, every(trace.Server, servers/3)), Settle: 10 * time.Second},
	}
}

// DrillNames lists the drills.
func DrillNames() (names []string) {
	for _, d := range slices.Concat(allDrills(1, 1, 1), sickDrills(1), sickServerDrills(1), zoneDrills(1, 1), sickRouterDrills(1, 1), heatDrills(), outageDrills(1, 1), []Drill{stallsDrill(1)}, tenantDrills()) {
		names = append(names, d.Name)
	}
	return names
}

// Drills returns the named drills for a cluster of this size. The name "all" is every one
// in which nodes are lost, "sick" every one in which they are slow, "sick-servers" those of links and engines,
// "sick-routers" those of routers, "heat" one for each kind of heat, "zones" those on a fleet that lies across zones,
// and "outages" those that lose a zone while the heat moves.
func Drills(names []string, stores, routers, servers int) (drills []Drill, err error) {
	groups := map[string][]Drill{
		"all": allDrills(stores, routers, servers), "sick": sickDrills(servers), "sick-servers": sickServerDrills(servers),
		"zones": zoneDrills(routers, servers), "sick-routers": sickRouterDrills(routers, servers),
		"heat": heatDrills(), "outages": outageDrills(routers, servers),
	}
	all := slices.Concat(groups["all"], groups["sick"], groups["sick-servers"], groups["zones"], groups["sick-routers"], groups["heat"], groups["outages"], []Drill{stallsDrill(servers)}, tenantDrills())
	for _, name := range names {
		if i := slices.Index(DrillNames(), name); i >= 0 {
			drills = append(drills, all[i])
		} else if group := groups[name]; group != nil {
			drills = append(drills, group...)
		} else {
			return nil, fmt.Errorf("drill %q is not all, sick or one of %v", name, DrillNames())
		}
	}
	return drills, nil
}

// Rounds pairs each traffic with each drill, if there are any, and adds the warm-up.
func Rounds(traffics []gen.Traffic, drills []Drill, warmup time.Duration) (rounds []Round) {
	for _, traffic := range traffics {
		if len(drills) == 0 {
			traffic.Duration += warmup
			rounds = append(rounds, Round{Traffic: traffic})
		}
		for _, d := range drills {
			var end trace.Millis
			d.Faults = slices.Clone(d.Faults)
			for i := range d.Faults {
				d.Faults[i].At += trace.ToMillis(warmup + time.Second + d.Calm)
				end = max(end, d.Faults[i].At+d.Faults[i].For)
			}
			traffic.Seed++
			traffic.Duration = max(warmup, end.Duration()) + d.Settle
			round := Round{traffic, d}
			round.TableSettings = d.Settings
			if d.Shapes != nil {
				d.Shapes(&round.Traffic)
			}
			rounds = append(rounds, round)
		}
	}
	return rounds
}
