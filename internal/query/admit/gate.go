package admit

import (
	"time"

	"github.com/tidemark/tidemark/internal/query/fair"
	"github.com/tidemark/tidemark/internal/query/loop"
)

const (
	// quantum is the work that a turn may start. A query passes through about three
	// turns, so this is what bounds the delay that other queries cause it.
	quantum = 500 * time.Microsecond
	// longestTurn is the most that a turn counts for. One that is longer has probably lost its core.
	longestTurn = 2 * time.Millisecond
	// burst is the loop's Rules.Burst.
	burst = 250 * time.Millisecond

	// Requests wait in the loop's queue of writes, and the longer that is, the more of
	// them share a write. So it may grow to longestQueue times the target wait.
	longestQueue = 4
	// leastWrites may always wait, so that a few slow turns do not shut the gate.
	leastWrites = 32
	// window is the time over which the Gate's averages forget, and in which it looks for a flood.
	window = 50 * time.Millisecond
)

// Gate starts a loop's queries as it has room for them, and keeps the rest waiting.
//
//	arrives ─▶ Open? ── yes ─────────────────────▶ Started
//	             └─ no ─▶ Push ─▶ waits ─▶ Ready ──┘
//	                                └────▶ Overdue
type Gate[T any] struct {
	*Queue[T]
	spent time.Duration // in this turn

	turnAt  time.Time
	written loop.Place // as of then
	room    int        // for connections in the queue of writes

	// Fading sums: the seconds for which the queue had writes to make and how many it made.
	writing, writes float64
	started         float64 // a fading count of queries

	core  core
	flood flood[T]
}

// NewGate returns a Gate for a loop whose queries may wait so long for their turn.
func NewGate[T any](wait time.Duration) *Gate[T] {
	const usualWrite = 20 * time.Microsecond
	return &Gate[T]{
		Queue:   NewQueue[T](Rules{Wait: wait, Burst: burst, LongestStep: longestTurn}),
		writing: longestTurn.Seconds(), writes: float64(longestTurn / usualWrite),
		core: core{share: 1, readCPU: processCPU},
	}
}

// Turn is told of the loop's state. It does nothing unless a new turn has begun.
func (g *Gate[T]) Turn(now time.Time, queue loop.Queue) {
	if now.Equal(g.turnAt) {
		return
	}
	took := min(now.Sub(g.turnAt), longestTurn)
	keep := 1 - took.Seconds()/window.Seconds()
	// If the queue ran dry, the loop may have slept, which says nothing of its speed.
	if queue.Waiting > 0 {
		// Time that another process took is left out. Refusing would not win it back, and a shorter queue would make each query dearer.
		g.core.worked(took)
		g.writing = g.writing*keep + took.Seconds()*g.core.share
		g.writes = g.writes*keep + float64(queue.Written-g.written)
	}
	g.turnAt, g.written, g.spent = now, queue.Written, 0
	g.started, g.refused = g.started*keep, g.refused*keep
	// As refusals rise to a third of all queries, the queue gives up a turn's length, which those
	// that are admitted have waited already. Any more would make each query dearer just when there are too many.
	shrink := (longestTurn + quantum).Seconds() * min(2*g.refused/(g.started+1), 1)
	g.room = max(int((longestQueue*g.rules.Wait.Seconds()-shrink)*g.writes/g.writing), leastWrites)
	g.drain = time.Duration(float64(g.Len()) * float64(window) / (g.started + 1))
	g.Advance(now)
	g.flood.advance(now)
}

// Open reports whether a new query may start at once, with so many connections waiting to be written.
func (g *Gate[T]) Open(unwritten int) bool {
	return g.Len() == 0 && g.spent < quantum && unwritten < g.room
}

// Ready returns the waiter that may start now, or nil. It does not remove it.
func (g *Gate[T]) Ready(unwritten int) *fair.Waiter[T, Use] {
	if g.Len() == 0 || g.spent >= quantum {
		return nil
	}
	// Requests that are written first do not join the queue of writes, so its length is no matter.
	if next := g.Next(); unwritten < g.room || g.WritesFirst(next.Account) {
		return next
	}
	return nil
}

// Started charges a client for a query whose start took so long. The rest of the query is
// charged in advance, since it comes too late to hold anything back.
func (g *Gate[T]) Started(client *fair.Account[T, Use], took time.Duration) {
	use := &client.State
	computing := use.start.add(took) + time.Duration(use.rest)
	// The more queries a turn starts, the more of them share a system call, so those are not held against it.
	g.spent += computing
	g.started++
	// On a busy loop most are shared, so they are charged at half. In full, they would starve wide queries.
	cost := computing + time.Duration(use.calls)/2
	client.Charge(cost)
	g.flood.charge(client, cost)
}

// WritesFirst reports whether a client's requests should pass the queue of writes, because
// another table or client has filled it. If all did so, none would share a write.
func (g *Gate[T]) WritesFirst(client *fair.Account[T, Use]) bool {
	if f := &g.flood; f.client != nil {
		return client != f.client
	}
	return g.flood.table != nil && client.Table() != g.flood.table
}

// Flooded reports whether one table takes most of a busy loop.
func (g *Gate[T]) Flooded() bool { return g.flood.table != nil }
