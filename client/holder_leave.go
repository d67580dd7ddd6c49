package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// leave is the store's word that a replica may be unloaded. Its stand-ins can be lost at any
// time, so it lasts for [holdings.LeaveLife], and no longer than the session on its link.
type leave struct {
	link  *holderLink
	term  uint64
	until holdings.Stamp
	last  bool // The replica has been ordered since.
}

var errNoLeave = errors.New("the store's leave to unload has lapsed, and it has given no other")

// A refusal has no message, so an unload waits for renewalWait to hear of a new leave.
const renewalWait, renewalPoll = 3 * time.Second, 10 * time.Millisecond

// leaveIn reads an Unload. The last release stamps none.
func (h *Holder) leaveIn(m holdings.Message) leave {
	return leave{link: h.session, term: h.term, until: cmp.Or(m.Stamp, h.session.Now()).Add(holdings.LeaveLife)}
}

// checkLeave returns nil if the replicas may be deleted now. If their leave has
// lapsed it asks for another, so that a storage gets to delete however long it has waited.
func (h *Holder) checkLeave(ctx context.Context, ids []uint64) error {
	if h.hasLeave(ids) {
		return nil
	}
	h.mu.Lock()
	if h.session != nil && h.settleEpoch() {
		h.describe(holdings.Ask, ids, func() {})
	}
	h.mu.Unlock()
	for began := time.Now(); time.Since(began) < renewalWait && backoff.Sleep(ctx, renewalPoll); {
		if h.hasLeave(ids) {
			return nil
		}
	}
	return errNoLeave
}

func (h *Holder) hasLeave(ids []uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.session == nil {
		return false
	}
	now := h.session.Now()
	return !slices.ContainsFunc(ids, func(id uint64) bool {
		l := h.ledger.leaves[id]
		return !h.isCurrent(l) || now > l.until
	})
}

func (h *Holder) isCurrent(l leave) bool { return l.link == h.session && l.term == h.term }

// isRenewable reports whether another leave may follow. After an order, or in another session, a replica is owed a new grace period.
func (h *Holder) isRenewable(l leave) bool { return h.isCurrent(l) && !l.last }
