package balance

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/heat"
)

func TestThePredictionFollowsWhatServersReport(t *testing.T) {
	w, limits := grouped(t, "", plain(8)...), Defaults.Limits
	limits.Extra = 1e-9 // No copy fits.
	p := NewPlanner(limits)
	// The model would share this evenly between the partition's two servers.
	w.heat = func() (second heat.Second) {
		for server, samples := range map[string]int{"s0": 30, "s4": 10} {
			report := heat.Report{Server: server, Workers: 4, Each: 100 * time.Millisecond}
			for _, s := range w.newest(samples) {
				report.Samples = append(report.Samples, heat.Sample{Table: "t", Place: placeOf(&s)})
			}
			second.Reports = append(second.Reports, report)
		}
		return second
	}
	var last float64
	for range 40 {
		last = p.fleet.workOf(0)
		w.round(500, p)
	}
	if busy, idle := p.fleet.workOf(0), p.fleet.workOf(4); busy < 2.4 || busy > 3 || idle < 1 || idle > 1.6 || max(busy-last, last-busy) > 0.01 {
		t.Errorf("servers that use 3 and 1 workers are taken to use %.2f, after %.2f, and %.2f", busy, last, idle)
	}
}

func (f *fleet) workOf(id int) float64 {
	if id >= len(f.servers) {
		return 0
	}
	return f.servers[id].work
}
