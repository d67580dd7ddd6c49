package intake

import (
	"cmp"
	"slices"
	"sync"
)

// waiting lists the writers whose changes some router lacks. Thousands may wait while
// routers report hundreds of times a second, so each is woken once, when its turn has come.
type waiting struct {
	mu      sync.Mutex
	writers []*waiter // In order of version.
	router  string    // The one that last held up a writer.
}

type waiter struct {
	version      uint64
	acknowledged chan struct{}
}

// decider is [Intake.decide].
type decider func(version uint64) (router string, acknowledged bool)

// join returns nil if the version is acknowledged at once. It decides under the
// lock, so that no release falls between the decision and the place in the list.
func (q *waiting) join(version uint64, decide decider) *waiter {
	q.mu.Lock()
	defer q.mu.Unlock()
	router, acknowledged := decide(version)
	if acknowledged {
		return nil
	}
	q.router = router
	w := &waiter{version: version, acknowledged: make(chan struct{})}
	at, _ := slices.BinarySearchFunc(q.writers, version, func(w *waiter, v uint64) int { return cmp.Compare(w.version, v) })
	q.writers = slices.Insert(q.writers, at, w)
	return w
}

// release wakes the writers whose versions are now acknowledged.
func (q *waiting) release(decide decider) {
	q.mu.Lock()
	defer q.mu.Unlock()
	released := 0
	for _, w := range q.writers {
		router, acknowledged := decide(w.version)
		if !acknowledged {
			q.router = router
			break // A router that lacks this version lacks every later one.
		}
		close(w.acknowledged)
		released++
	}
	q.writers = slices.Delete(q.writers, 0, released)
}

// leave takes a writer that has given up off the list, and names the router that it waited for.
func (q *waiting) leave(w *waiter) (router string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.writers = slices.DeleteFunc(q.writers, func(other *waiter) bool { return other == w })
	return q.router
}
