package hub

import (
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/store/log/history"
)

const (
	// StoreSlots is how many checkpoints a member sends at once to routers, and again to onlookers.
	StoreSlots = 2
	// A crowd waits on one transfer from the member before a second is admitted, in case
	// the first receiver is slow. Routers hold queries meanwhile, so it waits only about as
	// long as a sound receiver would take: leastSeedWait and seedWaitPerSegment, up to mostSeedWait.
	leastSeedWait, mostSeedWait = 500 * time.Millisecond, 5 * time.Second
	seedWaitPerSegment          = 5 * time.Microsecond
	// landingLimit is how long the log is held for a follower that has its
	// checkpoint and yet does not get ready.
	landingLimit = 5 * time.Minute
)

type stage int

const (
	idle     stage = iota
	waiting        // for a grant
	fetching       // the log is held
	landing        // loaded, and catching up; the log is still held
)

// transfer is a session's part in the tree of checkpoint transfers. The member
// sends one follower a checkpoint, and each follower that is ready hands on its
// own to a few more, so the number ready multiplies with each round.
type transfer struct {
	stage   stage
	since   bootclock.Instant
	direct  bool
	peer    *Session // whom it fetches from; nil for the member
	grant   *feedwire.Grant
	release func()

	failed  []*Session // peers that have let it down
	uploads int
}

func (h *Hub) onWant(s *Session, direct bool) {
	h.endTransfer(s)
	s.transfer.stage, s.transfer.direct, s.report.Source = waiting, direct, false
	h.wanting = append(h.wanting, s)
}

func (h *Hub) onDone(now bootclock.Instant, s *Session, failed bool) {
	t := &s.transfer
	if t.stage != fetching || failed {
		if t.peer != nil && len(t.failed) < feedwire.Fanout {
			t.failed = append(t.failed, t.peer)
		}
		h.endTransfer(s)
		return
	}
	t.leavePeer()
	t.stage, t.since, t.failed = landing, now, nil
}

func (t *transfer) leavePeer() {
	if t.peer != nil {
		t.peer.transfer.uploads--
		t.peer = nil
	}
}

func (h *Hub) endTransfer(s *Session) {
	t := &s.transfer
	if t.stage == waiting {
		h.wanting = slices.DeleteFunc(h.wanting, func(o *Session) bool { return o == s })
	}
	if t.release != nil {
		t.release()
	}
	t.leavePeer()
	t.stage, t.grant, t.release = idle, nil, nil
}

// schedule grants what transfers it can.
func (h *Hub) schedule() {
	var sources, coming []*Session
	seedWait := h.seedWait()
	// An onlooker may keep its turn for minutes, so it takes none that a router could have, here or at a peer.
	slots := map[bool]int{false: StoreSlots, true: StoreSlots} // by whether they are for onlookers
	for _, s := range h.sessions {
		t := &s.transfer
		took := h.now.Sub(t.since)
		if t.stage == landing && took > landingLimit || t.stage == fetching && s.hello.Onlooker() && took > feedwire.OnlookerTurn {
			h.endTransfer(s)
		}
		if t.stage == fetching && t.peer == nil {
			slots[s.hello.Onlooker()]--
		}
		switch {
		case len(h.wanting) == 0 || s.hello.URL == "" || !h.connected(s):
		case t.stage >= fetching && h.now.Sub(t.since) < seedWait:
			coming = append(coming, s)
		case s.report.Source && !s.report.Stale && h.reaches(s):
			sources = append(sources, s)
		}
	}
	h.wanting = slices.DeleteFunc(h.wanting, func(s *Session) bool {
		if !h.loaded || !h.connected(s) {
			return false
		}
		onlooker := s.hello.Onlooker()
		suits := func(peer *Session) bool {
			return !s.transfer.direct && !onlooker && feedwire.Covers(peer.hello.Tables, s.hello.Tables) && !slices.Contains(s.transfer.failed, peer)
		}
		switch peer := leastBusy(sources, suits); {
		case peer != nil && peer.transfer.uploads < feedwire.Fanout:
			h.grant(s, peer)
		case peer == nil && slots[onlooker] > 0 && !slices.ContainsFunc(coming, suits):
			slots[onlooker]--
			h.grant(s, nil)
			if s.hello.URL != "" {
				coming = append(coming, s)
			}
		default:
			return false
		}
		return true
	})
}

func (h *Hub) seedWait() time.Duration {
	wait := leastSeedWait
	if len(h.wanting) == 0 || h.snapshot == nil {
		return wait
	}
	for table := range h.snapshot.Tables() {
		wait += time.Duration(table.Len()) * seedWaitPerSegment
	}
	return min(wait, mostSeedWait)
}

// reaches reports whether the log can continue from a follower's snapshot.
func (h *Hub) reaches(s *Session) bool {
	_, err := h.source.After(s.report.Position, 1)
	return err == nil || errors.Is(err, history.ErrAhead)
}

func leastBusy(sources []*Session, suits func(*Session) bool) (best *Session) {
	for _, s := range sources {
		if (best == nil || s.transfer.uploads < best.transfer.uploads) && suits(s) {
			best = s
		}
	}
	return best
}

// grant admits a transfer. The sender pins whatever it holds when the request
// arrives, which is no older than the version that the log is held from.
func (h *Hub) grant(s, peer *Session) {
	t, from := &s.transfer, h.served.Version
	t.stage, t.since, t.peer, t.grant = fetching, h.now, peer, &feedwire.Grant{}
	if peer != nil {
		peer.transfer.uploads++
		t.grant.Peer, from = peer.hello.URL, min(from, peer.report.Position.Version)
	}
	t.release = h.source.Hold(from)
	s.conn.Wake()
}
