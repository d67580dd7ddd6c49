package backlog

// This file keeps long requests from taking every worker. A fair order alone
// cannot, since it acts only when a worker comes free.

import (
	"slices"
	"time"
)

// A request is long once it has run for longRequest. A client whose request was quicker has room left for it for leaveRoomFor.
const longRequest, leaveRoomFor = 100 * time.Millisecond, 10 * time.Second

// tenant is a named client over all its tables and priorities, or else one flow.
type tenant struct {
	name string
	flow uint64
}

func (it *Item[T]) tenant() tenant {
	if it.Client != "" {
		return tenant{name: it.Client}
	}
	return tenant{flow: it.Flow.Client}
}

// bystanders are the last two clients that wanted room, the latest first. With two, one is always somebody else.
type bystanders [2]struct {
	client tenant
	at     time.Time
}

func (b *bystanders) note(now time.Time, client tenant) {
	if b[0].client != client {
		b[1] = b[0]
	}
	b[0].client, b[0].at = client, now
}

func (b *bystanders) beside(now time.Time, client tenant) bool {
	other := b[0]
	if other.client == client {
		other = b[1]
	}
	return now.Sub(other.at) < leaveRoomFor
}

func (it *Item[T]) ranLong(now time.Time) bool { return now.Sub(it.started) > longRequest }

// usuallyLong asks the table too, since a client's first request is on an account that all new names share.
func (it *Item[T]) usuallyLong() bool {
	return min(it.client.State.usualRun, it.client.Table().State.usualRun) > longRequest
}

// bar tells the requests that may not have a free worker. With a nil one, all may.
type bar[T any] func(*Item[T]) bool

func (b bar[T]) bars(it *Item[T]) bool { return b != nil && b(it) }

// mustLeaveRoom bars the clients of long requests, once those have three quarters of the workers, and a named one once it has half.
func (q *Queue[T]) mustLeaveRoom(now time.Time) bar[T] {
	forOne, forAll := max(q.Workers()/2, 1), max(3*q.Workers()/4, 1)
	if len(q.running) < forOne {
		return nil
	}
	clear(q.longHeld)
	long := 0
	for _, it := range q.running {
		if it.ranLong(now) || it.usuallyLong() {
			q.longHeld[it.tenant()]++
			long++
		}
	}
	if long < forOne {
		return nil
	}
	return func(it *Item[T]) bool {
		own := q.longHeld[it.tenant()]
		hasShare := it.Client != "" && own >= forOne || long >= forAll && (own > 0 || it.usuallyLong())
		return hasShare && q.bystanders.beside(now, it.tenant())
	}
}

// Evict returns a request that should be stopped and given to Requeue, or nil. There is one if long requests took
// every worker before they were known to be long, and a client that has none now waits. It is
// the youngest that is not its client's only one, and stays the same until it is removed.
func (q *Queue[T]) Evict(now time.Time) *Item[T] {
	if q.waiting.Len() == 0 || len(q.running) < q.Workers() || !q.running[len(q.running)-1].ranLong(now) {
		return nil
	}
	held := map[tenant]int{}
	for _, it := range q.running {
		held[it.tenant()]++
	}
	shutOut := q.waiting.Next(func(it *Item[T]) bool {
		return held[it.tenant()] > 0 || it.usuallyLong() || it.Expect > longRequest
	})
	if shutOut == nil {
		return nil
	}
	for _, it := range slices.Backward(q.running) {
		if held[it.tenant()] > 1 {
			q.bystanders.note(now, shutOut.Value.tenant())
			return it
		}
	}
	return nil
}

// Requeue takes an evicted request's worker, and makes it wait ahead of its client's later ones. Call Next afterwards.
func (q *Queue[T]) Requeue(now time.Time, it *Item[T]) {
	q.Remove(now, it, false)
	it.client = q.waiting.Account(it.Flow)
	q.enqueue(it, it.arrived)
}
