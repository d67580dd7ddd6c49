package sidecar

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
)

// A lister gets the listings that loads wait for. Those that wait share one, and
// it rests between two, so that a backlog of loads does not keep the engine listing.
type lister struct {
	engine *engine
	life   context.Context

	mu       sync.Mutex
	upcoming *listing // It takes waiters until it is asked for.
	last     *listing // That was asked for.

	turn sync.Mutex
}

// A listing is one reply to /segments.
type listing struct {
	done  chan struct{}
	err   error
	ids   idSet
	bound bool
	// restUntil is when the next may be asked for.
	restUntil time.Time
	progress  func() map[uint64]int64
}

// progressOf is 0 for a copy that has not started.
func (l *listing) progressOf(id uint64) int64 { return l.progress()[id] }

// next returns a listing that was asked for after the call.
func (l *lister) next(ctx context.Context) (*listing, error) {
	l.mu.Lock()
	if l.upcoming == nil {
		l.upcoming = &listing{done: make(chan struct{})}
		go l.ask(l.upcoming)
	}
	next := l.upcoming
	l.mu.Unlock()
	return next.await(ctx)
}

// recent returns the listing that is under way, or that the lister is resting after. So it waits for no rest.
func (l *lister) recent(ctx context.Context) (*listing, error) {
	if last := l.latest(); last != nil {
		if _, err := last.await(ctx); err == nil && time.Now().Before(last.restUntil) {
			return last, nil
		}
	}
	return l.next(ctx)
}

func (l *lister) latest() *listing {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last
}

func (l *listing) await(ctx context.Context) (*listing, error) {
	select {
	case <-l.done:
		return l, l.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// rest waits out the rest after the last listing, which must have ended.
func (l *lister) rest() {
	if last := l.latest(); last != nil {
		backoff.Sleep(l.life, time.Until(last.restUntil))
	}
}

func (l *lister) ask(next *listing) {
	defer close(next.done)
	l.turn.Lock()
	defer l.turn.Unlock()
	l.rest()
	l.mu.Lock()
	l.upcoming, l.last = nil, next
	l.mu.Unlock()

	ctx, cancel := context.WithTimeout(l.life, listTimeout)
	defer cancel()
	began := time.Now()
	found, err := l.engine.segments(ctx)
	next.ids, next.bound, next.err = found.ids, found.bound, err
	next.restUntil = time.Now().Add(min(2*time.Since(began), listAtMost))
	next.progress = sync.OnceValue(func() map[uint64]int64 {
		times, _ := l.engine.progressByID(found.progress, next.ids) // Progress that cannot be read counts as none.
		return times
	})
}
