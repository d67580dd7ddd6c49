package balance

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/placement"
)

func TestAFewHotSegmentsAmongOldOnesAreCopiedAlone(t *testing.T) {
	t.Parallel()
	// The budget is 160 replicas, and the segments are in stretches of 128 and 144.
	for behind, d := range map[int]demand{200: {16, 1}, 399: {16, 1}, 300: {16, 6}, 254: {16, 4}} {
		for _, settings := range []string{"", "group_size=4"} {
			w, p := grouped(t, settings, plain(12)...), newPlanner()
			w.endure(demand{}, 5, p)
			w.behind = behind
			hot := w.newest(d.newest)
			w.endure(d, 10, p)
			for _, s := range hot {
				if s, _ = w.head.Table("t").Lookup(s.Name); len(s.Online) < 6 || w.extra() > 10*d.newest {
					t.Fatalf("%d behind with %q a hot segment has %d replicas, of %d extra", behind, settings, len(s.Online), w.extra())
				}
			}
			// The copies stay with those segments while others arrive, and the partition is cut again.
			for start := int64(1600); start < 1640; start++ {
				w.put("t", placement.Segment{Name: fmt.Sprint("new", start), Start: start, End: start + 1, Online: []serverID{0, 4}})
				w.behind++
				w.endure(d, 1, p)
			}
			if w.removed > 0 || w.extra() > 10*d.newest {
				t.Errorf("%d behind with %q, %d were removed and %d are extra", behind, settings, w.removed, w.extra())
			}
			w.endure(demand{}, 400, p)
			w.says(fmt.Sprint("extra ", w.extra(), "."), "extra 0.")
		}
	}
}

func TestStretchesHaveEachSegmentOnceWhateverTheSpots(t *testing.T) {
	w, p := grouped(t, "", plain(8)...), newPlanner()
	w.endure(demand{workers: 1, newest: 8}, 3, p)
	pt, all, random := p.warm[0], w.newest(400), rand.New(rand.NewPCG(1, 2))
	for range 200 {
		from := random.IntN(len(all))
		found := spot{placeOf(&all[from]), placeOf(&all[min(len(all)-1, from+random.IntN(40))])}
		found.to.ID++
		p.cutOut(pt, pt.index(found.from), found)
		counts := make([]int, len(pt.stretches))
		for i := range all {
			at := pt.index(placeOf(&all[i]))
			counts[at]++
			if pt.stretches[at].inSpot != pt.inSpot(placeOf(&all[i])) {
				t.Fatalf("a stretch crosses the edge of one of %v", pt.spots)
			}
		}
		for i, s := range pt.stretches {
			if s.count != counts[i] || s.count == 0 {
				t.Fatalf("with %v, stretch %d counts %d segments and has %d", pt.spots, i, s.count, counts[i])
			}
		}
	}
}

// One server reports a spell on one old segment, while the last reports of its peers are calm. Those
// have as many samples, but each stands for far less work.
func TestAnEarlyReportOfOneSegmentCopiesItAloneBesideCalmReports(t *testing.T) {
	t.Parallel()
	for _, calm := range []float64{0.4, 1} { // Each server's work before, in workers.
		for seed := range uint64(10) {
			w, p := grouped(t, "", plain(12)...), newPlanner()
			all, random := w.newest(400), rand.New(rand.NewPCG(seed, 0))
			hot := all[200]
			// report has so much work, of which so many samples are of any segment, and the rest of the hot one.
			report := func(id serverID, work float64, strays int) heat.Report {
				const samples = 100
				r := heat.Report{Server: fmt.Sprint("s", id), Workers: 4, Each: time.Duration(work / samples * float64(time.Second))}
				for i := range samples {
					s := &hot
					if i < strays {
						s = &all[random.IntN(len(all))]
					}
					r.Samples = append(r.Samples, heat.Sample{Table: "t", Place: placeOf(s)})
				}
				return r
			}
			w.heat = func() heat.Second {
				second := w.reports(demand{})
				for _, id := range hot.Online {
					second.Reports[id] = report(id, calm, 100)
				}
				return second
			}
			for range 10 {
				w.round(500, p)
			}
			before := w.extra()
			w.hear([]heat.Report{report(hot.Online[0], 4, 10)}, p)
			if s, _ := w.head.Table("t").Lookup(hot.Name); len(s.Online) < 4 || w.extra()-before > 40 {
				t.Errorf("after %v workers on seed %d, the hot segment has %d replicas, and %d were copied", calm, seed, len(s.Online), w.extra()-before)
			}
		}
	}
}

func TestWorkThatIsSpreadOverAStretchMakesNoSpot(t *testing.T) {
	random, found := rand.New(rand.NewPCG(1, 2)), 0
	for range 1000 {
		work := make([]float64, 128)
		for range spotSamples {
			work[random.IntN(len(work))]++
		}
		_, _, isSpot := densest(work)
		found += ifSo(isSpot)
	}
	if found > 30 {
		t.Errorf("chance made %d spots in 1,000 stretches", found)
	}
}
