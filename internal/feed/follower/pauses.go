package follower

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
)

// A follower that is cut off answers with no lease, on the ground that it would have found the store.
// It finds one only while it runs. So it knows only that the store was out of reach findsWithin ago
// in running time, and answers until DueWithin after that moment. See journal/held-through-an-outage.md.
const (
	// DialEvery is how often each member that is silent or refuses must be tried on a new connection.
	DialEvery = 500 * time.Millisecond
	// findsWithin allows for the next attempt, and four round trips of 200 ms: TCP, TLS, the upgrade and a proof.
	findsWithin = DialEvery + 4*200*time.Millisecond
)

// pause is a time in which the follower did not run.
type pause struct {
	end    bootclock.Instant
	length time.Duration
}

// pauses has those that ended within the last findsWithin of running time, oldest first.
type pauses []pause

// triedSince returns the moment since which the follower has run for findsWithin.
func (p pauses) triedSince(now bootclock.Instant) bootclock.Instant {
	since := now.Add(-findsWithin)
	for _, pause := range slices.Backward(p) {
		if since < pause.end {
			since = since.Add(-pause.length)
		}
	}
	return since
}

// with adds a pause that has just ended, and forgets those that no longer count.
func (p pauses) with(latest pause) pauses {
	p = append(p, latest)
	since := p.triedSince(latest.end)
	return slices.DeleteFunc(p, func(pause pause) bool { return pause.end <= since })
}
