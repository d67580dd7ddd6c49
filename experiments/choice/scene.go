package main

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/tidemark/tidemark/internal/lab/stub/work"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// scene is what a simulation and a real run have in common.
type scene struct {
	scale            float64
	sizes            gen.Spec
	tableRouters     int
	everywhere       bool
	shapes, models   []string
	seed             uint64
	routers, repeats int
	rates            []float64
	warmup, duration time.Duration
	fault, flooder   string
	flood, tenant    float64
	seconds          bool
	link             time.Duration
	stalls           float64
}

func (s *scene) flags(f *pflag.FlagSet) {
	f.Float64Var(&s.scale, "scale", 1, "size of the fleet")
	f.IntVar(&s.sizes.Servers, "servers", 0, "number of servers (default by scale)")
	f.IntVar(&s.sizes.Tables, "tables", 0, "number of tables (default by scale)")
	f.IntVar(&s.sizes.Segments, "segments", 0, "number of segments (default by scale)")
	f.IntVar(&s.sizes.Largest, "largest", 0, "segments in the largest table (default by scale)")
	f.IntVar(&s.sizes.Width, "width", 0, "most servers in a table's replica group (default 32)")
	f.IntVar(&s.sizes.Bands.Hours, "band", 0, gen.BandUsage)
	f.IntVar(&s.sizes.Bands.Last, "band-last", 0, "band only about so many of each partition's newest segments (default all)")
	f.IntVar(&s.tableRouters, "table-routers", 0, "send each table's queries to only so many of the routers (default all)")
	f.BoolVar(&s.everywhere, "everywhere", false, "have each query ask for the last minute of every partition")
	f.StringSliceVar(&s.shapes, "shapes", []string{"groups"}, "layouts of the data")
	f.StringArrayVar(&s.models, "work", []string{"reference"}, "model of work; may be repeated")
	f.Uint64Var(&s.seed, "seed", 77, "seed of the fleet")
	f.IntVar(&s.routers, "routers", 40, "number of routers")
	f.IntVar(&s.repeats, "repeats", 1, "runs of each rule, each with other queries")
	f.Float64SliceVar(&s.rates, "rate", []float64{15_000}, "queries a second")
	f.DurationVar(&s.warmup, "warmup", 3*time.Second, "time that is left out of the figures")
	f.DurationVar(&s.duration, "duration", 15*time.Second, "time that is measured")
	f.StringVar(&s.fault, "fault", "", "kill, pause or slow (10 times) the busiest server for the middle third")
	f.Float64Var(&s.flood, "flood", 0, "more queries a second of the busiest table, for the middle third")
	f.StringVar(&s.flooder, "flooder", "", "in a simulation, the client that sends the flood, so that its table's other queries count as others'")
	f.Float64Var(&s.tenant, "tenant", 0, "in a simulation, one client's slow queries of whole tables a second, for the middle third")
	f.DurationVar(&s.link, "link", 0, "in a simulation, the mean round trip to a server (default 200us)")
	f.Float64Var(&s.stalls, "stalls", 0, "in a simulation, the share of packets that take ten times as long")
	f.BoolVar(&s.seconds, "seconds", false, "also print each second's p99 and complete answers")
}

func (s *scene) spec(shape string) gen.Spec {
	spec := gen.Reference(s.scale)
	spec.Shape, spec.Seed = gen.Shape(shape), s.seed
	spec.Servers, spec.Tables = cmp.Or(s.sizes.Servers, spec.Servers), cmp.Or(s.sizes.Tables, spec.Tables)
	spec.Largest, spec.Width = cmp.Or(s.sizes.Largest, spec.Largest), s.sizes.Width
	spec.Segments = cmp.Or(s.sizes.Segments, spec.Segments)
	spec.Bands = s.sizes.Bands
	return spec
}

// trouble is when a fault or a flood is in force.
func (s *scene) trouble() (from, to time.Duration) {
	return s.warmup + s.duration/3, s.warmup + 2*s.duration/3
}

// queries returns a run's queries, in order.
func (s *scene) queries(f *fleet, repeat int, rate float64) []trace.Query {
	during := func(all iter.Seq[trace.Query], from, to time.Duration, table string) (kept []trace.Query) {
		for q := range all {
			if q.At += trace.ToMillis(from); q.At.Duration() >= to {
				break
			}
			if table == "" || q.Table == table {
				q.AllowPartial = false
				if table != "" {
					q.Client = cmp.Or(s.flooder, q.Client)
				}
				if s.everywhere {
					q.Partitions, q.Start, q.End = nil, new(gen.Now-60_000), new(gen.Now)
				}
				kept = append(kept, q)
			}
		}
		return kept
	}
	queries := during(f.Queries(uint64(repeat), rate), 0, s.warmup+s.duration, "")
	if s.flood > 0 {
		own := 0
		for _, q := range queries {
			if q.Table == f.hottest() {
				own++
			}
		}
		from, to := s.trouble()
		queries = append(queries, during(f.Queries(uint64(repeat)+1<<20, s.flood*float64(len(queries))/float64(own)), from, to, f.hottest())...)
		slices.SortStableFunc(queries, func(a, b trace.Query) int { return int(math.Copysign(1, float64(a.At-b.At))) })
	}
	if s.tenant > 0 {
		queries = s.withTenant(queries)
	}
	return queries
}

// demand is what a run's queries ask of the servers.
type demand struct {
	segments []int     // by query
	needs    []float64 // by query: its work on its fewest servers, at full speed
	busiest  placement.ServerID
	// fullest is the share of its capacity that the busiest server would use, if
	// load were split over each segment's replicas by chance and no work were added.
	fullest float64
}

func (s *scene) demand(f *fleet, model *work.Model, queries []trace.Query) (d demand, err error) {
	var p plan.Plan
	byServer := make([]float64, f.snapshot.NextServerID())
	for _, query := range queries {
		q := planQuery(query.Query)
		if err := new(plan.Planner).Plan(f.snapshot, q, &p); err != nil {
			return d, fmt.Errorf("planning %+v: %w", q, err)
		}
		var needs float64
		for _, a := range p.Assignments {
			mean := float64(model.Mean(work.QueryOf(q.Table, q.Start, q.End), len(a.IDs)))
			needs += mean
			byServer[a.Server] += mean
		}
		d.segments, d.needs = append(d.segments, p.Matched), append(d.needs, needs)
	}
	d.busiest = placement.ServerID(slices.Index(byServer, slices.Max(byServer)))
	cores := model.Workers
	if model.Cores > 0 {
		cores = min(cores, model.Cores)
	}
	d.fullest = byServer[d.busiest] / float64(cores) / float64(s.warmup+s.duration)
	return d, nil
}
