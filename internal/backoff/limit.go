package backoff

import (
	"context"
	"time"
)

// Limit is the time limit of a call that one goroutine makes again and again. A short limit notices
// silence soon, but if it were fixed, a peer that is merely slower would fail every try. So it doubles
// each time that it runs out, and after a success it is twice what that call took.
type Limit struct {
	Shortest, Longest time.Duration

	next, took time.Duration
}

// Try makes the call once, within the limit.
func (l *Limit) Try(ctx context.Context, call func(context.Context) error) error {
	began, limit := time.Now(), min(max(l.next, l.Shortest), l.Longest)
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err := call(ctx)
	switch took := time.Since(began); {
	case err == nil:
		l.took = took
		l.next = 2 * took
	case took >= limit:
		l.next = 2 * limit
	}
	return err
}

// Took is how long the last call that succeeded took.
func (l *Limit) Took() time.Duration { return l.took }
