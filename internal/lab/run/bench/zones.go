package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// firstZone is its routers and servers, with the member that leads.
func firstZone(routers, servers int) []trace.Target {
	zone := []trace.Target{"store:leader"}
	for i := 0; i < routers; i += gen.Zones {
		zone = append(zone, trace.NodeTarget(trace.Router, i))
	}
	for i := 0; i < servers; i += gen.Zones {
		zone = append(zone, trace.NodeTarget(trace.Server, i))
	}
	return zone
}

// zoneDrills need a fleet that lies across zones. They lose a zone, or hang loads under tables that cannot take just any server.
func zoneDrills(routers, servers int) []Drill {
	zone := firstZone(routers, servers)
	lose := func(kind trace.FaultKind) Drill {
		return Drill{
			Faults: together(kind, 12_000, zone), Calm: 5 * time.Second, Settle: 8 * time.Second, LosesZone: true,
			Targets: []Target{zoneDelaysChangesAtMost(3 * time.Second), zoneSlowsQueriesAtMost(2), otherZonesComplete},
		}
	}
	// Settings outlast a round, so each drill clears the others'.
	under := func(name string, d Drill, own map[string]string) Drill {
		d.Name, d.Zoned = name, true
		d.Settings = map[string]string{"replicas": "3", "prefer_zone": "", "require_zone": "", "policy": ""}
		maps.Copy(d.Settings, own)
		return d
	}
	local := map[string]string{"prefer_zone": "local"}
	barring := loadsHang(servers) // for settings that bar replicas
	barring.Balanced = true
	return []Drill{
		under("zone-killed", lose(trace.Kill), nil),
		under("zone-silent", lose(trace.Pause), nil),
		under("zone-killed-local", lose(trace.Kill), local),
		under("zone-silent-local", lose(trace.Pause), local),
		under("loads-hang-zone", barring, map[string]string{"require_zone": "local"}),
		under("loads-hang-strict", barring, map[string]string{"policy": "strict_groups"}),
		// This is last, since it leaves segments that would not outlive a zone.
		under("loads-hang-single", loadsHang(servers), map[string]string{"replicas": "1"}),
	}
}

// balanceFor commits settings, and has the balancer move the replicas that they bar. It first switches
// on those that an earlier round ended with off, since the balancer counts them and leaves them so.
func (b *Bench) balanceFor(ctx context.Context, settings []client.Op) error {
	placement, err := b.Store().Placement(ctx, nil)
	if err != nil {
		return err
	}
	defer placement.Close()
	ops := slices.Clone(settings)
	for s, err := range placement.All() {
		if err != nil {
			return err
		}
		for _, server := range s.Offline {
			ops = append(ops, client.Op{Op: client.OpReplica, Segment: client.Segment{Table: s.Table, Name: s.Name}, Server: server, State: client.Online})
		}
	}
	if _, err := b.Store().Apply(ctx, client.Change{Ops: ops, Force: true}); err != nil {
		return fmt.Errorf("set the tables up: %w", err)
	}
	return b.Balance(ctx)
}

// loadsHang has several servers take turns, since the store may never pick some one of them.
func loadsHang(servers int) Drill {
	hangs := together(trace.HangLoads, 3000, every(trace.Server, min(servers, 6)))
	for i := range hangs {
		hangs[i].At = trace.Millis(i) * 2 * hangs[i].For
	}
	return Drill{Name: "loads-hang", Faults: hangs, Settle: 4 * time.Second, Shapes: onlyPicks, Targets: []Target{changesWithin(time.Second), noneRefused}}
}

func onlyPicks(t *gen.Traffic) { t.Picks, t.Kinds = true, []client.OpKind{client.OpAdd, client.OpDrop} }

// Zone deals the routers, the servers and each segment's replicas out among the zones.
func (o *Options) Zone() {
	o.Fleet.Zoned = true
	o.Cluster.Nodes = map[string]cluster.NodeOptions{}
	for role, count := range map[trace.Role]int{trace.Router: o.Cluster.Routers, trace.Server: o.Fleet.Servers} {
		for i, target := range every(role, count) {
			o.Cluster.Nodes[string(target)] = cluster.NodeOptions{Flags: []string{fmt.Sprint("--zone=zone-", i%gen.Zones)}}
		}
	}
}

var errZoneUnmeasured = errors.New("the cost of the zone's loss was not measured")

func zoneDelaysChangesAtMost(limit time.Duration) Target {
	return func(o Outcome) error {
		if o.Zone == nil {
			return errZoneUnmeasured
		}
		o.ChangeMaxMS = o.Zone.ChangeMaxMS
		return changesWithin(limit)(o)
	}
}

func zoneSlowsQueriesAtMost(factor float64) Target {
	return func(o Outcome) error {
		if z := o.Zone; z != nil && z.WorstP99MS > factor*z.CalmP99MS {
			return fmt.Errorf("the worst second's p99 was %.1f times the calm one, where %v would do", z.WorstP99MS/z.CalmP99MS, factor)
		}
		return nil
	}
}

func otherZonesComplete(o Outcome) error {
	if o.Zone != nil && o.Zone.Incomplete > 0 {
		return fmt.Errorf("%d queries in the other zones got no complete answer", o.Zone.Incomplete)
	}
	return nil
}
