package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// sickRouterDrills say which routers may fail /readyz, and measure what a slow one costs writers.
func sickRouterDrills(routers, servers int) []Drill {
	const length, settle = 12_000, 6 * time.Second
	ail := func(kind trace.FaultKind, n int) []trace.Fault { return together(kind, length, every(trace.Router, n)) }
	links := func(c *cluster.Options) { c.Links = true }
	lateLinks := func(c *cluster.Options) { c.Links, c.Fronts = true, true }
	// With no store, the servers stay listed as up.
	outage := slices.Concat(together(trace.Kill, length, []trace.Target{"store:all"}), together(trace.Pause, length, every(trace.Server, servers-1)))
	return []Drill{
		{Name: "router-loses-servers", Faults: ail(trace.Strand, 1), Settle: settle, Targets: []Target{firstOutWithin(2 * time.Second), routersOutAtMost(1)}},
		{Name: "routers-lose-servers", Faults: ail(trace.Strand, routers), Settle: settle, Targets: []Target{routersOutAtMost(0)}},
		{Name: "only-routers-left", Faults: outage, Settle: 2 * settle, Targets: []Target{routersOutAtMost(0)}},
		{Name: "router-cpu", Faults: ail(trace.Starve, 1), Settle: settle, Targets: []Target{routersOutAtMost(1)}},
		{Name: "router-narrow", Faults: ail(trace.Narrow, 1), Settle: settle, Needs: links, Targets: []Target{routersOutAtMost(1)}},
		{Name: "router-far", Faults: ail(trace.Far, 1), Settle: settle, Needs: lateLinks, Targets: []Target{routersOutAtMost(1)}},
		{Name: "routers-far", Faults: ail(trace.Far, routers), Settle: settle, Needs: lateLinks, Targets: []Target{someRouterStaysIn(routers)}},
	}
}

// Absence is a time for which a router failed /readyz, counted from the start of the first fault.
type Absence struct {
	Router string `json:"router"`
	FromMS int64  `json:"from_ms"`
	ToMS   int64  `json:"to_ms"` // Zero if it never returned.
}

// watchRouters records absences until stop is called, which takes the time that they count from.
func (b *Bench) watchRouters(ctx context.Context) (stop func(zero *time.Time) []Absence) {
	var mu sync.Mutex
	var absences []Absence
	var stops []func()
	for _, router := range b.Nodes(cluster.Router) {
		latest := 0
		stops = append(stops, cluster.WatchReadiness(ctx, b.Network(), router.URL, func(ready bool) {
			mu.Lock()
			defer mu.Unlock()
			if ready {
				absences[latest].ToMS = time.Now().UnixMilli()
			} else {
				latest = len(absences)
				absences = append(absences, Absence{Router: router.Name, FromMS: time.Now().UnixMilli()})
			}
		}))
	}
	return func(zero *time.Time) []Absence {
		for _, stop := range stops {
			stop()
		}
		if zero == nil {
			return nil
		}
		for i := range absences {
			absences[i].FromMS -= zero.UnixMilli()
			if absences[i].ToMS != 0 {
				absences[i].ToMS -= zero.UnixMilli()
			}
		}
		return absences
	}
}

func firstOutWithin(limit time.Duration) Target {
	return func(o Outcome) error {
		if len(o.Absences) != 1 || o.Absences[0].FromMS > limit.Milliseconds() {
			return fmt.Errorf("the router did not fail /readyz within %v, and once", limit)
		}
		return nil
	}
}

func routersOutAtMost(limit int) Target {
	return func(o Outcome) error {
		out := map[string]bool{}
		for _, a := range o.Absences {
			if out[a.Router] = true; a.ToMS == 0 {
				return fmt.Errorf("%s never passed /readyz again", a.Router)
			}
		}
		if len(out) > limit {
			return fmt.Errorf("%d routers failed /readyz, where %d may", len(out), limit)
		}
		return nil
	}
}

func someRouterStaysIn(routers int) Target {
	return func(o Outcome) error {
		for _, latest := range o.Absences {
			out := 0
			for _, a := range o.Absences {
				if a.FromMS <= latest.FromMS && (a.ToMS == 0 || a.ToMS > latest.FromMS) {
					out++
				}
			}
			if out == routers {
				return errors.New("every router failed /readyz at once")
			}
		}
		return nil
	}
}
