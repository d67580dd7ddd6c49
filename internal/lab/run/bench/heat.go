package bench

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// heatDrills move the popular data, under a balancer and on stubs that take time.
func heatDrills() (drills []Drill) {
	for _, kind := range gen.HeatKinds {
		heat := kind.Usual()
		drills = append(drills, Drill{
			// A step comes only after one period.
			Name: "heat-" + string(kind), Settle: heat.Period + 20*time.Second,
			Settings: map[string]string{"replicas": "3"}, Needs: balanced("reference"), Shapes: heated(heat),
			Targets: []Target{incompleteUnder(0.0001), p99Within(15 * time.Millisecond)},
		})
	}
	return drills
}

// stallsDrill pauses servers in turn while the heat moves. Its crowds take a stub as long for any number
// of segments, and an engine no time, which tempts routers to cut them in vain.
func stallsDrill(servers int) Drill {
	var stalls []trace.Fault
	for i := range 4 {
		// Engines come first among the servers.
		target := trace.NodeTarget(trace.Engine, 0)
		if i%2 == 1 {
			target = trace.NodeTarget(trace.Server, max(servers-i, 0))
		}
		stalls = append(stalls, trace.Fault{At: trace.Millis(6000 * i), Kind: trace.Pause, Target: target, For: 3000})
	}
	return Drill{
		Name: "stalls", Faults: stalls, Settle: 15 * time.Second, Crowd: combinedCrowd, Settings: map[string]string{"replicas": "3"},
		Needs: func(c *cluster.Options) {
			balanced("reference,request=7ms,segment=5us")(c)
			c.Engines = max(c.Engines, servers/3, 1)
		},
		Shapes: heated(gen.Heat{Kind: gen.Drift, Period: 20 * time.Second}), Targets: []Target{allComplete},
	}
}

// balanced adds a balancer. Stubs get a model of work, unless the run's own flags give another.
func balanced(work string) func(*cluster.Options) {
	return func(c *cluster.Options) {
		c.Balancer = true
		c.ServerFlags = append([]string{"--work=" + work, "--load-delay=40ms"}, c.ServerFlags...)
	}
}

func heated(heat gen.Heat) func(*gen.Traffic) {
	return func(t *gen.Traffic) {
		t.Heat = heat
		// A writer that takes servers down and replicas offline can make it right to refuse a query.
		t.Kinds = []client.OpKind{client.OpAdd, client.OpPut, client.OpMove, client.OpDrop, client.OpReplace}
	}
}

func incompleteUnder(share float64) Target {
	return func(o Outcome) error {
		if o.Queries == 0 {
			return errors.New("no query was sent")
		}
		if missed := o.Queries - o.Complete; float64(missed) >= share*float64(o.Queries) {
			return fmt.Errorf("%d of %d queries got no complete answer, where under %v%% may", missed, o.Queries, 100*share)
		}
		return nil
	}
}

func p99Within(limit time.Duration) Target {
	return func(o Outcome) error {
		if o.P99MS > float64(limit.Milliseconds()) {
			return fmt.Errorf("the p99 was %.1f ms, where %v would do", o.P99MS, limit)
		}
		return nil
	}
}
