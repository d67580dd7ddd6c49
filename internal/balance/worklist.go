package balance

import (
	"cmp"
	"math"
	"slices"
)

// urgency orders the worklist.
type urgency uint8

const (
	endangered urgency = iota // Short, with one replica or none.
	newlyHot                  // It is to have an extra replica, and is lately written, so it may have none.
	short
	hot      // It is to have an extra replica.
	freeing  // Before optional, so that a long job never needs twice the disk.
	emptying // It is on a server that is leaving.
	optional
	urgencies
)

// reason is why nothing can be done for a segment now.
type reason uint8

const (
	queued reason = iota // None: it waits its turn.

	// These pass by themselves.
	awaitsLoad
	awaitsRoom
	awaitsTurn // As awaitsRoom, for a move that is paced.
	awaitsAny  // As awaitsTurn, but by then another server may be the best.
	awaitsServer
	awaitsReturn // It belongs on a server that is down, and may be back.
	awaitsFirst  // The partition's first segment has yet to leave the server.

	// These may need an operator.
	notWhole
	tooFewServers
	tierLacksRoom
	lastInZone
	keptOutside
	cannotLoad
	unconfirmed
	refused
)

// cause is a reason, with the server or the shard that it is about.
type cause struct {
	reason reason
	server serverID
	shard  *shard
}

// worklist has the segments that may be off their target. Each is in a queue, or is
// parked under a cause, so that it costs nothing until that has passed.
type worklist struct {
	places map[ref]place
	// queues may also have entries that places no longer agrees with. Those are skipped.
	queues      [urgencies][]ref
	parked      map[cause]map[ref]struct{}
	waiting     int // How many are queued.
	heatFirst   bool
	lastRefusal string
}

type place struct {
	cause   cause
	urgency urgency
}

func newWorklist() worklist {
	return worklist{places: map[ref]place{}, parked: map[cause]map[ref]struct{}{}}
}

func compareRefs(a, b ref) int {
	return cmp.Or(cmp.Compare(a.table, b.table), cmp.Compare(a.name, b.name))
}

func (w *worklist) has(r ref) bool {
	_, found := w.places[r]
	return found
}

func (w *worklist) push(r ref, u urgency) {
	if at, found := w.places[r]; found && at == (place{urgency: u}) {
		return
	}
	w.forget(r)
	w.places[r] = place{urgency: u}
	w.queues[u] = append(w.queues[u], r)
	w.waiting++
}

// hurry is push, but leaves a segment in a queue that is more urgent.
func (w *worklist) hurry(r ref, u urgency) {
	if at, found := w.places[r]; found {
		u = min(u, at.urgency)
	}
	w.push(r, u)
}

func (w *worklist) pop() (_ ref, _ urgency, found bool) {
	// Neither repairs nor copies of hot data may starve the other, so they take turns to go first.
	w.heatFirst = !w.heatFirst
	order := [urgencies]urgency{endangered, newlyHot, short, hot, freeing, emptying, optional}
	if w.heatFirst {
		order[short], order[hot] = hot, short
	}
	for _, u := range order {
		for len(w.queues[u]) > 0 {
			r := w.queues[u][0]
			w.queues[u] = w.queues[u][1:]
			if at, found := w.places[r]; found && at == (place{urgency: u}) {
				w.forget(r)
				return r, u, true
			}
		}
		w.queues[u] = nil
	}
	return ref{}, 0, false
}

// park sets a segment aside, to be queued again with the given urgency.
func (w *worklist) park(r ref, c cause, u urgency) {
	w.forget(r)
	w.places[r] = place{c, u}
	if w.parked[c] == nil {
		w.parked[c] = map[ref]struct{}{}
	}
	w.parked[c][r] = struct{}{}
}

const everyOne = math.MaxInt

// wake queues so many of the segments that are parked under each cause.
func (w *worklist) wake(howMany func(cause) int) {
	var woken []ref
	for c, refs := range w.parked {
		left := howMany(c)
		for r := range refs {
			if left--; left < 0 {
				break
			}
			woken = append(woken, r)
		}
	}
	slices.SortFunc(woken, compareRefs)
	for _, r := range woken {
		w.push(r, w.places[r].urgency)
	}
}

func (w *worklist) forget(r ref) {
	at, found := w.places[r]
	if !found {
		return
	}
	delete(w.places, r)
	if at.cause.reason == queued {
		w.waiting--
		return
	}
	delete(w.parked[at.cause], r)
	if len(w.parked[at.cause]) == 0 {
		delete(w.parked, at.cause)
	}
}

func (w *worklist) forgetTable(name string) {
	for r := range w.places {
		if r.table == name {
			w.forget(r)
		}
	}
}
