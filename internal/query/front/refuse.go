package front

import (
	"hash/maphash"
	"net/http"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/internal/query/loop"
)

// A refusal costs a read and a write, which is half of what a small query does. So a loop that
// refused all that it was offered would have no time left to answer. The only thing that slows
// a client is a later reply, so past a budget, refusals are held. They leave when no query wants
// the loop's time, and their clients then find room. See journal/cost-of-refusing.md.
const (
	// promptRefusals a second go at once to clients that hold up only themselves by waiting:
	// those that retry, and those whose connection carries one flow.
	promptRefusals = 1000
	// A connection that carries several flows is probably from a pool, such as a proxy's. To hold
	// it leaves the pool's other users without, so that is done only past this rate, which is a
	// quarter of a core. A loop could not keep up with such a pool for much longer anyway.
	pooledRefusals = 6000
	// On a loop with time to spare, a retry's refusal is held for one of the first two.
	// On one without, any refusal is held until it has time, and for longestHold at most.
	// A pool's is not held over sharedHold, or its other tables' queries would back up behind it.
	ownHold, sharedHold, longestHold = 500 * time.Millisecond, 50 * time.Millisecond, 2 * time.Second
	// But if a pool's refusals have not all left after spareFor, it offers more than the loop can even refuse, and backs up
	// either way. Unless one table is the cause, they are then held like others, which frees time for answers. That is tried again each spareEvery.
	spareFor, spareEvery = 1500 * time.Millisecond, 10 * time.Second
	// refusalsATurn keeps those that fall due together from stalling the loop.
	refusalsATurn = 8
)

// lately is what a connection remembers, to tell whether its refusal should wait.
type lately struct {
	request   uint64 // a hash of the latest body
	refusedAt time.Time
	flow      uint64 // of the latest request
	shared    bool   // it has carried more than one
}

var bodySeed = maphash.MakeSeed()

func (h *lately) noteRequest(body []byte) {
	// A mistake costs only a late refusal, so a long body is not worth reading through.
	h.request = maphash.Bytes(bodySeed, body[:min(len(body), SmallBody)]) + uint64(len(body))
}

// Carries tells whose load the request is, as any number but zero.
func (x *Exchange) Carries(flow uint64) {
	h := &x.lately
	h.shared = h.shared || h.flow != 0 && h.flow != flow
	h.flow = flow
}

// refusals are those that one loop has made lately, or has yet to send.
type refusals struct {
	prompt, pooled *rate.Limiter
	requests       [1 << 14]uint64 // their hashes; a newer one may push any out
	own, shared    line
}

// line is held refusals, oldest first.
type line struct {
	// least is for a retry on a loop with time to spare, and sparing the most while other tables are spared.
	least, sparing time.Duration
	held           []heldRefusal
	since          time.Time // when it was last empty
}

type heldRefusal struct {
	to    *Exchange
	since time.Time
	least time.Duration
	body  []byte
}

func (h *refusals) init() {
	h.prompt, h.pooled = rate.NewLimiter(promptRefusals, promptRefusals/10), rate.NewLimiter(pooledRefusals, pooledRefusals/4)
	h.own, h.shared = line{least: ownHold, sparing: longestHold}, line{least: sharedHold, sparing: sharedHold}
}

// Refuse answers the request with a 429 and a JSON body, given in pieces, which it copies.
// The reply may leave later, but the Service is done with the request.
func (x *Exchange) Refuse(body ...[]byte) {
	w := x.worker
	l := w.refusals.lineFor(&x.lately, w.Loop.Now(), w.Backlogged)
	if l == nil {
		x.Reply(http.StatusTooManyRequests, body...)
		return
	}
	x.Work = nil
	x.releaseHolds()
	held := heldRefusal{to: x, since: w.Loop.Now(), body: slices.Concat(body...)}
	if !w.Backlogged {
		held.least = l.least
	}
	l.add(held)
}

func (l *line) add(r heldRefusal) {
	if len(l.held) == 0 {
		l.since = r.since
	}
	l.held = append(l.held, r)
}

// lineFor returns where a connection's refusal must wait, or nil if it may leave now.
func (h *refusals) lineFor(conn *lately, now time.Time, backlogged bool) *line {
	slot := &h.requests[conn.request%uint64(len(h.requests))]
	repeats := *slot == conn.request
	*slot = conn.request

	l := &h.own
	if conn.shared {
		l = &h.shared
	}
	retries := repeats && now.Sub(conn.refusedAt) < l.least
	if !retries && !backlogged {
		return nil
	}
	budget := h.prompt
	if conn.shared && !retries {
		budget = h.pooled
	}
	// In a backlog, refusals do not pass those that are held, or they would go on at the whole rate.
	if backlogged && len(l.held) > 0 || !budget.AllowN(now, 1) {
		return l
	}
	return nil
}

// send sends those that are due, and returns the earlier of wake and when the next is.
func (h *refusals) send(now, wake time.Time, backlogged, flooded bool) time.Time {
	for _, l := range [...]*line{&h.own, &h.shared} {
		for sent := 0; len(l.held) > 0; sent++ {
			first := l.held[0]
			hold := longestHold
			if flooded || now.Sub(l.since)%spareEvery < spareFor {
				hold = l.sparing
			}
			// One leaves early in a turn. A busy loop has few turns, so clients come back
			// no faster than it finds room for them, and an idle one has many.
			if !backlogged && sent == 0 {
				hold = first.least
			}
			if first.since.Add(hold).After(now) || sent == refusalsATurn {
				if !backlogged {
					hold = first.least
				}
				wake = loop.Sooner(wake, first.since.Add(hold))
				break
			}
			l.held[0] = heldRefusal{}
			l.held = l.held[1:]
			first.to.Reply(http.StatusTooManyRequests, first.body)
		}
	}
	return wake
}
