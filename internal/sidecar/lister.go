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
	engine   *engine
	stopping context.Context

	mu       sync.Mutex
	upcoming *listing // It takes waiters until it is asked for.

	turn      sync.Mutex
	restUntil time.Time
}

// A listing is one reply to /segments.
type listing struct {
	done     chan struct{}
	err      error
	ids      idSet
	progress func() map[uint64]int64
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
	select {
	case <-next.done:
		return next, next.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *lister) ask(next *listing) {
	defer close(next.done)
	l.turn.Lock()
	defer l.turn.Unlock()
	backoff.Sleep(l.stopping, time.Until(l.restUntil))
	l.mu.Lock()
	l.upcoming = nil
	l.mu.Unlock()

	ctx, cancel := context.WithTimeout(l.stopping, listTimeout)
	defer cancel()
	began := time.Now()
	var text []byte
	next.ids, text, next.err = l.engine.segments(ctx)
	l.restUntil = time.Now().Add(min(2*time.Since(began), listAtMost))
	next.progress = sync.OnceValue(func() map[uint64]int64 {
		times, _ := l.engine.progressByID(text, next.ids) // Progress that cannot be read counts as none.
		return times
	})
}
