// Package reads keeps a member's reads within one memory budget.
//
// What a read holds depends on how much of the log it opens, which its request
// shows. So it is charged before it begins, and until its client has the last byte.
// See journal/read-budget.md.
package reads

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
)

const (
	limit = 256 << 20
	// mostCharged covers a page of history. It lets any one read run, with no other large one beside it, and leaves room for small ones.
	mostCharged = limit / 4 * 3
	// leastCharged covers a read's buffers and its list of servers.
	leastCharged = 1 << 20
	// expansion is the bytes held for each byte of an entry that is decoded and indexed.
	expansion = 12
	// segmentBytes is about what a segment takes in an entry.
	segmentBytes = 64

	readTimeout = 10 * time.Second
	retryEvery  = 50 * time.Millisecond
)

// Budget admits reads. Its methods are safe for concurrent use.
type Budget struct {
	history *history.History
	room    *httpx.Budget
}

// NewBudget returns the budget of the member that has this history.
func NewBudget(h *history.History) *Budget { return &Budget{h, httpx.NewBudget(limit)} }

// Admit runs h once there is room for it, or replies 503.
func (b *Budget) Admit(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply := newReply(w)
		ctx, cancel := context.WithTimeout(r.Context(), readTimeout)
		defer cancel()
		// There is no queue, or small reads would wait behind a large one.
		for cost := b.cost(r.URL); !reply.reserve(b.room, cost); {
			if !backoff.Sleep(ctx, retryEvery) {
				w.Header().Set("Retry-After", "1")
				httpx.JSON(w, refusal.Busy.Status(), refusal.New(refusal.Busy, "too many large reads are in hand"))
				return
			}
		}
		defer reply.reservation.Release()
		h.ServeHTTP(reply, r)
	})
}

// cost estimates what a read holds at its peak.
func (b *Budget) cost(u *url.URL) int {
	query := u.Query()
	// To show an earlier version, all that has changed since is held at once.
	opened, _ := b.sizeSince(query.Get("version"))
	switch u.Path {
	case "/v1/diff":
		from, _ := b.sizeSince(query.Get("from"))
		to, _ := b.sizeSince(query.Get("to"))
		opened += from + to
	case "/v1/log": // A walk through the log holds one entry at a time.
		_, largest := b.sizeSince(query.Get("after"))
		opened += largest
	case "/v1/segment", "/page/search/changes":
		entries, _ := b.history.All()
		_, largest := sizeOf(entries)
		opened += largest
	}
	return min(leastCharged+expansion*opened, mostCharged)
}

// sizeSince is [sizeOf] the entries after the version that a parameter gives, if any.
func (b *Budget) sizeSince(parameter string) (all, largest int) {
	version, err := strconv.ParseUint(parameter, 10, 64)
	if err != nil {
		return 0, 0
	}
	entries, _, _ := b.history.Since(version) // The read refuses a version that is not kept.
	return sizeOf(entries)
}

// sizeOf returns the bytes in all the entries, and in the largest.
func sizeOf(entries []logentry.Entry) (all, largest int) {
	for i := range entries {
		size := entries[i].Size()
		all, largest = all+size+switched(entries[i]), max(largest, size)
		if entries[i].Switches != nil {
			all += mostCharged / expansion // A few bytes stand for a whole generation.
		}
	}
	return all, largest
}

// switched is the most that an entry would take if it spelt out its switches. A walk
// through the log streams those, but a diff or an earlier version holds them whole.
func switched(e logentry.Entry) (size int) {
	if e.Switches == nil {
		return 0
	}
	switches, _ := e.Switches() // The read meets any error.
	for _, w := range switches {
		size += segmentBytes * (w.Before.Len() + w.After.Len())
	}
	return size
}
