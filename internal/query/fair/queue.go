// Package fair is the one queue in which queries wait, for a router's loop and for a
// server's workers. It serves first the table, and within it the client, that has had the
// least time. So a flow that asks for less than an equal share hardly waits, and a table
// gains nothing by having many clients. It does no I/O, and time is its owner's to supply.
//
//	root ─┬─ orders ───┬─ (no client): q q q q q q
//	      │            └─ reports:     q
//	      └─ events ───── (no client): q
package fair

import (
	"container/list"
	"iter"
	"maps"
	"time"
)

// Queue holds values of T. Each Account has an S for the owner's use. It is for one goroutine.
type Queue[T, S any] struct {
	root            Account[T, S]
	tables, clients map[uint64]*Account[T, S]
	mostClients     int // before idle accounts are dropped
	waiting         int

	now                time.Time
	clock, longestStep time.Duration
}

// Waiter is a place in a Queue.
type Waiter[T, S any] struct {
	Value T
	// Account is its client's.
	Account *Account[T, S]
	// Turn orders it among that client's waiters.
	Turn time.Time

	since             time.Duration // by the Queue's clock
	leftBefore        int           // its table's count, when it came
	inClient, inTable *list.Element
}

// keptAccounts is how many idle clients a Queue remembers at least.
const keptAccounts = 4096

// New returns an empty Queue, whose clock moves by at most longestStep in each Advance. So a
// pause of the whole process, which refusing would not cure, is not taken for a long wait.
//
// A quiet flow starts ahead of the busy ones by credit, so that a few of its queries that arrive together all go first.
func New[T, S any](credit, longestStep time.Duration) *Queue[T, S] {
	return &Queue[T, S]{
		root:   Account[T, S]{credit: credit.Seconds()},
		tables: map[uint64]*Account[T, S]{}, clients: map[uint64]*Account[T, S]{},
		mostClients: keptAccounts, longestStep: longestStep,
	}
}

// Len counts the waiters.
func (q *Queue[T, S]) Len() int { return q.waiting }

// Advance moves the clock.
func (q *Queue[T, S]) Advance(now time.Time) {
	q.clock += min(now.Sub(q.now), q.longestStep)
	q.now = now
}

// Clock returns the time that waits are measured by.
func (q *Queue[T, S]) Clock() time.Duration { return q.clock }

// Waited returns how long w has waited, by the Queue's clock.
func (q *Queue[T, S]) Waited(w *Waiter[T, S]) time.Duration { return q.clock - w.since }

// Account returns a client's Account. Ask again for each Push: idle ones are dropped.
//
// A name's first query goes to an account that all new names share. If each began with a
// credit of its own, a flood under ever new names would never let a known client go.
func (q *Queue[T, S]) Account(f Flow) *Account[T, S] {
	if client := q.clients[f.Client]; client != nil {
		client.returned, client.parent.returned = true, true
		return client
	}
	if len(q.clients) >= q.mostClients {
		q.dropIdle()
	}
	table := q.tables[f.Table]
	if table == nil {
		table = q.root.child(f.price())
		table.strangers = table.child(1)
		q.tables[f.Table] = table
	} else {
		table.returned = true
	}
	q.clients[f.Client] = table.child(1)
	return table.strangers
}

// dropIdle bounds the accounts, since clients choose the names. A table outlasts its clients.
func (q *Queue[T, S]) dropIdle() {
	idle := func(_ uint64, a *Account[T, S]) bool {
		returned := a.returned
		a.returned = false
		return !returned && a.Len() == 0
	}
	maps.DeleteFunc(q.clients, idle)
	maps.DeleteFunc(q.tables, idle)
	q.mostClients = 2*len(q.clients) + keptAccounts
}

// Push makes a value wait, behind those of its client whose turn is no later.
func (q *Queue[T, S]) Push(client *Account[T, S], value T, turn time.Time) *Waiter[T, S] {
	table := client.parent
	w := &Waiter[T, S]{Value: value, Account: client, Turn: turn, since: q.clock, leftBefore: table.left}
	client.wake()
	table.wake()
	ahead := client.Last()
	for ahead != nil && ahead.Turn.After(turn) {
		ahead = ahead.Ahead()
	}
	if ahead == nil {
		w.inClient = client.waiters.PushFront(w)
	} else {
		w.inClient = client.waiters.InsertAfter(w, ahead.inClient)
	}
	w.inTable = table.waiters.PushBack(w)
	q.waiting++
	return w
}

// Remove ends a wait.
func (q *Queue[T, S]) Remove(w *Waiter[T, S]) {
	w.Account.leave(w.inClient)
	w.Account.parent.leave(w.inTable)
	q.waiting--
}

// Tables returns the accounts of the tables that have waiters, until the Queue next changes.
func (q *Queue[T, S]) Tables() []*Account[T, S] { return q.root.busy }

// Next returns the waiter whose turn it is, or nil, and does not remove it. It passes over
// each client whose first waiter is barred, unless that is nil.
func (q *Queue[T, S]) Next(barred func(T) bool) *Waiter[T, S] {
	for w := range q.Firsts() {
		if barred == nil || !barred(w.Value) {
			return w
		}
	}
	return nil
}

// Firsts yields the first waiter of each client, in the order of their turns.
func (q *Queue[T, S]) Firsts() iter.Seq[*Waiter[T, S]] {
	return func(yield func(*Waiter[T, S]) bool) {
		for _, table := range q.root.busy {
			for _, client := range table.busy {
				if !yield(waiterAt[T, S](client.waiters.Front())) {
					return
				}
			}
		}
	}
}

// Ahead returns the waiter of the same client that is served just before w, or nil.
func (w *Waiter[T, S]) Ahead() *Waiter[T, S] { return waiterAt[T, S](w.inClient.Prev()) }

// Younger returns the waiter of the same table that came just after w, or nil.
func (w *Waiter[T, S]) Younger() *Waiter[T, S] { return waiterAt[T, S](w.inTable.Next()) }

// Departures counts the waiters that have left w's table since w came.
func (w *Waiter[T, S]) Departures() int { return w.Account.parent.left - w.leftBefore }

func waiterAt[T, S any](place *list.Element) *Waiter[T, S] {
	if place == nil {
		return nil
	}
	return place.Value.(*Waiter[T, S])
}
