package main

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/lab/stub/work"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/query/choice"
	"github.com/tidemark/tidemark/internal/testkit"
)

// Trouble begins at troubleFrom and ends at troubleTo at the latest. Queries are judged from
// recovery after that.
const (
	troubleFrom, troubleTo = time.Second, 7 * time.Second
	recovery, judged       = 2 * time.Second, 2 * time.Second
	longestFlood           = 1500 * time.Millisecond
	calmRate, traffics     = 100, 8
)

var storyBand = flag.Int("story-band", gen.NoBands, "the stories' "+gen.BandUsage)

// storyScene has no bands, as when the stories' limits were set. journal/bands.md has the stories that fail with them.
func storyScene() *scene {
	return &scene{scale: 0.01, seed: 77, routers: 2, duration: troubleTo + recovery + judged, sizes: gen.Spec{Bands: gen.Banding{Hours: *storyBand}}}
}

// raceDetector makes a story take ten times as long, and has nothing to find in one.
var raceDetector bool

// story is one seeded simulation.
type story struct {
	*world
	chance *rand.Rand
	floods []trace.Query
}

var troubles = []struct {
	name  string
	begin func(*story)
}{
	{"hang", func(s *story) { s.slow(1e9) }},
	{"slow", func(s *story) { s.slow(s.between(2, 1000)) }},
	{"pause", func(s *story) { s.some(func(server *simServer) { server.suffer("pause", s.zero.Add(troubleTo)) }) }},
	{"kill", func(s *story) { s.some(func(server *simServer) { server.suffer("kill", s.zero.Add(troubleTo)) }) }},
	{"flood", (*story).flood},
	{"odd costs", (*story).oddCosts},
	{"false reports", (*story).lie},
	{"errors", (*story).err},
}

func newStory(sc *scene, fleet *fleet, seed int) *story {
	// Pauses of their own would hide what the trouble has left.
	model := testkit.Must(work.Parse("reference,pause=0s,neighbour-chance=0"))
	return &story{world: testkit.Must(newWorld(sc, fleet, &model, product, seed)), chance: rand.New(rand.NewPCG(uint64(seed), 1))}
}

// drawTroubles schedules one to three, and returns their names.
func (s *story) drawTroubles(queries []trace.Query) string {
	s.floods = queries
	var names []string
	for _, i := range s.chance.Perm(len(troubles))[:1+s.chance.IntN(3)] {
		names = append(names, troubles[i].name)
		from := troubleFrom + time.Duration(s.chance.Int64N(int64(troubleTo-troubleFrom)))
		s.at(s.zero.Add(from), func() { troubles[i].begin(s) })
	}
	return strings.Join(names, ", ")
}

// between draws evenly on a logarithmic scale.
func (s *story) between(least, most float64) float64 {
	return least * math.Pow(most/least, s.chance.Float64())
}

func (s *story) atEnd(do func()) { s.at(s.zero.Add(troubleTo), do) }

// some hits one server, about half of them, or all.
func (s *story) some(hit func(*simServer)) {
	share, one := []float64{0, 0.5, 1}[s.chance.IntN(3)], s.chance.IntN(len(s.servers))
	for i, server := range s.servers {
		if i == one || s.chance.Float64() < share {
			hit(server)
		}
	}
}

func (s *story) slow(times float64) {
	s.some(func(server *simServer) {
		set := func(times float64) {
			server.machine.Slow(s.now, times)
			server.step(func() {})
		}
		set(times)
		s.atEnd(func() { set(1) })
	})
}

// flood repeats a few queries, from one client or from ever new ones, at two to four times what their servers can do.
func (s *story) flood() {
	first, newNames := s.chance.IntN(len(s.floods)-4), s.chance.IntN(2) == 0
	queries := s.floods[first : first+1+s.chance.IntN(4)]
	asked := testkit.Must(s.scene.demand(s.fleet, s.model, queries))
	var work float64
	for _, needs := range asked.needs {
		work += needs / float64(len(queries))
	}
	capacity := float64(len(s.servers) * s.model.Workers)
	// Floods of tiny queries are left at a rate that is quick to simulate.
	gap := max(time.Duration(work/capacity/s.between(2, 4)), 500*time.Microsecond)
	for n, at := 0, max(s.now.Sub(s.zero), troubleTo-longestFlood); at < troubleTo; n, at = n+1, at+gap {
		q := queries[n%len(queries)]
		if q.At = trace.ToMillis(at); newNames {
			q.Client = fmt.Sprint(n)
		}
		s.at(s.zero.Add(at), func() { s.ask(&q, 0, 0) })
	}
}

// oddCosts changes what requests cost, and has those that still run at the end start again at the usual cost.
func (s *story) oddCosts() {
	usual := *s.model
	s.model.Request, s.model.Segment = time.Duration(s.between(1e3, 3e9)), time.Duration(s.between(1, 1e8))
	s.atEnd(func() {
		s.model.Request, s.model.Segment = usual.Request, usual.Segment
		for _, server := range s.servers {
			server.step(func() {
				for _, r := range server.inHand {
					if server.machine.Stop(s.now, r) {
						server.start(r)
					}
				}
			})
		}
	})
}

func (s *story) tamper(change func(datawire.Kind, choice.Report) (datawire.Kind, choice.Report)) {
	s.some(func(server *simServer) {
		server.tamper = change
		s.atEnd(func() { server.tamper = nil })
	})
}

func (s *story) lie() {
	odd := []float64{0, -1, 1e-9, 1e9, 1e18, math.NaN()}[s.chance.IntN(6)]
	field := s.chance.IntN(7)
	s.tamper(func(kind datawire.Kind, r choice.Report) (datawire.Kind, choice.Report) {
		span := time.Duration(odd)
		[]func(){
			func() { r.Wait = span }, func() { r.Requests = int(odd) }, func() { r.Queued = span }, func() { r.Ran = span },
			func() { r.Pace = float32(odd) }, func() { r.Busy = float32(odd) }, func() { r.Workers = int(odd) },
		}[field]()
		return kind, r
	})
}

// err has servers fail requests that they have run, or claim to be full.
func (s *story) err() {
	as, share := []datawire.Kind{datawire.Failed, datawire.Full}[s.chance.IntN(2)], s.between(0.1, 2)
	s.tamper(func(kind datawire.Kind, r choice.Report) (datawire.Kind, choice.Report) {
		if kind == datawire.Result && s.chance.Float64() < share {
			kind = as
		}
		return kind, r
	})
}

// traffic is the queries of some stories, and how they fare with no trouble.
type traffic struct {
	queries []trace.Query
	asked   demand
	calm    outcome
}

// outcome is how a story's queries fared, in milliseconds.
type outcome struct {
	missedEarlier, missed int
	p50, p95, p99         float64
}

func (o outcome) String() string {
	return fmt.Sprintf("%d missed, p50 %.2f, p95 %.1f, p99 %.1f", o.missed, o.p50, o.p95, o.p99)
}

func judge(t *tally) (o outcome) {
	var waits []time.Duration
	for second := time.Duration(0); second < troubleTo+recovery+judged; second += time.Second {
		if second < troubleTo+recovery {
			o.missedEarlier += t.misses[second]
			continue
		}
		o.missed += t.misses[second]
		waits = append(waits, t.seconds[second]...)
	}
	o.p50, o.p95, o.p99 = quantile(waits, 0.5), quantile(waits, 0.95), quantile(waits, 0.99)
	return o
}

func TestEverySeededTroubleIsOverWithinTwoSecondsOfItsEnd(t *testing.T) {
	stories := 2000
	if testing.Short() || raceDetector {
		stories = 100
	}
	sc := storyScene()
	fleet := testkit.Must(newFleet(sc.spec("groups"), 0))
	var all [traffics]traffic
	for i := range all {
		s, tr := newStory(sc, fleet, i), &all[i]
		tr.queries = sc.queries(fleet, i, calmRate)
		tr.asked = testkit.Must(sc.demand(fleet, s.model, tr.queries))
		tr.calm = judge(s.run(tr.queries, tr.asked))
	}

	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var mu sync.Mutex
	troubled, worst := 0, 0.0
	for seed := *firstStory; seed < *firstStory+stories; seed++ {
		group.Go(func() error {
			s, tr := newStory(sc, fleet, seed), &all[seed%traffics]
			names := s.drawTroubles(tr.queries)
			after := judge(s.run(tr.queries, tr.asked))
			if after.missed > 0 || after.p50 > 1.5*tr.calm.p50 || after.p95 > 2*tr.calm.p95 || after.p99 > 2*tr.calm.p99 {
				t.Errorf("seed %d, %s: %v; with no trouble: %v", seed, names, after, tr.calm)
			}
			mu.Lock()
			defer mu.Unlock()
			worst = max(worst, after.p99/tr.calm.p99)
			if after.missedEarlier > 0 {
				troubled++
			}
			return nil
		})
	}
	_ = group.Wait() // None returns an error.
	t.Logf("of %d stories, %d lost queries during their trouble, and the worst then had %.2f times the usual p99", stories, troubled, worst)
	if troubled < stories/4 {
		t.Error("the troubles are too mild to show anything")
	}
}
