package main

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/balance"
	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/internal/lab/stub/work"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
	"github.com/tidemark/tidemark/internal/store/servers/pick"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

const (
	round = 100 * time.Millisecond
	// settlingRate is the most queries a second that are planned while no queue is simulated.
	settlingRate = 15_000
	// One query in pricedEvery is also planned on the first placement, to learn the least work.
	pricedEvery = 16
	// Pieces, hedges and slow machines add about so much to the least work.
	overhead = 1.2
)

// granter is a rule that lets writers' segments inherit its extra replicas.
type granter interface{ Copies() client.BalancerStatus }

// trial is one rule for placement in one scene. Its time starts with the settling, and its world's after that.
type trial struct {
	*placing
	*world
	heat   gen.Heat
	rate   float64
	seed   uint64
	placer placer
	store  simStore
	first  *placement.Snapshot
	places map[placement.SegmentID]heat.Place // of the segments that writers have added
	starts []heat.Place                       // of the others, by id

	elapsed      time.Duration
	changes      []trace.Change
	busy         []time.Duration // by server, in the last second
	reports      []heat.Report   // in this second
	copiedBefore int
	thought      time.Duration // by the placer, on the real clock
	log          strings.Builder
}

func newTrial(s *placing, own fleet, modelName, heatName string, rate float64, repeat int, rule string) (*trial, error) {
	t := &trial{placing: s, rate: rate, seed: uint64(repeat), first: own.snapshot, places: map[placement.SegmentID]heat.Place{}}
	model, err := work.Parse(modelName)
	if err = cmp.Or(err, t.heat.Set(heatName)); err != nil {
		return nil, err
	}
	if t.world, err = newWorld(&s.scene, &own, &model, s.choice, repeat); err != nil {
		return nil, err
	}
	t.store = simStore{fleet: &own, nextID: placement.SegmentID(own.Spec.Segments + 1), loadTime: s.loadTime, loaders: make([]loader, len(t.servers)), unlisted: map[replica]occasion{}}
	if !s.lab.noHeirs {
		t.store.allowance = new(pick.Allowance)
	}
	t.starts, t.busy = make([]heat.Place, t.store.nextID), make([]time.Duration, len(t.servers))
	var settings placement.Delta
	for table := range own.snapshot.Tables() {
		settings.Tables = append(settings.Tables, placement.TableDelta{Name: table.Name(), Settings: s.groups.settingsOf(own.Fleet, table.Name(), s.settings)})
		for segment := range table.All() {
			t.starts[segment.ID] = heat.Place{Partition: segment.Partition, Start: segment.Start, ID: segment.ID}
		}
	}
	t.store.seal(&settings)
	for _, server := range t.servers {
		server.meter, server.locate = heat.NewMeter(t.random.Uint64()), t.locate
	}
	// Ops on servers are left out: each drain would have the balancer empty a server.
	kinds := []client.OpKind{client.OpAdd, client.OpPut, client.OpMove, client.OpDrop, client.OpReplace, client.OpReplica}
	if s.lab.changes > 0 {
		t.changes = s.lab.writes(own.Fleet, t.seed, s.settle+s.warmup+s.duration)
	} else {
		t.changes = slices.Collect(own.Changes(own.Segments(), gen.Churn{Seed: t.seed, Rate: s.changes, Duration: s.settle + s.warmup + s.duration, Kinds: kinds}))
	}
	t.placer, err = newPlacer(t, rule)
	return t, err
}

// run returns the lines for the periods.
func (t *trial) run() string {
	next, stop := iter.Pull(t.fleet.QueriesFrom(0, t.heat, t.seed+1<<20, min(t.rate, settlingRate)))
	defer stop()
	for query, _ := next(); t.elapsed < t.settle; t.tick() {
		for ; query.At.Duration() < t.elapsed+round; query, _ = next() {
			t.pretend(query.Query, t.lab.share(t.elapsed)*max(1, t.rate/settlingRate), func(a plan.Assignment, work time.Duration) {
				t.servers[a.Server].meter.Worked(query.Table, "", a.IDs, work)
			})
		}
	}

	end := t.warmup + t.duration
	for at := round; at <= end; at += round {
		t.at(t.zero.Add(at), t.tick)
	}
	if from, to := t.trouble(); t.fault != "" {
		t.at(t.zero.Add(from), func() { t.hit(to) })
	}
	next, stop = iter.Pull(t.fleet.QueriesFrom(t.settle, t.heat, t.seed, t.rate))
	defer stop()
	var arrive func(int)
	arrive = func(n int) {
		query, _ := next()
		if query.At -= trace.ToMillis(t.settle); query.At.Duration() < end {
			t.at(t.zero.Add(query.At.Duration()), func() {
				arrive(n + 1)
				if share := t.lab.share(t.elapsed); share == 1 || t.random.Float64() < share {
					t.send(&query, n%pricedEvery == 0)
				}
			})
		}
	}
	arrive(0)
	t.drain()
	return t.log.String()
}

// hit makes the busiest server suffer the scene's fault. One that is lost is killed, and the store knows.
func (t *trial) hit(until time.Duration) {
	victim := t.servers[slices.Index(t.busy, slices.Max(t.busy))]
	if t.fault != "lose" {
		victim.suffer(t.fault, t.zero.Add(until))
		return
	}
	victim.suffer("kill", t.zero.Add(t.warmup+t.duration))
	listing, _ := t.fleet.snapshot.Server(victim.id)
	listing.Alive = false
	t.store.seal(&placement.Delta{Servers: []placement.Server{listing}})
}

func (t *trial) send(query *trace.Query, priced bool) {
	needs := 0.0
	if q := planQuery(query.Query); priced && new(plan.Planner).Plan(t.first, q, &t.scratch) == nil {
		for _, a := range t.scratch.Assignments {
			needs += pricedEvery * float64(t.model.Mean(work.QueryOf(q.Table, q.Start, q.End), len(a.IDs)))
		}
	}
	t.ask(query, smallQuery+1, needs)
}

// pretend tells of the work that so many queries like this one would make, with no queues.
func (t *trial) pretend(query client.Query, times float64, worked func(plan.Assignment, time.Duration)) {
	q := planQuery(query)
	if new(plan.Planner).Plan(t.fleet.snapshot, q, &t.scratch) != nil {
		return
	}
	for _, a := range t.scratch.Assignments {
		mean := t.model.Mean(work.QueryOf(q.Table, q.Start, q.End), len(a.IDs))
		worked(a, time.Duration(overhead*times*float64(mean)))
	}
}

// foresee pretends a second's queries, as they are at some time into the run. So many stand
// for them all, and none is one that the run will ask.
func (t *trial) foresee(at time.Duration, queries int, seed uint64, worked func(table string, a plan.Assignment, work time.Duration)) {
	left := queries
	for query := range t.fleet.QueriesFrom(at, t.heat, t.seed+2<<20+seed<<8, 10*float64(queries)) {
		if left--; left < 0 {
			return
		}
		t.pretend(query.Query, t.rate/float64(queries), func(a plan.Assignment, work time.Duration) { worked(query.Table, a, work) })
	}
}

// roofline is the rate that would keep every worker busy, at its mean speed, if each query
// ran once on its fewest servers in the placement as it is now.
func (t *trial) roofline() float64 {
	const queries, moments = 100_000, 1000
	var speed, needs float64
	for _, server := range t.servers {
		for i := range moments {
			now, _ := server.weather.At(t.zero.Add(time.Duration(i) * 1013 * time.Millisecond))
			speed += now / moments
		}
	}
	t.foresee(t.elapsed, queries, 0, func(_ string, _ plan.Assignment, work time.Duration) { needs += work.Seconds() / overhead })
	return t.rate * speed * float64(min(t.model.Workers, cmp.Or(t.model.Cores, t.model.Workers))) / needs
}

// tick is a round of the store, the writers and the balancer.
func (t *trial) tick() {
	t.elapsed += round
	if t.lab.storeIsAway(t.elapsed - t.settle) {
		t.takeReports() // They are lost, and the writers wait.
		t.reports = nil
		for i := range t.changes {
			t.changes[i].At += trace.ToMillis(round)
		}
		return
	}
	t.store.load(round)
	for ; len(t.changes) > 0 && t.changes[0].At.Duration() <= t.elapsed; t.changes = t.changes[1:] {
		before, table := t.fleet.snapshot, t.changes[0].Ops[0].Table
		t.store.write(t.changes[0].Change)
		for was, s := range t.fleet.snapshot.Table(table).ChangesSince(before.Table(table)) {
			if s != nil {
				t.places[s.ID] = heat.Place{Partition: s.Partition, Start: s.Start, ID: s.ID}
			}
			if s != nil && was != nil {
				t.store.note(was, s)
			}
		}
	}
	strained := t.takeReports()
	began := time.Now()
	t.placer.Observe(t.fleet.snapshot, round)
	if t.elapsed%time.Second == 0 {
		t.placer.Feel(heat.Second{Number: int64(t.elapsed / time.Second), Reports: t.reports})
		t.reports = nil
	} else if quick, can := t.placer.(glimpser); can && len(strained) > 0 {
		quick.Glimpse(strained)
	}
	var steps []balance.Step
	if t.elapsed >= balance.FirstHeat {
		steps = t.placer.Next(int(balance.Defaults.Rate * round.Seconds()))
	}
	if own, can := t.placer.(granter); can && t.store.allowance != nil && t.elapsed%time.Second == 0 {
		t.store.allowance.Grant(own.Copies(), nil)
	}
	t.thought += time.Since(began)
	t.store.carryOut(steps)
	if t.elapsed == t.settle+t.warmup {
		t.copiedBefore = t.store.copied.total()
	}
	if t.every > 0 && t.elapsed%t.every == 0 {
		t.note()
	}
}

func (t *trial) locate(_ string, id placement.SegmentID) (heat.Place, bool) {
	if place, found := t.places[id]; found || id >= placement.SegmentID(len(t.starts)) {
		return place, found
	}
	return t.starts[id], true
}

// takeReports has the servers report whose turn it is. Each does so once a second, at a moment of its own,
// and any may have reported early.
func (t *trial) takeReports() (strained []heat.Report) {
	const rounds = uint64(time.Second / round)
	for _, server := range t.servers {
		name := t.fleet.Servers()[server.id]
		for _, report := range server.early {
			report.Server = name
			strained = append(strained, report)
		}
		server.early = nil
		if xxh3.HashStringSeed(name, t.seed)%rounds != uint64(t.elapsed/round)%rounds {
			continue
		}
		report := server.meter.Take(t.model.Workers, t.locate)
		report.Server = name
		t.busy[server.id] = report.Each * time.Duration(len(report.Samples))
		if server.stoppedUntil.Before(t.now) {
			t.reports = append(t.reports, report)
			if report.Strained() {
				strained = append(strained, report)
			}
		}
	}
	return strained
}

// note describes the period that ended a second ago, since its queries have been answered.
func (t *trial) note() {
	var waits []time.Duration
	misses, now := 0, t.elapsed-t.settle
	for second := now - t.every - time.Second; second < now-time.Second; second += time.Second {
		waits, misses = append(waits, t.tally.seconds[second]...), misses+t.tally.misses[second]
	}
	fmt.Fprintf(&t.log, "# %4.0fs p99 %7.1f missed %6d %s\n", t.elapsed.Seconds(), quantile(waits, 0.99), misses, t.state())
}

func (t *trial) state() string {
	busy := slices.Sorted(slices.Values(t.busy))
	percent := func(at int) float64 { return 100 * busy[at].Seconds() / float64(t.model.Workers) }
	first := (&simStore{fleet: &fleet{snapshot: t.first}}).replicas()
	return fmt.Sprintf("busy %.0f/%.0f/%.0f/%.0f%% extra %.2f%% copied %v",
		percent(len(busy)/10), percent(len(busy)/2), percent(len(busy)*9/10), percent(len(busy)-1), 100*(float64(t.store.replicas())/float64(first)-1), t.store.copied)
}

func (t *trial) summary() string {
	var worst float64
	for waits := range maps.Values(t.tally.seconds) {
		worst = max(worst, quantile(waits, 0.99))
	}
	all, queries := t.tally.all, float64(max(1, t.tally.queries))
	p99 := quantile(all, 0.99)
	complete, _ := slices.BinarySearch(all, missed)
	return fmt.Sprintf("p50 %.2f p99 %.1f worst second %.1f missed %d of %d work %.3f servers %.2f requests %.2f %s, %d while measured; thought %.2f cores; roofline %.0f",
		quantile(all, 0.5), p99, worst, len(all)-complete, len(all), t.tally.work/t.tally.needed, float64(t.tally.servers)/queries, float64(t.tally.requests)/queries,
		t.state(), t.store.copied.total()-t.copiedBefore, t.thought.Seconds()/t.elapsed.Seconds(), t.roofline())
}
