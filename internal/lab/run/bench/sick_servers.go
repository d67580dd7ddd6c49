package bench

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/run"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// sickServerDrills each spoil the way from routers to an engine, and say what that may cost queries.
func sickServerDrills(servers int) []Drill {
	const settle, times = 4 * time.Second, 5
	var boots, crashes []trace.Fault
	for i := range times {
		at := trace.Millis(2000 * i)
		crashes = append(crashes, trace.Fault{At: at, Kind: trace.Crash, Target: "engine:0", For: 1500})
		for server := range servers {
			boots = append(boots, trace.Fault{At: at, Kind: trace.Forget, Target: trace.NodeTarget(trace.Server, server)})
		}
	}
	fronts := func(c *cluster.Options) { c.ServerFronts = true }
	engine := func(c *cluster.Options) { c.Engines = max(c.Engines, 1) }
	return []Drill{
		{
			Name: "server-link", Faults: []trace.Fault{{Kind: trace.Lag, Target: "server:0", For: 12_000}},
			Settle: 2 * settle, Needs: fronts, Targets: []Target{lagAvoided, allComplete},
		},
		{Name: "servers-power", Faults: boots, Settle: settle, Needs: fronts, Targets: []Target{allComplete}},
		{Name: "fatal-query", Faults: crashes, Settle: settle, Needs: engine, Targets: []Target{workersLost(times), allComplete}},
		{
			Name: "engine-fails", Faults: []trace.Fault{{Kind: trace.Fail, Target: "engine:0", For: 12_000}},
			Settle: settle, Needs: engine, Targets: []Target{allComplete},
		},
	}
}

func ailsEngine(f trace.Fault) bool { return f.Kind == trace.Crash || f.Kind == trace.Fail }

// generatedForSickEngine is [Generated] with what those drills' targets take for granted.
func generatedForSickEngine(opts run.Options, fleet *gen.Fleet, traffic gen.Traffic) run.Options {
	// With one replica offline and another's server down for maintenance, the sick engine could have the last.
	if len(traffic.Kinds) == 0 {
		traffic.Kinds = []client.OpKind{client.OpAdd, client.OpPut, client.OpMove, client.OpDrop, client.OpReplace, client.OpReplica}
	}
	opts = Generated(opts, fleet, traffic)
	// An engine can tell two queries for the same rows from one that was sent twice only by their timeouts.
	queries := opts.Trace.Queries
	opts.Trace.Queries = func(yield func(trace.Query, error) bool) {
		var serial int64
		for q, err := range queries {
			serial++
			q.TimeoutMS = 3000 + serial*199%2000
			if !yield(q, err) {
				return
			}
		}
	}
	return opts
}

func allComplete(o Outcome) error {
	if o.Partial > 0 {
		return errors.Join(fmt.Errorf("%d answers were partial", o.Partial), noneRefused(o))
	}
	return noneRefused(o)
}

func lagAvoided(o Outcome) error {
	switch {
	case o.Lag == nil:
		return fmt.Errorf("the cost of the %s was not measured", trace.Lag)
	case o.Lag.SlowDuring >= 0.01:
		return fmt.Errorf("%.2f%% of queries were slow, where under 1%% may be", 100*o.Lag.SlowDuring)
	case o.Lag.ShareAfter <= o.Lag.ShareBefore/2:
		return fmt.Errorf("the mended server has %.1f%% of the requests, and had %.1f%%", 100*o.Lag.ShareAfter, 100*o.Lag.ShareBefore)
	}
	return nil
}

func workersLost(fatalQueries int64) Target {
	return func(o Outcome) error {
		if o.WorkersLost != fatalQueries {
			return fmt.Errorf("%d fatal queries killed %d workers", fatalQueries, o.WorkersLost)
		}
		return nil
	}
}

func (b *Bench) workersLost() (lost int64) {
	for _, engine := range b.Nodes(cluster.Engine) {
		lost += engine.WorkersLost()
	}
	return lost
}
