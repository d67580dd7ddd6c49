package front

import (
	"hash/maphash"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/link"
	"github.com/tidemark/tidemark/internal/loop"
)

// A query waits in two places. Before it is read it sits in its socket, for as
// long as a turn takes, since each turn takes in all that arrived during the last.
// Then its requests wait in the loop's queue. Overload is shed by capping both the
// requests that a turn admits and the queue that they may join.
const (
	loadWindow = 50 * time.Millisecond
	// patientWindows of overload must pass in a row before anything is refused,
	// so that a burst or a stall is served late instead.
	patientWindows = 3
	// leastAdmitted keeps a few costly requests from shutting out the rest.
	leastAdmitted = 16
	lots          = 1024

	// Shares of time spent working, in percent, and so also values of load.busy.
	saturated = 85
	crowded   = 60 // from here, connections move to another loop
	roomy     = 40 // up to here, a loop takes more
)

type load struct {
	// busy is the last window's share of time spent working, plus twice its mean
	// wait as a share of the target. A loop is never idle from a third of its
	// capacity up, so from there only the wait tells loops apart. Other loops read it.
	busy atomic.Int32

	began, lastTurn       time.Time
	idleBefore, cpuBefore time.Duration
	writtenBefore         loop.Place
	behind                time.Duration // the queue's age, summed over this window's turns
	turns, served         int           // in this window
	refused               int
	strained              int // windows in a row
	term, spent           int // windows between trials, and since the last

	limit    int          // on requests in a turn; zero for none
	longest  int          // the queue, while there is a limit
	draw     maphash.Seed // orders the kinds of request in this window
	edge     int          // the lot below which kinds were refused in the last window
	admitted int          // in this turn
	movable  int          // connections that may still leave in this window
}

func (l *load) turned(now time.Time, idle, wait time.Duration, queue loop.Queue, readCPU func() time.Duration) {
	if now.Equal(l.lastTurn) {
		return
	}
	l.lastTurn, l.turns, l.served, l.admitted = now, l.turns+1, l.served+l.admitted, 0
	l.behind += now.Sub(queue.Since)
	span := now.Sub(l.began)
	if span < loadWindow {
		return
	}
	cpu := readCPU()
	working := max(span-(idle-l.idleBefore), 1)
	l.busy.Store(int32(working/(span/100) + min(200*(working+l.behind)/(time.Duration(l.turns)*wait), 1000)))
	// Turns are also long when something else has the core, and refusing would
	// not shorten those. So only time on the CPU counts as strain.
	working = max(min(working, cpu-l.cpuBefore), 1)
	// Shedding starts only once the mean wait is past the target, and stops
	// as soon as a slightly longer queue would carry the whole load.
	long := working+l.behind > time.Duration(l.turns)*wait
	shedding := l.refused > l.served/10
	if l.strained++; working/(span/100) < saturated || !long && !shedding {
		l.strained, l.term, l.spent = 0, max(l.term-1, 0), 0
	}
	if l.limit = 0; l.strained >= patientWindows && !l.trial() {
		l.limit = max(leastAdmitted, int(time.Duration(l.served)*(wait/3)/working))
		l.draw, l.edge = maphash.MakeSeed(), lots*l.refused/max(l.refused+l.served, 1)
		l.longest = max(leastAdmitted, int(time.Duration(queue.Written-l.writtenBefore)*(wait*7/10)/working))
	}
	l.cpuBefore, l.writtenBefore, l.behind = cpu, queue.Written, 0
	l.began, l.idleBefore, l.turns, l.served, l.refused, l.movable = now, idle, 0, 0, 0, -1
}

// trial reports whether to go without a limit for one window. Fewer queries share
// fewer writes, so a loop that sheds can go on refusing a third of a load that it
// could carry whole. Trials that fail come at growing intervals.
func (l *load) trial() bool {
	const shortestTerm, longestTerm = 2, 64
	if 5*l.refused > 4*l.served { // This load cannot fit.
		l.term, l.spent = 0, 0
		return false
	}
	if l.spent++; l.spent <= max(l.term, shortestTerm) {
		return false
	}
	l.term, l.spent = min(2*l.spent, longestTerm), 0
	return true
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Admit reports whether the loop has room for one more request. Requests of one
// kind go to the same servers, and so share writes. Refusing some of every kind
// would save few of those, so whole kinds are refused, others in each window.
func (w *Worker) Admit(kind string) bool {
	if l := &w.load; l.limit > 0 && w.front.pick().load.busy.Load() > roomy {
		return l.admit(w.Loop.Queue().Waiting, kind)
	}
	w.load.admitted++
	return true
}

// admit is for a loop with a limit. A kind's lot sets the longest queue that it may
// join. The lot at the edge of being refused gets l.longest, however many are refused.
func (l *load) admit(queued int, kind string) bool {
	lot := int(maphash.String(l.draw, kind) % lots)
	if l.admitted >= l.limit || queued >= l.longest+l.longest*(lot-l.edge)/lots {
		l.refused++
		return false
	}
	l.admitted++
	return true
}

// pick returns the first loop with room, or else the least busy. Few busy loops
// beat many idle ones: they batch better, and each has its own connections behind it.
func (f *Front) pick() *Worker {
	best := f.workers[0]
	for _, w := range f.workers {
		if busy := w.load.busy.Load(); busy <= roomy {
			return w
		} else if busy < best.load.busy.Load() {
			best = w
		}
	}
	return best
}

// rebalance moves an idle connection from a crowded loop to one that is much less so.
func (w *Worker) rebalance(x *Exchange) {
	busy := w.load.busy.Load()
	if busy < crowded || w.load.movable == 0 {
		return
	}
	if w.load.movable < 0 {
		w.load.movable = 1 + len(w.exchanges)/16
	}
	w.load.movable--
	if to := w.front.pick(); to.load.busy.Load() < busy-(crowded-roomy) {
		x.leave(func(socket *link.Detached) {
			socket.Unread = x.in
			to.adopt(socket, &Exchange{host: x.host}, func() {})
		})
	}
}
