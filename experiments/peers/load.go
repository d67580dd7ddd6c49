package main

import (
	"fmt"
	"log"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A system is one way to have some queries answered.
type system struct {
	name  string
	roles roles
	// ask sends query n, and returns once the reply's last byte has come. judge says what is wrong with the reply.
	ask func(n int) (judge func() error, err error)
}

var (
	// queriesSent numbers the queries, so that no system is asked one that it has just answered.
	queriesSent  atomic.Int64
	wrongAnswers atomic.Int64
)

// A tally is what one measurement saw.
type tally struct {
	mu            sync.Mutex
	right         []sample
	failed, wrong int
	firstFailure  error
	took          time.Duration
	cpu           map[string]float64
}

type sample struct {
	query int
	wait  time.Duration
}

// measure gives drive a function that asks one query. Its wait counts from when it was due.
func measure(s system, drive func(ask func(due time.Time))) *tally {
	t, before, start := new(tally), s.roles.cpu(), time.Now()
	drive(func(due time.Time) {
		n := int(queriesSent.Add(1))
		judge, failure := s.ask(n)
		wait := time.Since(due)
		var mistake error
		if failure == nil {
			mistake = judge()
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		switch {
		case failure != nil:
			if t.failed++; t.failed == 1 {
				t.firstFailure = failure
			}
		case mistake != nil:
			t.wrong++
			if wrongAnswers.Add(1) <= 10 {
				log.Printf("WRONG: %s: %v", s.name, mistake)
			}
		default:
			t.right = append(t.right, sample{n, wait})
		}
	})
	waitIfExiting()
	t.took, t.cpu = time.Since(start), s.roles.cpu()
	for role := range t.cpu {
		t.cpu[role] -= before[role]
	}
	return t
}

// closedLoop has each client ask again as soon as it is answered.
func closedLoop(s system, clients int, length time.Duration) *tally {
	return measure(s, func(ask func(time.Time)) {
		var all sync.WaitGroup
		end := time.Now().Add(length)
		for range clients {
			all.Go(func() {
				for ask(time.Now()); time.Now().Before(end); {
					ask(time.Now())
				}
			})
		}
		all.Wait()
	})
}

// openLoop sends queries at random times, whether or not earlier ones have been answered.
func openLoop(s system, rate float64, length time.Duration) *tally {
	return openLoopWhile(s, rate, func(due time.Duration) bool { return due < length })
}

// openLoopWhile asks more about each query, with how long after the start it is due.
func openLoopWhile(s system, rate float64, more func(due time.Duration) bool) *tally {
	r := rand.New(rand.NewPCG(*seed, uint64(queriesSent.Load())))
	return measure(s, func(ask func(time.Time)) {
		var all sync.WaitGroup
		start := time.Now()
		for due := start; more(due.Sub(start)); due = due.Add(time.Duration(r.ExpFloat64() / rate * 1e9)) {
			for wait := time.Until(due); wait > 0; wait = time.Until(due) {
				// Go's own timers can be a millisecond late.
				_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(wait))))
			}
			all.Go(func() { ask(due) })
		}
		all.Wait()
	})
}

// highestRate lowers an open loop's rate from a guess, until every query is answered and the p99 is within a limit.
// Its steps grow from 5%. It returns 0 if a tenth of the guess is still too much.
func highestRate(s system, guess float64, limit time.Duration) (rate float64, t *tally) {
	for _, share := range []float64{1.05, 1, 0.95, 0.9, 0.85, 0.8, 0.7, 0.6, 0.5, 0.35, 0.2, 0.1} {
		rate = max(guess*share, 1)
		if t = openLoop(s, rate, *span); t.isWithin(limit) {
			return rate, t
		}
	}
	return 0, t
}

func holdIfAsked(s system) {
	for *hold {
		log.Print(s.roles, closedLoop(s, 32, 5*time.Second))
	}
}

func (t *tally) rate() float64 { return float64(len(t.right)) / t.took.Seconds() }

// isWithin reports whether every query was answered rightly, and the p99 is within a limit.
func (t *tally) isWithin(limit time.Duration) bool {
	return t.failed+t.wrong == 0 && t.quantile(0.99) <= limit
}

// quantile is over the right answers.
func (t *tally) quantile(p float64) time.Duration {
	if len(t.right) == 0 {
		return 0
	}
	slices.SortFunc(t.right, func(a, b sample) int { return int(a.wait - b.wait) })
	return t.right[int(math.Ceil(p*float64(len(t.right))))-1].wait
}

func (t *tally) String() string {
	text := fmt.Sprintf("p50 %7.2f ms, p99 %7.2f ms; %d right, %d failed, %d wrong",
		t.quantile(0.5).Seconds()*1e3, t.quantile(0.99).Seconds()*1e3, len(t.right), t.failed, t.wrong)
	if t.cpu != nil {
		text += "; CPU in µs:"
	}
	for _, role := range slices.Sorted(maps.Keys(t.cpu)) {
		text += fmt.Sprintf(" %s %.0f", role, t.cpu[role]*1e6/float64(max(len(t.right), 1)))
	}
	if t.failed > 0 {
		text += fmt.Sprintf("; first failure: %.200v", t.firstFailure)
	}
	return text
}
