package feedsim

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
)

const (
	ms     = time.Millisecond
	second = time.Second
)

// world is one run: a clock, a queue of events, and the nodes.
type world struct {
	rand   *rand.Rand
	now    bootclock.Instant
	events eventQueue
	count  uint64
	bug    bug
	trace  func(format string, args ...any)

	store     store
	members   []*member
	followers []*node
	// transferTime is how long a checkpoint takes, and keep how many versions the log keeps.
	transferTime time.Duration
	keep         uint64
	subtle       bool // half the faults are of [world.leaseFaults]
	burst        int  // the least changes that are made together

	seen      tally
	violation error
	only      string // if set, the checks that count, so that no other ends the run first
}

// tally counts what happened, so that tests can tell that schedules reach the hard cases.
type tally map[string]int

type event struct {
	at    bootclock.Instant
	order uint64
	do    func()
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	a, b := q[i], q[j]
	return a.at < b.at || a.at == b.at && a.order < b.order
}
func (q *eventQueue) Push(e any) { *q = append(*q, e.(*event)) }
func (q *eventQueue) Pop() any {
	e := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return e
}

func (w *world) after(d time.Duration, do func()) {
	w.count++
	heap.Push(&w.events, &event{w.now.Add(d), w.count, do})
}

// every repeats do for as long as it returns true.
func (w *world) every(d time.Duration, do func() bool) {
	var again func()
	again = func() {
		if do() {
			w.after(d, again)
		}
	}
	w.after(w.upTo(d), again)
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }

// run lets time pass, until the first violation.
func (w *world) run(d time.Duration) {
	end := w.now.Add(d)
	for w.violation == nil && len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(*event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

func (w *world) note(what string, who any) {
	w.seen[what]++
	if w.trace != nil {
		w.trace("%v %s: %v", time.Duration(w.now), what, who)
	}
}

func (w *world) fail(format string, args ...any) {
	check, _, _ := strings.Cut(format, ":")
	if w.violation == nil && (w.only == "" || strings.Contains(w.only, check)) {
		w.violation = fmt.Errorf("%s, at %v", fmt.Sprintf(format, args...), time.Duration(w.now))
	}
}

// process is something that can be killed and paused.
type process struct {
	name   string
	alive  bool
	life   int // counts kills, so that events of an earlier life are dropped
	paused bool
	held   []func()
}

func (p *process) String() string { return p.name }

func (p *process) running() bool { return p.alive && !p.paused }

// do runs f in the given life of the process, now or once it is resumed.
func (p *process) do(life int, f func()) {
	switch {
	case !p.alive || p.life != life:
	case p.paused:
		p.held = append(p.held, f)
	default:
		f()
	}
}

func (p *process) resume() {
	held := p.held
	p.paused, p.held = false, nil
	for _, f := range held {
		p.do(p.life, f)
	}
}

func (p *process) die() { *p = process{name: p.name, life: p.life + 1} }

// tick calls f at intervals while the process runs, in this life.
func (w *world) tick(p *process, d time.Duration, f func()) {
	life := p.life
	w.every(d, func() bool {
		if p.life == life && p.running() {
			f()
		}
		return p.life == life
	})
}
