package client

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

const whyUnsaved = "its server cannot write " + holderFile

// awaitFates returns once holder.json knows of the orders for copies that had been given up, or false if ctx ends first.
// After a crash, an older file would pass such a copy off as one whose end is known. It is called without the lock.
func (h *Holder) awaitFates(ctx context.Context, orders []SegmentInfo) bool {
	for {
		waiting := h.saveFates(orders)
		if len(waiting) == 0 || h.writeState() {
			return true
		}
		h.mu.Lock()
		h.tell(holdings.Message{Kind: holdings.Failed, IDs: waiting, Text: whyUnsaved})
		h.mu.Unlock()
		if !backoff.Sleep(ctx, time.Second) {
			return false
		}
	}
}

// saveFates returns the ids of the orders that wait for a write.
func (h *Holder) saveFates(orders []SegmentInfo) (waiting []uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, r := range orders {
		needed := h.ledger.fates.unknown[r.ID].savedIn
		if needed > h.file.saved {
			next := h.state
			next.Seen = h.seen
			h.saveInPassing(next)
		}
		if needed > h.file.written {
			waiting = append(waiting, r.ID)
		}
	}
	return waiting
}
