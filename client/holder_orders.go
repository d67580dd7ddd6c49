package client

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// obey carries out one message of the current session, under the lock.
func (h *Holder) obey(ctx context.Context, m holdings.Message) {
	switch m.Kind {
	case holdings.Load:
		// A term begins with a version, so a store that forgets the term may have forgotten this order's commit.
		h.noteVersion(max(m.Version, h.session.offer.Term))
		h.queueLoads(ctx, replicasOf(m), m.Urgency) // The link's reader starts them.
	case holdings.Had:
		if sidecar, ok := h.cfg.Storage.(recognizer); ok {
			sidecar.Recognize(replicasOf(m))
		}
	case holdings.Adopt:
		h.ledger.adopt(m.IDs)
		if h.ledger.settleShown(m.IDs, m.Digest) {
			h.noteVersion(m.Version) // From now on, that alone shows a store that has forgotten them.
		}
		h.summary = holdings.Summary{Version: m.Version, Shown: m.Digest}
	case holdings.Release:
		due := h.graceEnd()
		for _, id := range m.IDs {
			h.ledger.fates.hearRelease(id)
			h.ledger.release(id, due)
		}
	case holdings.Unlisted:
		for _, id := range m.IDs {
			h.ledger.fates.hearUnlisted(id)
		}
	case holdings.Matched:
		for _, id := range m.IDs {
			h.ledger.fates.hearMatched(id)
		}
	case holdings.Unload:
		h.unload(ctx, m)
	case holdings.List:
		h.sendListing(m.Text == holdings.SpareOnly)
	case holdings.Awaited:
		h.comeback.hear(m.Digest.Count, m.Text)
		h.comeback.await(m.IDs)
	case holdings.Verified:
		h.comeback.verified()
		h.session.verified = true
		h.settleEpoch()
		h.compareRecords(m)
		h.session.Send(h.beatMessage(h.session)) // The store must know of orphans before this server can leave.
		h.offerOrphans(h.ledger.unadopted())
		h.reportDoubts()
		if !closed(h.ready) {
			h.cfg.Logger.Info("the store counts this server as up", "replicas", h.ledger.kept.Count)
			close(h.ready)
		}
	case holdings.Left:
		h.summary.Shown = holdings.Digest{} // The store goes on without this server.
		if !closed(h.left) {
			close(h.left)
		}
	}
}

func replicasOf(m holdings.Message) []SegmentInfo {
	replicas := make([]SegmentInfo, len(m.Segments))
	terms := m.Terms()
	for i, s := range m.Segments {
		replicas[i] = SegmentInfo(s)
		replicas[i].Terms = terms
	}
	return replicas
}

// sendListing answers a List. The store asks often for the spare replicas alone, so that reads no others.
func (h *Holder) sendListing(spareOnly bool) {
	var kept, spare []uint64
	if spareOnly {
		spare = h.ledger.spare()
	} else {
		kept, spare = h.ledger.list()
	}
	h.session.SendIDs(holdings.Kept, kept)
	h.session.SendIDs(holdings.Spare, spare)
	h.session.Send(holdings.Message{Kind: holdings.Listed})
}

func (h *Holder) graceEnd() time.Time { return time.Now().Add(h.grace) }
