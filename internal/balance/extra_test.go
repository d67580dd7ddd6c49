package balance

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/placement"
)

// demand keeps so many workers busy on the newest segments of one partition of table t.
type demand struct {
	workers float64
	newest  int
}

// demandOn is a demand, with where it falls.
type demandOn struct {
	demand
	partition int32
	behind    int
}

// newest decodes only the segments that it returns.
func (w *world) newest(n int) (newest []placement.Segment) {
	each := func(do func(*placement.Batch, int)) {
		w.head.Table("t").Scan(placement.Filter{Partitions: []int32{w.hot}}, new(placement.Batch), func(b *placement.Batch) bool {
			for i := range b.Len() {
				do(b, i)
			}
			return true
		})
	}
	newer := -w.behind
	each(func(*placement.Batch, int) { newer++ })
	each(func(b *placement.Batch, i int) {
		if newer--; 0 <= newer && newer < n {
			newest = append(newest, b.Segment(i))
		}
	})
	return newest
}

// reports has each server, of four workers, report its part of a demand.
func (w *world) reports(d demand) heat.Second {
	at := demandOn{d, w.hot, w.behind}
	if _, known := w.reported[at]; !known {
		w.reported[at] = w.measure(d)
	}
	reports := slices.Clone(w.reported[at].Reports)
	for i := range reports {
		reports[i].Samples = slices.Clip(reports[i].Samples)
	}
	return heat.Second{Reports: reports}
}

func (w *world) measure(d demand) (second heat.Second) {
	const samples = 60
	newest := w.newest(d.newest)
	for server := range w.head.Servers() {
		report := heat.Report{Server: server.Name, Workers: 4, Each: time.Duration(d.workers / samples * float64(time.Second))}
		for i := 0; i < samples && len(newest) > 0; i++ {
			if s := &newest[i*len(newest)/samples]; len(s.Online) > 0 && s.Online[i%len(s.Online)] == server.ID {
				report.Samples = append(report.Samples, heat.Sample{Table: "t", Place: placeOf(s)})
			}
		}
		second.Reports = append(second.Reports, report)
	}
	return second
}

// endure runs a round for each second of a demand.
func (w *world) endure(d demand, seconds int, planners ...*Planner) {
	w.t.Helper()
	w.heat = func() heat.Second { return w.reports(d) }
	for range seconds {
		w.round(500, planners...)
	}
}

// grouped has 1,600 segments in four partitions, each whole on two of the first eight servers.
// Every server has as much, so nothing is levelled.
func grouped(t *testing.T, settings string, sites ...string) *world {
	w := newWorld(t, sites...)
	w.fill("t", 1600, func(i int) []serverID { return []serverID{serverID(i % 4), serverID(4 + i%4)} })
	w.set("t", "replicas=2 "+settings)
	for id := 8; id < len(sites); id++ {
		w.fill("other", 400, on(serverID(id)))
	}
	return w
}

func (w *world) extra() (n int) {
	target := rulesOf(w.head.Table("t")).Replicas
	for s := range w.head.Table("t").All() {
		n += len(listingOf(&s).all()) - target
	}
	return n
}

// fewest is the least replicas that any of the newest segments has online.
func (w *world) fewest(newest int) int {
	return len(slices.MinFunc(w.newest(newest), func(a, b placement.Segment) int { return len(a.Online) - len(b.Online) }).Online)
}

func TestHotSegmentsGetCopiesWithinTheBudgetAndGiveThemBack(t *testing.T) {
	for _, settings := range []string{"", "group_size=4"} {
		w, p := grouped(t, settings, plain(12)...), newPlanner()
		hot := demand{workers: 16, newest: 16}
		w.endure(hot, 30, p)
		// Five servers are the fewest that it does not fill.
		if w.fewest(16) < 6 || w.extra() > 240 || w.removed > 0 {
			t.Fatalf("with %q a hot segment has %d replicas, of %d extra; %d were removed", settings, w.fewest(16), w.extra(), w.removed)
		}
		before := w.added
		w.endure(hot, 300, p)
		if w.added != before {
			t.Errorf("with %q steady traffic copied %d more", settings, w.added-before)
		}
		w.endure(demand{}, 60, p)
		if w.fewest(16) < 6 {
			t.Errorf("with %q a lull of a minute left %d replicas", settings, w.fewest(16))
		}
		w.endure(demand{}, 540, p)
		w.says(fmt.Sprint(w.extra(), w.weights()), "0 [400 400 400 400 400 400 400 400 400 400 400 400]")
	}
}

func TestDemandThatTheBudgetCannotMeetStillSettles(t *testing.T) {
	for _, newest := range []int{10, 60, 200} {
		w, p := grouped(t, "", plain(12)...), newPlanner()
		d := demand{workers: 35, newest: newest}
		w.endure(d, 60, p)
		before := w.added
		w.endure(d, 100, p)
		if w.added > before || w.extra() > 240 || w.extra() == 0 {
			t.Errorf("on the newest %d it has %d extra replicas, and copied %d after a minute", newest, w.extra(), w.added-before)
		}
	}
}

func TestBalancersThatTakeOverRemoveNoCopyUnderTheSameDemand(t *testing.T) {
	// The last two want more than the budget.
	for _, d := range []demand{{16, 16}, {35, 60}, {35, 200}} {
		w := grouped(t, "", plain(12)...)
		w.endure(d, 60, newPlanner())
		extra, removed := w.extra(), w.removed
		w.endure(d, 30, newPlanner(), newPlanner())
		if extra == 0 || w.removed > removed {
			t.Errorf("under %+v they removed %d of %d extra replicas", d, w.removed-removed, extra)
		}
	}
}

func TestCopiesThatHaveCooledMakeRoomForHotOnesAtOnce(t *testing.T) {
	w, p := grouped(t, "", plain(12)...), newPlanner()
	w.endure(demand{workers: 35, newest: 200}, 60, p)
	w.endure(demand{workers: 30, newest: 8}, 60, p)
	if w.fewest(8) < 9 {
		t.Errorf("a hot segment has %d replicas, of %d extra", w.fewest(8), w.extra())
	}
}

func TestTheBudgetHoldsBySizeToo(t *testing.T) {
	w := grouped(t, "", plain(8)...)
	w.resize("t", func(_ int, s *placement.Segment) { s.Bytes = 1000 + 19_000*int64(ifSo(s.Start >= 1600-32)) })
	bytes := func() (sum int64) {
		for _, n := range w.sum("t", func(s *placement.Segment) int64 { return s.Bytes }) {
			sum += n
		}
		return sum
	}
	before := bytes()
	w.endure(demand{workers: 30, newest: 8}, 60, newPlanner())
	if more := bytes() - before; more == 0 || more > before/20 {
		t.Errorf("extra replicas add %d bytes to %d", more, before)
	}
}

func TestASharpRiseIsCopiedAfterOneSecond(t *testing.T) {
	w, p := grouped(t, "", plain(12)...), newPlanner()
	w.endure(demand{workers: 0.1, newest: 16}, 15, p)
	w.endure(demand{workers: 1, newest: 16}, 1, p)
	w.says(fmt.Sprint("+", w.added), "+0")
	w.endure(demand{workers: 16, newest: 16}, 1, p)
	w.finishLoads()
	if w.fewest(16) < 5 {
		t.Errorf("a hot segment has %d replicas", w.fewest(16))
	}
}

func TestSpikesThatKeepComingAreNotCopiedOverAndOver(t *testing.T) {
	t.Parallel()
	// The spikes take turns on three partitions, and together want far more than the budget.
	for _, steady := range []demand{{}, {workers: 6, newest: 60}, {workers: 20, newest: 60}} {
		w, p := grouped(t, "", plain(12)...), newPlanner()
		spike := func(partition int32, seconds int) {
			w.heat = func() heat.Second {
				w.hot = 0
				second := w.reports(steady)
				w.hot = partition
				second.Reports = append(second.Reports, w.reports(demand{workers: 40 * float64(min(1, partition)), newest: 30}).Reports...)
				return second
			}
			for range seconds {
				w.round(500, p)
			}
		}
		early := 0
		for i := range int32(30) {
			if i == 6 {
				early = w.added
			}
			spike(0, 15)
			spike(1+i%3, 4) // Three seconds touch four reports.
		}
		if w.added != early {
			t.Errorf("beside %+v it added %d replicas in two turns of the spikes, and %d more in eight", steady, early, w.added-early)
		}
	}
}

func TestACopyReachesBackAsFarAsTheQueriesDo(t *testing.T) {
	w := grouped(t, "", plain(12)...)
	w.endure(demand{workers: 12, newest: 30}, 60, newPlanner())
	// A server that has only the newest few can take none of those queries.
	if w.fewest(30) < 5 {
		t.Errorf("a segment that each query reads has %d replicas", w.fewest(30))
	}
}

func TestANewSegmentInheritsTheCopiesOfItsPlaceAtOnce(t *testing.T) {
	w, p := grouped(t, "", plain(12)...), newPlanner()
	w.endure(demand{workers: 16, newest: 16}, 30, p)
	had := w.fewest(1)
	w.put("t", placement.Segment{Name: "new", Start: 2000, End: placement.NoEnd, Online: []serverID{0, 4}})
	w.heat = nil
	w.round(500, p)
	w.finishLoads()
	if w.fewest(1) != had {
		t.Errorf("it has %d replicas, and the one before it %d", w.fewest(1), had)
	}
}

func TestCopiesThatLackTheNewestSegmentsAreMadeWholeAndGoFurtherBack(t *testing.T) {
	w := grouped(t, "", plain(12)...)
	older := w.newest(32)[:24]
	for i := range older {
		older[i].Online = append(older[i].Online, 8, 9)
	}
	w.put("t", older...)
	w.endure(demand{workers: 12, newest: 64}, 30, newPlanner())
	for _, s := range w.newest(64) {
		if !slices.Contains(s.Online, 8) || !slices.Contains(s.Online, 9) {
			t.Fatalf("each query reads %s, which is on %v", s.Name, s.Online)
		}
	}
}

func TestCopiesMadeByHandStayOnlyWhileTheyAreUseful(t *testing.T) {
	w := grouped(t, "", plain(12)...)
	newest := w.newest(16)
	for i := range newest {
		newest[i].Online = append(newest[i].Online, 8, 9, 10)
	}
	w.put("t", newest...)
	once := func(d demand) {
		limits := Defaults.Limits
		limits.Once = true
		w.endure(d, 10, NewPlanner(limits))
	}
	once(demand{workers: 12, newest: 16})
	w.says(fmt.Sprint("+", w.added, " -", w.removed), "+0 -0")
	once(demand{workers: 0.03, newest: 16})
	w.want("+0 -48 [400 400 400 400 400 400 400 400 400 400 400 400]")
}

func TestCopiesGoOnlyWhereQueriesCanUseThem(t *testing.T) {
	sites := append(slices.Repeat([]string{"a/hot"}, 9), "b/hot", "a/cold", "a/hot")
	for settings, barred := range map[string][]serverID{"require_zone=a": {9, 10}, "require_zone=local": {9, 10}, "prefer_zone=a": {9, 10}} {
		w := grouped(t, settings, sites...)
		p := newPlanner()
		w.settle(p) // Zone b takes a replica of each, unless that is barred.
		had := w.sum("t", one)
		w.endure(demand{workers: 16, newest: 16}, 30, p)
		has := w.sum("t", one)
		if w.fewest(16) < 5 || slices.ContainsFunc(barred, func(id serverID) bool { return has[id] > had[id] }) {
			t.Errorf("with %s the servers had %v and have %v", settings, had, has)
		}
	}
}

func TestAStrictPartitionIsCopiedWhole(t *testing.T) {
	limits := Defaults.Limits
	limits.Extra = 0.3
	w := grouped(t, "policy=strict_groups", plain(12)...)
	w.endure(demand{workers: 16, newest: 16}, 30, NewPlanner(limits))
	if whole := len(w.head.Table("t").Holders(0, nil)); whole < 4 || w.extra() != 400*(whole-2) {
		t.Errorf("%d servers have the partition whole, with %d extra replicas", whole, w.extra())
	}
}

// The world checks that no step leaves a segment short.
func TestNoHeatAndNoFateOfTwoBalancersCostsATargetOrPassesTheBudget(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			w := grouped(t, []string{"", "group_size=4", "group_size=2"}[seed%3], plain(12)...)
			planners, d := []*Planner{newPlanner(), newPlanner()}, demand{}
			w.settle(planners...)
			w.heat = func() heat.Second {
				second := w.reports(d)
				liar := &second.Reports[random.IntN(12)]
				liar.Workers, liar.Each = []int{-1, 0, 4, math.MaxInt32}[random.IntN(4)], []time.Duration{-time.Hour, 0, math.MaxInt64}[random.IntN(3)]
				for range 20 {
					place := heat.Place{Partition: random.Int32N(8) - 2, Start: []int64{math.MinInt64, random.Int64N(1600), math.MaxInt64}[random.IntN(3)]}
					liar.Samples = append(liar.Samples, heat.Sample{Table: []string{"t", "other", "none"}[random.IntN(3)], Place: place})
				}
				return second
			}
			for range 200 {
				switch random.IntN(30) {
				case 0, 1:
					d = demand{workers: 40 * random.Float64(), newest: 1 + random.IntN(200)}
				case 2:
					planners[random.IntN(2)] = newPlanner()
				case 3:
					w.edit(kill, 8)
				case 4, 5:
					w.edit(revive, 8)
				}
				slices.Reverse(planners)
				w.round(500, planners...)
			}
			w.edit(revive, 8)
			w.endure(d, 20, planners...)
			if w.extra() > 240 {
				t.Errorf("%d extra replicas, on a budget of 240", w.extra())
			}
			w.endure(demand{}, 300, planners...)
			w.says(fmt.Sprint("extra ", w.extra(), "."), "extra 0.")
		})
	}
}

func TestFormingGroupsUnderLoadLeavesNoMoreThanTheBudget(t *testing.T) {
	for _, partition := range []int32{0, placement.NoPartition} {
		w := newWorld(t, plain(4)...)
		w.fill("t", 120, ring(4, 2))
		w.resize("t", func(_ int, s *placement.Segment) { s.Partition = partition })
		w.set("t", "replicas=2 group_size=2")
		limits := Defaults.Limits
		limits.Once = true
		w.heat = func() heat.Second { return w.reports(demand{workers: 1, newest: 120}) }
		w.says(w.settle(NewPlanner(limits)), "")
		if w.extra() > 12 {
			t.Errorf("with partition %d, %d extra replicas are left, on a budget of 12", partition, w.extra())
		}
	}
}
