// Package slots measures how many requests an engine can run at once. It does no I/O, and time is an input.
//
// A trial gives a busy engine some number of workers and half as many, in turns. By Little's law,
// requests take twice as long with the larger number if the engine can use none of the extra
// workers, and no longer if it can use all. The number is halved or doubled until that changes.
// A small engine would need minutes for those trials, and time out meanwhile. So while requests are cut short, the
// first guess is halved after each turn that seems to allow it. Trials then correct it either way.
//
// Only a request that takes the last free worker counts, so an engine with time to spare is left alone.
package slots

import (
	"math"
	"time"
)

const (
	// With fewer than two workers, one long request would shut out every other.
	fewest, most = 2, 256
	// These bound the slowdowns that count as none, and as twofold.
	unslowed, halved = 1.25, 1.6
	// precision is the standard error, as a share of the slowdown, at which a trial ends.
	precision = 0.08
	// leastTurns keeps one pause, or one change in the queries, from deciding a trial.
	leastTurns = 4
	// rest is the time between two searches. One costs a full engine up to a quarter of its rate while it lasts.
	rest = time.Minute
)

// Gauge is for one goroutine.
type Gauge struct {
	workers   int       // the larger number of a trial, or else what the last search found
	resumes   time.Time // when the next search begins; zero during one
	moved     int       // how the last trial of this search changed workers
	fromAbove int       // what that trial found, if it halved them
	guessing  bool      // no trial has ended yet

	turns, starts int // of this trial, and of this turn
	all, half     *Sample
}

// New returns a Gauge that begins with so many workers.
func New(workers int) *Gauge {
	g := new(Gauge)
	g.try(workers, 0)
	g.guessing = true
	return g
}

// Workers returns how many requests should run at once now.
func (g *Gauge) Workers() int {
	if g.turns%2 == 1 {
		return g.workers / 2
	}
	return g.workers
}

// Started is told of each request that takes the last free worker. It returns where its time belongs, or nil.
func (g *Gauge) Started(now time.Time) *Sample {
	if !g.resumes.IsZero() {
		if now.After(g.resumes) {
			g.try(2*g.workers, 0)
		}
		return nil
	}
	g.starts++
	// outlasting is how many others start while a request runs. The first turns are short, since they often suffice.
	outlasting := g.Workers()
	if g.turns >= leastTurns {
		outlasting *= max(g.all.unevenness(), g.half.unevenness())
	}
	switch counted := max(3*outlasting, 16); {
	case g.starts > counted+outlasting:
		g.endTurn(now)
		return nil
	case g.starts > counted: // It will still be running in the next turn.
		return nil
	case g.turns%2 == 1:
		return g.half.begin()
	}
	return g.all.begin()
}

func (g *Gauge) endTurn(now time.Time) {
	g.turns++
	g.starts = 0
	if g.guessing && g.turns%2 == 0 && g.workers/2 >= 2*fewest && g.all.lostWork() && seemsHalved(g.all, g.half) {
		// The turn that has ended serves as the first of the next trial.
		*g = Gauge{workers: g.workers / 2, guessing: true, turns: 1, all: g.half, half: new(Sample)}
		return
	}
	if g.turns < leastTurns {
		return
	}
	slowdown, precise := meanSlowdown(g.all, g.half)
	// It is rounded up, since a worker too many costs far less than one too few.
	found := int(math.Ceil(float64(g.workers) / min(max(slowdown*(1-precision), 1), 2)))
	usesAll := seemsUnslowed(g.all, g.half)
	switch {
	case usesAll && g.moved >= 0 && g.workers < most:
		g.try(2*g.workers, +1)
	case usesAll:
		*g = Gauge{workers: max(g.workers, g.fromAbove), resumes: now.Add(rest)}
	case !precise:
	case slowdown > halved && g.moved <= 0 && g.workers/2 > fewest:
		g.try(g.workers/2, -1)
		g.fromAbove = found
	default:
		*g = Gauge{workers: found, resumes: now.Add(rest)}
	}
}

func (g *Gauge) try(workers, moved int) {
	*g = Gauge{workers: min(max(workers, 2*fewest), most), moved: moved, all: new(Sample), half: new(Sample)}
}
