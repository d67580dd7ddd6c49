package backlog

// This file keeps long requests from taking every worker. A fair order alone
// cannot, since it acts only when a worker comes free.

import "time"

const (
	// A request is long once it has run for leastLong, and for longRatio times as long as the quickest of late.
	leastLong, longRatio = 100 * time.Millisecond, 4
	// A client whose request was not long has room left for it for leaveRoomFor.
	leaveRoomFor = 10 * time.Second
	// mostJudged bounds the tenants that are remembered, since clients choose the names.
	mostJudged = 4096
)

func longBeside(quick time.Duration) time.Duration { return max(leastLong, longRatio*quick) }

// quickest has the least time that a request took in this period of leaveRoomFor, and in the last that had any.
type quickest struct {
	since      time.Time
	this, last time.Duration
}

func (q *quickest) note(now time.Time, took time.Duration) {
	if now.Sub(q.since) > leaveRoomFor {
		*q = quickest{since: now, this: took, last: q.this}
	}
	q.this = min(q.this, took)
}

func (q *quickest) long() time.Duration { return longBeside(min(q.this, q.last)) }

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

// last returns when any other client last wanted room.
func (b *bystanders) last(client tenant) time.Time {
	if b[0].client == client {
		return b[1].at
	}
	return b[0].at
}

func (b *bystanders) beside(now time.Time, client tenant) bool {
	return now.Sub(b.last(client)) < leaveRoomFor
}

// usualRun asks the table too, since a client's first request is on an account that all new names share.
func (it *Item[T]) usualRun() time.Duration {
	return max(min(it.client.State.usualRun, it.client.Table().State.usualRun), it.evictedAfter)
}

// judgeTenant learns from a request that has given up its worker.
func (q *Queue[T]) judgeTenant(now time.Time, client tenant, ran time.Duration, finished bool) {
	if finished {
		q.quickest.note(now, ran)
	}
	long := ran > q.quickest.long()
	if !long && !finished {
		return
	}
	if !long {
		q.bystanders.note(now, client)
	}
	if !long && client.name == "" { // It is taken for quick anyway, and an empty map costs a request nothing.
		delete(q.slow, client)
		return
	}
	if len(q.slow) >= mostJudged {
		clear(q.slow)
	}
	q.slow[client] = long
}

// noticeLong judges each named client whose request is long, without waiting for that to end. What it has waiting is then kept apart.
func (q *Queue[T]) noticeLong(now time.Time) {
	noticed := false
	for _, it := range q.running {
		if ran := now.Sub(it.started); it.Client != "" && ran > q.quickest.long() && !q.slow[it.tenant()] {
			q.judgeTenant(now, it.tenant(), ran, false)
			noticed = true
		}
	}
	if !noticed {
		return
	}
	for _, table := range q.waiting.Tables() {
		for w := table.Oldest(); w != nil; w = w.Younger() {
			if it := w.Value; !it.apart && q.keptApart(now, it) {
				q.count(it, -1)
				it.apart = true
				q.count(it, 1)
			}
		}
	}
	for _, it := range q.running {
		if !it.apart && q.keptApart(now, it) {
			it.apart = true
			q.runningApart++
		}
	}
}

// mayBeSlow is true of a new name too, whose first requests could otherwise take every worker.
func (q *Queue[T]) mayBeSlow(client tenant) bool {
	slow, judged := q.slow[client]
	return slow || !judged && client.name != ""
}

// keptApart reports whether a request is of a named client that is now held to its share. What
// a server reports is for everybody else, who does not wait for such requests.
func (q *Queue[T]) keptApart(now time.Time, it *Item[T]) bool {
	return it.Client != "" && q.slow[it.tenant()] && q.bystanders.beside(now, it.tenant())
}

// shares returns how many workers one named client's long requests may have, and everybody's.
func (q *Queue[T]) shares() (forOne, forAll int) {
	return max(q.Workers()/2, 1), max(3*q.Workers()/4, 1)
}

// countLong fills longHeld, and returns its sum.
func (q *Queue[T]) countLong(isLong func(*Item[T]) bool) (all int) {
	clear(q.longHeld)
	for _, it := range q.running {
		if isLong(it) {
			q.longHeld[it.tenant()]++
			all++
		}
	}
	return all
}

// bar tells the requests that may not have a free worker. With a nil one, all may.
type bar[T any] func(*Item[T]) bool

func (b bar[T]) bars(it *Item[T]) bool { return b != nil && b(it) }

// mustLeaveRoom bars the clients of long requests, once those have three quarters of the workers, and a named one once it has half.
func (q *Queue[T]) mustLeaveRoom(now time.Time) bar[T] {
	forOne, forAll := q.shares()
	if len(q.running) < forOne {
		return nil
	}
	long := q.quickest.long()
	all := q.countLong(func(it *Item[T]) bool {
		return max(now.Sub(it.started), it.usualRun()) > long || q.mayBeSlow(it.tenant())
	})
	if all < forOne {
		return nil
	}
	return func(it *Item[T]) bool {
		own := q.longHeld[it.tenant()]
		hasShare := it.Client != "" && own >= forOne || all >= forAll && (own > 0 || it.usualRun() > long)
		return hasShare && q.bystanders.beside(now, it.tenant())
	}
}

// Evict returns a request that should be stopped and given to Requeue, or nil. There is one if long requests took more
// than their share before they were known to be long, and another client's request now waits. It is the
// youngest of the client that has most, so a server's oldest request always goes on. Call it now and then while any runs.
func (q *Queue[T]) Evict(now time.Time) *Item[T] {
	q.noticeLong(now)
	forOne, forAll := q.shares()
	if len(q.running) < max(q.Workers(), 2) || now.Sub(q.running[forOne].started) <= leastLong {
		return nil
	}
	shutOut, takes := q.quickestShutOut(now)
	if shutOut == nil {
		return nil
	}
	isLong := func(it *Item[T]) bool { return now.Sub(it.started) > longBeside(takes) }
	all := q.countLong(isLong)
	var evicted *Item[T]
	most := 0
	for _, it := range q.running {
		own := q.longHeld[it.tenant()]
		if isLong(it) && own >= most && (all > forAll || it.Client != "" && own > forOne) {
			evicted, most = it, own
		}
	}
	if evicted != nil { // Otherwise it could take the worker back.
		q.quickest.note(now, takes)
		q.bystanders.note(now, shutOut.tenant())
	}
	return evicted
}

// quickestShutOut returns the waiting request that should take least, of the clients that have no long one here.
func (q *Queue[T]) quickestShutOut(now time.Time) (quickest *Item[T], takes time.Duration) {
	q.countLong(func(it *Item[T]) bool { return now.Sub(it.started) > leastLong })
	for w := range q.waiting.Firsts() {
		it := w.Value
		expect := it.Expect
		if q.slow[it.tenant()] { // A newcomer's usualRun is that of other newcomers.
			expect = max(expect, it.usualRun())
		}
		if q.longHeld[it.tenant()] == 0 && it.evictedAfter == 0 && (quickest == nil || expect < takes) {
			quickest, takes = it, expect
		}
	}
	return quickest, takes
}

// Requeue takes an evicted request's worker, and makes it wait ahead of its client's later ones. Call Next afterwards.
func (q *Queue[T]) Requeue(now time.Time, it *Item[T]) {
	q.Remove(now, it, false)
	it.evictedAfter = now.Sub(it.started)
	it.client = q.waiting.Account(it.Flow)
	it.apart = q.keptApart(now, it)
	q.enqueue(it, it.arrived)
}
