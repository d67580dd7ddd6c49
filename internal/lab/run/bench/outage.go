package bench

import (
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// outageDrills lose a zone while the heat moves, under a balancer and on stubs that take time.
// The warm-up must be long enough for the balancer to have made its first copies.
func outageDrills(routers, servers int) []Drill {
	lose := func(name string, kind trace.FaultKind) Drill {
		return Drill{
			Name: name, Faults: together(kind, 30_000, firstZone(routers, servers)), Calm: 15 * time.Second, Settle: 15 * time.Second,
			Zoned: true, LosesZone: true, Settings: map[string]string{"replicas": "3"},
			Needs: balanced("reference"), Shapes: heated(gen.Heat{Kind: gen.Drift, Period: 20 * time.Second}),
			Targets: []Target{zoneWasMeasured, otherZonesComplete, zoneSlowsQueriesAtMost(2.5), wholeLossSlowsAtMost(1.5), returnSlowsAtMost(2.5)},
		}
	}
	return []Drill{lose("outage-killed", trace.Kill), lose("outage-silent", trace.Pause)}
}

func zoneWasMeasured(o Outcome) error {
	if o.Zone == nil {
		return errZoneUnmeasured
	}
	return nil
}

func wholeLossSlowsAtMost(factor float64) Target {
	return func(o Outcome) error {
		if z := o.Zone; z != nil && z.LossP99MS > factor*z.CalmP99MS {
			return fmt.Errorf("the p99 of the whole loss was %.2f times the calm one, where %v would do", z.LossP99MS/z.CalmP99MS, factor)
		}
		return nil
	}
}

func returnSlowsAtMost(factor float64) Target {
	return func(o Outcome) error {
		if z := o.Zone; z != nil && (z.AfterIncomplete > 0 || z.AfterWorstP99MS > factor*z.CalmP99MS) {
			return fmt.Errorf("after the loss %d queries got no complete answer, and the worst second's p99 was %.1f times the calm one, where %v would do",
				z.AfterIncomplete, z.AfterWorstP99MS/z.CalmP99MS, factor)
		}
		return nil
	}
}
