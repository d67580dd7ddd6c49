package balance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/placement"
)

const hotThenCold = "age_tiers=hot:3:7d,cold:2"

var stageLayouts = []string{"", "group_size=2", "group_size=2 group_band=1d group_band_from=2026-01-01T00:00:00Z", "require_tier=hot,cold prefer_tier=hot"}

// aging has four partitions of the last 20 days on three of the first four servers, which are hot.
func aging(t *testing.T, settings string, others ...string) (*world, *Planner) {
	w, p := newWorld(t, slices.Concat(slices.Repeat([]string{"/hot"}, 4), others)...), newPlanner()
	w.addDays(0, 20, ring(4, 3))
	w.set("t", settings)
	w.setDate(today, p)
	return w, p
}

// addDays adds the segments that ended from so many days ago.
func (w *world) addDays(from, to int, where func(int) []serverID) {
	var segments []placement.Segment
	for i := 4 * from; i < 4*to; i++ {
		n := i - 4*from
		ended := from + n/4
		segments = append(segments, placement.Segment{Name: fmt.Sprint("d", i), Start: ago(ended + 1), End: ago(ended), Partition: int32(n % 4), Online: where(n)})
	}
	w.put("t", segments...)
}

func (w *world) setDate(date time.Time, planners ...*Planner) {
	w.date = date
	for _, p := range planners {
		p.SetDates(date, date)
	}
}

// tiersOf names the tier of each of a segment's replicas.
func (w *world) tiersOf(s placement.Segment) string {
	var tiers []string
	for _, id := range listingOf(&s).all() {
		server, _ := w.head.Server(id)
		tiers = append(tiers, server.Attrs["tier"])
	}
	slices.Sort(tiers)
	return strings.Join(tiers, " ")
}

// wantTiers checks the segments that end after a time, and the others.
func (w *world) wantTiers(young string, cutoff int64, old string) {
	w.t.Helper()
	for s := range w.head.Table("t").All() {
		if got, want := w.tiersOf(s), []string{old, young}[ifSo(s.End > cutoff)]; got != want || len(s.Offline) > 0 {
			w.t.Fatalf("with %v, %+v is on [%s], want [%s]", w.head.Table("t").Settings(), s, got, want)
		}
	}
}

func TestSegmentsMoveOnAsTheyAgeAndBackIfThePeriodGrows(t *testing.T) {
	for _, layout := range stageLayouts {
		w, p := aging(t, hotThenCold+" "+layout, "/cold", "/cold", "/cold", "/cold", "/other")
		w.put("t", placement.Segment{Name: "endless", Start: ago(90), End: placement.NoEnd, Online: []serverID{4}})
		w.says(w.settle(p), "")
		w.wantTiers("hot hot hot", ago(7), "cold cold")
		if cold := w.weights()[4:8]; slices.Max(cold) > slices.Min(cold)*5/4 {
			t.Errorf("%s: the cold servers have %v", layout, cold)
		}

		w.added, w.removed = 0, 0
		w.setDate(today.Add(day), p)
		w.says(w.settle(p), "")
		w.wantTiers("hot hot hot", ago(6), "cold cold")
		if w.added > 4*2+2 {
			t.Errorf("%s: for four segments that aged, it added %d replicas", layout, w.added)
		}

		w.set("t", "age_tiers=hot:3:12d,cold:2 "+layout)
		w.says(w.settle(p), "")
		w.wantTiers("hot hot hot", ago(11), "cold cold")
	}
}

func TestDataStaysWhileItsTierCannotTakeIt(t *testing.T) {
	for _, layout := range stageLayouts {
		w, p := aging(t, "replicas=3 "+layout)
		w.says(w.settle(p), "")
		before := fmt.Sprint(slices.Collect(w.head.Table("t").All()))
		w.set("t", hotThenCold+" "+layout)
		stays := func() {
			t.Helper()
			w.says(w.settle(p), "52 segments: they stay outside the tier")
			w.wantTiers("hot hot hot", ago(7), "hot hot hot")
		}
		if stays(); layout == "" && fmt.Sprint(slices.Collect(w.head.Table("t").All())) != before {
			t.Error("segments moved within the hot tier")
		}

		disks := func(free uint64) {
			for _, name := range []string{"s4", "s5"} {
				p.Disks([]client.ClusterServer{{Server: client.Server{Name: name}, Connected: true, Disk: client.ServerDisk{Size: 100, Free: free, KeepFree: 10}}})
			}
		}
		w.join("/cold", "/cold")
		disks(9)
		stays()
		disks(50)
		w.says(w.settle(p), "")
		w.wantTiers("hot hot hot", ago(7), "cold cold")

		// A shard that has filled its servers gets no more either.
		disks(9)
		w.setDate(today.Add(day), p)
		w.says(w.settle(p), "4 segments: they stay outside the tier")
		w.wantTiers("hot hot hot", ago(7), "cold cold")
	}
}

func TestAMoveToServersThatLoadNothingCostsNoCopy(t *testing.T) {
	w, p := aging(t, hotThenCold, "/cold", "/cold")
	w.broken[4], w.broken[5], w.failing = true, true, true
	for range 200 {
		w.round(50, p)
		for s := range w.head.Table("t").All() {
			if len(s.Online) < 3 {
				t.Fatalf("%+v has lost a copy", s)
			}
		}
	}
	clear(w.broken)
	for range 200 {
		w.round(50, p)
	}
	w.says(w.settle(p), "")
	w.wantTiers("hot hot hot", ago(7), "cold cold")
}

func TestAMoveToATierUsesAllOfItsServersAndGoesOnIfOneHangs(t *testing.T) {
	const cold, segments, rounds = 20, 800, 20 // They take 80 segments in a round.
	for _, hangs := range []bool{false, true} {
		w, p := newWorld(t, slices.Concat(slices.Repeat([]string{"/hot"}, 4), slices.Repeat([]string{"/cold"}, cold))...), newPlanner()
		w.addDays(10, 10+segments/4, ring(4, 3))
		w.set("t", hotThenCold)
		w.setDate(today, p)
		w.broken[4] = hangs
		for range rounds {
			w.round(5000, p)
		}
		left := 0
		for s := range w.head.Table("t").All() {
			left += ifSo(w.tiersOf(s) != "cold cold")
		}
		if want := pacedLoads * ifSo(hangs); left > want {
			t.Errorf("if a server's hanging is %v, %d segments have not moved, want at most %d", hangs, left, want)
		}
	}
}

func TestALostReplicaIsReplacedInAnotherOfTheTablesTiersUntilItsOwnHasAServer(t *testing.T) {
	for _, layout := range stageLayouts {
		w, p := aging(t, hotThenCold+" "+layout, "/cold", "/cold", "/other")
		w.says(w.settle(p), "")
		w.edit(kill, 4)
		w.says(w.settle(p), "they stay outside the tier")
		w.wantTiers("hot hot hot", ago(7), "cold hot")
		w.edit(revive, 4)
		w.says(w.settle(p), "")
		w.wantTiers("hot hot hot", ago(7), "cold cold")
	}
}

func TestADateThatIsBehindBringsNothingBack(t *testing.T) {
	for _, layout := range stageLayouts {
		w, p := aging(t, hotThenCold+" "+layout, "/cold", "/cold")
		w.says(w.settle(p), "")
		for _, p := range []*Planner{p, newPlanner()} {
			// The latest clock is wrong too, and must send nothing on.
			p.SetDates(time.UnixMilli(0), today.AddDate(1, 0, 0))
			w.says(w.settle(p), "")
			w.wantTiers("hot hot hot", ago(7), "cold cold")
		}
	}
}

func TestOnlyTheFirstStageGetsExtraReplicasAndTheyGoWithIt(t *testing.T) {
	w, p := newWorld(t, slices.Concat(slices.Repeat([]string{"/hot"}, 8), slices.Repeat([]string{"/cold"}, 4))...), newPlanner()
	w.addDays(0, 400, ring(8, 2))
	w.set("t", "age_tiers=hot:2:200d,cold:2")
	w.setDate(today, p)
	w.says(w.settle(p), "")
	w.behind = 200
	w.endure(demand{16, 8}, 30, p)
	w.wantTiers("hot hot", ago(200), "cold cold")

	w.behind = 0
	w.endure(demand{40, 8}, 30, p)
	if newest := w.tiersOf(w.newest(1)[0]); !strings.HasPrefix(newest, "hot hot hot") {
		t.Fatalf("the newest segment is on [%s]", newest)
	}
	w.setDate(today.Add(200*day), p)
	w.endure(demand{40, 8}, 200, p)
	w.wantTiers("", ago(0), "cold cold")
}

// As in random_test.go, while the date moves on through three stages.
func TestTwoBalancersReachEveryStageWhateverHappensMeanwhile(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			w := newWorld(t, "a/hot", "b/hot", "a/hot", "b/hot", "a/warm", "b/warm", "a/warm", "a/cold", "b/cold", "b/cold", "a/cold")
			anywhere := func(int) (ids []serverID) {
				for _, i := range random.Perm(11)[:1+random.IntN(3)] {
					ids = append(ids, serverID(i))
				}
				return ids
			}
			w.addDays(0, 20, anywhere)
			resettle := func() { w.set("t", "age_tiers=hot:3:3d,warm:2:9d,cold:3 "+stageLayouts[random.IntN(3)]) }
			resettle()
			planners, newest := []*Planner{newPlanner(), newPlanner()}, 0
			w.setDate(today)
			for range 150 {
				switch random.IntN(40) {
				case 0:
					w.edit(kill, 7)
				case 1:
					w.edit(revive, 7)
				case 2:
					w.edit(drain, serverID(4*random.IntN(2)))
				case 3:
					w.join("a/" + []string{"hot", "warm", "cold"}[random.IntN(3)])
				case 4:
					resettle()
				case 5, 6:
					planners[random.IntN(2)] = newPlanner()
				case 7, 8:
					days := 1 + random.IntN(8)
					w.addDays(newest-days, newest, anywhere)
					newest -= days
					w.date = w.date.Add(time.Duration(days) * day)
				}
				w.setDate(w.date, planners...)
				slices.Reverse(planners)
				w.round(1+random.IntN(10), planners...)
			}
			w.says(w.settle(planners...), "")
			for s := range w.head.Table("t").All() {
				want := []string{"hot hot hot", "warm warm", "cold cold cold"}[ifSo(s.End <= ago(newest+3))+ifSo(s.End <= ago(newest+9))]
				if got := w.tiersOf(s); got != want {
					t.Fatalf("%+v is on [%s], want [%s]", s, got, want)
				}
			}
			for _, p := range planners {
				for id, weight := range w.weights() {
					if s := p.fleet.servers[id]; s.weight != int64(weight)*usualSegmentBytes || s.listed.count != weight || s.loading != 0 {
						t.Fatalf("server %d has %d replicas, and the planner has %+v", id, weight, s)
					}
				}
			}
		})
	}
}
