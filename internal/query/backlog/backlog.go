// Package backlog is a data server's queue for its workers, as a state machine
// with time as an input. It decides who goes next, who is refused, and what the
// server tells routers about its load.
//
//	Add ─▶ waiting, in a fair queue ─▶ Next ─▶ running ─▶ Remove
//
// Three rules decide:
//
//   - A free worker goes to the table, and then the client, that has had the least time.
//     Among a client's requests, those of small queries go first.
//   - Long requests leave a quarter of the workers free while other clients send quick ones.
//   - A request is refused only if its table's earlier ones have been seen to wait long.
package backlog

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/query/choice"
	"github.com/tidemark/tidemark/internal/query/fair"
	"github.com/tidemark/tidemark/internal/query/slots"
)

const (
	// mostWaiting bounds one table's waiting requests, and twice that all tables'. Nothing else bounds
	// what piled up during a pause, since it all arrives before any of it is seen to wait.
	mostWaiting = 2048
	// credit lets the whole of a quiet table's large query go ahead of a flood.
	credit = 20 * time.Millisecond
	// mostAdvance bounds what a request is charged as it starts, since that is only an estimate.
	mostAdvance = 10 * time.Millisecond
)

// Config describes a Queue.
type Config struct {
	Workers int
	// Measure makes Workers only the first guess at what the engine can run at once.
	Measure bool
	// MaxWait is how long a table's requests may wait before more of them are refused.
	MaxWait time.Duration
	// MostYield bounds Terms.Yield.
	MostYield time.Duration
}

// Item is one request. Set its exported fields before Add.
type Item[T any] struct {
	Value T
	choice.Terms
	Flow fair.Flow
	// Client is the name that its query gave, if any.
	Client string

	arrived, started time.Time
	work             time.Duration // Expect, or a guess if that is unknown
	evictedAfter     time.Duration // how long it had run, if it has been evicted
	running          bool
	apart            bool          // as keptApart said when it came, or when its client was found slow
	company          int           // how many ran as it began, itself included
	sample           *slots.Sample // which is owed its time, if any
	client           *fair.Account[*Item[T], use]
	waiter           *fair.Waiter[*Item[T], use]
}

// Running reports whether the request has a worker.
func (it *Item[T]) Running() bool { return it.running }

// use is what is kept of each table. A client has only usualRun and queued.
type use struct {
	running     int           // its requests that have a worker
	usualRun    time.Duration // of its requests
	queued      time.Duration // the work of those that wait, and are not kept apart
	oldestsTurn bool
}

func (u *use) ran(took time.Duration, finished bool) {
	// A request that was cut short gives only a lower bound.
	if finished || took > u.usualRun {
		u.usualRun += (took - u.usualRun) / 4
	}
}

// Queue is for one goroutine.
type Queue[T any] struct {
	cfg     Config
	waiting *fair.Queue[*Item[T], use]
	running []*Item[T]
	queued  time.Duration // the work of all that wait
	// The part of that, and of the requests that wait, which is kept apart.
	queuedApart  time.Duration
	waitingApart int
	runningApart int
	meter

	gauge      *slots.Gauge // nil without Config.Measure
	bystanders bystanders
	quickest   quickest
	slow       map[tenant]bool // those whose last request was long
	longHeld   map[tenant]int  // scratch for countLong
}

// New returns an empty Queue.
func New[T any](cfg Config) *Queue[T] {
	// The clock of waits moves only as workers are handed out, and by a limited step. So to
	// wait for one running request, however long, is no overload, and nor is a pause.
	q := &Queue[T]{cfg: cfg, waiting: fair.New[*Item[T], use](credit, cfg.MaxWait/4), meter: meter{pace: 1, company: 1}, slow: map[tenant]bool{}, longHeld: map[tenant]int{}}
	if cfg.Measure {
		q.gauge = slots.New(cfg.Workers)
	}
	return q
}

// Workers returns how many requests may run at once now.
func (q *Queue[T]) Workers() int {
	if q.gauge != nil {
		return q.gauge.Workers()
	}
	return q.cfg.Workers
}

// Add takes a request, unless the server is too full for it, and returns how long
// it is expected to wait. If Running is then true, start it.
func (q *Queue[T]) Add(now time.Time, it *Item[T]) (wait time.Duration, accepted bool) {
	it.client = q.waiting.Account(it.Flow)
	table := it.client.Table()
	it.Expect = min(max(it.Expect, 0), choice.Longest)
	it.arrived, it.work = now, it.Expect
	if it.work == 0 {
		it.work = max(table.State.usualRun, choice.Handling)
	}
	it.apart = q.keptApart(now, it)
	if q.hasWorkerFor(now, it) {
		q.start(now, it)
		return 0, true
	}

	it.Yield = min(max(it.Yield, 0), choice.MostYield)
	turn := now.Add(min(it.Yield, q.cfg.MostYield))
	overtaken, overtakenWork := 0, time.Duration(0)
	for w := it.client.Last(); w != nil && w.Turn.After(turn); w = w.Ahead() {
		overtaken++
		overtakenWork += w.Value.work
	}
	overtakenWork += q.passedFloods(it, overtakenWork)
	if !it.apart {
		overtakenWork += q.queuedApart
	}
	wait = q.waitBehind(now, max(q.queued-overtakenWork, 0))
	// Its table's other clients take turns with its own, so not all of their requests are ahead of it.
	ahead := min(table.Len()-overtaken, it.client.Rank()+(it.client.Len()-overtaken)*table.Clients())
	if table.Len()+q.waiting.Len() >= 2*mostWaiting || q.overloads(now, it, ahead) {
		return wait, false
	}
	q.enqueue(it, turn)
	return wait, true
}

// overloads reports whether a new request, behind so many of its table's, should be refused.
// Only what has happened counts: no estimate of a cost, which a router or a fault may have made absurd.
func (q *Queue[T]) overloads(now time.Time, it *Item[T], ahead int) bool {
	// Two rounds of the workers may always wait. Otherwise slow requests would have no queue at all.
	// And a client with far less than its share of the table's queue is not the cause of it.
	table := it.client.Table()
	if ahead < 2*q.Workers() || 2*(it.client.Len()+1)*table.Clients() < table.Len() {
		return false
	}
	oldest := table.Oldest()
	// A request that waits only to leave room says nothing of the waits of those that it is left for.
	if barred := q.mustLeaveRoom(now); barred.bars(oldest.Value) && !barred.bars(it) {
		if oldest = it.client.Oldest(); oldest == nil {
			return false
		}
	}
	// If the queue does not move at all, neither does its clock. The tables that hold workers are then at fault.
	stalled := table.State.running > 0 && now.Sub(q.changed) > q.cfg.MaxWait
	// The clock's step may include idle time from before the oldest came.
	age := now.Sub(oldest.Value.arrived)
	// Whoever holds the workers, a flood may not pile up more than all of them could soon do. It would outlast the stall.
	piled := age > q.cfg.MaxWait/2 && time.Duration(ahead/q.Workers())*min(table.State.usualRun, leastLong) > 2*q.cfg.MaxWait
	if min(q.waiting.Waited(oldest), age) <= q.cfg.MaxWait/2 && !stalled && !piled {
		return false
	}
	// The largest queries are refused first, at a fifth of MaxWait, since one frees as much as hundreds of small ones.
	longest := q.cfg.MaxWait - time.Duration(0.8*float64(q.cfg.MaxWait)*float64(it.Yield)/float64(choice.MostYield))
	perPlace := age / time.Duration(oldest.Departures()+max(table.State.running, 1))
	return perPlace > longest/time.Duration(ahead+1)
}

// hasWorkerFor reports whether a worker is free that a new request may have, and none that waits may.
func (q *Queue[T]) hasWorkerFor(now time.Time, it *Item[T]) bool {
	if len(q.running) >= q.Workers() {
		return false
	}
	barred := q.mustLeaveRoom(now)
	return q.waiting.Next(barred) == nil && !barred.bars(it)
}

// Next gives a free worker to the request whose turn it is, and returns it, or nil.
func (q *Queue[T]) Next(now time.Time) *Item[T] {
	if q.waiting.Len() == 0 || len(q.running) >= q.Workers() {
		return nil
	}
	barred := q.mustLeaveRoom(now)
	next := q.waiting.Next(barred)
	if next == nil {
		return nil
	}
	// Among many clients, one could be passed over for seconds. So a request that is late has every other turn of its table's.
	table := next.Account.Table()
	table.State.oldestsTurn = !table.State.oldestsTurn
	if oldest := table.Oldest(); table.State.oldestsTurn && q.waiting.Waited(oldest) > q.cfg.MaxWait && !barred.bars(oldest.Value) {
		next = oldest
	}
	q.waiting.Advance(now)
	q.unqueue(next.Value)
	q.start(now, next.Value)
	return next.Value
}

func (q *Queue[T]) start(now time.Time, it *Item[T]) {
	q.occupied(now, len(q.running), q.Workers())
	q.running = append(q.running, it)
	it.started, it.running = now, true
	if it.apart {
		q.runningApart++
	}
	it.company = len(q.running)
	it.client.Table().State.running++
	if q.gauge != nil && len(q.running) == q.Workers() {
		it.sample = q.gauge.Started(now)
	}
	// Otherwise workers that come free together would all go to one table.
	q.charge(it, min(it.work, mostAdvance))
}

// charge counts one worker's time as its part of the whole server's.
func (q *Queue[T]) charge(it *Item[T], took time.Duration) {
	it.client.Charge(took / time.Duration(q.Workers()))
}

func (q *Queue[T]) enqueue(it *Item[T], turn time.Time) {
	it.waiter = q.waiting.Push(it.client, it, turn)
	q.count(it, 1)
}

func (q *Queue[T]) unqueue(it *Item[T]) {
	q.waiting.Remove(it.waiter)
	it.waiter = nil
	q.count(it, -1)
}

// count adds a request to the sums of those that wait, or with a sign of -1 takes it out.
func (q *Queue[T]) count(it *Item[T], sign int) {
	work := time.Duration(sign) * it.work
	q.queued += work
	if it.apart {
		q.queuedApart += work
		q.waitingApart += sign
		return
	}
	it.client.State.queued += work
	it.client.Table().State.queued += work
}

// Remove ends a request, which either finished its work or was cut short, and
// returns the server's report on it. Call Next afterwards.
func (q *Queue[T]) Remove(now time.Time, it *Item[T], finished bool) choice.Report {
	if !it.Running() {
		q.unqueue(it)
		return choice.Report{Load: q.Load(now), Queued: now.Sub(it.arrived)}
	}
	q.occupied(now, len(q.running), q.Workers())
	q.running = slices.DeleteFunc(q.running, func(other *Item[T]) bool { return other == it })
	it.running = false
	if it.apart {
		q.runningApart--
	}

	ran, table := now.Sub(it.started), &it.client.Table().State
	table.running--
	table.ran(ran, finished)
	it.client.State.ran(ran, finished)
	q.judgeTenant(now, it.tenant(), ran, finished)
	if it.sample != nil {
		it.sample.Add(ran, finished)
		it.sample = nil
	}
	q.charge(it, max(ran-min(it.work, mostAdvance), 0))
	// If others were quick meanwhile, the time was the tenant's doing and not the server's.
	if !q.keptApart(now, it) || !q.bystanders.last(it.tenant()).After(it.started) {
		q.ran(it.Expect, ran, it.company, finished)
	}
	return choice.Report{Load: q.Load(now), Queued: it.started.Sub(it.arrived), Ran: ran}
}

// Len counts the requests in hand.
func (q *Queue[T]) Len() int { return len(q.running) + q.waiting.Len() }
