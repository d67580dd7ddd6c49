package client

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// describe sends the session what the storage knows of some replicas, and then
// calls done under the lock. A storage may be busy for seconds, and may call
// [Holder.Lost] meanwhile, so it is never called with the lock held.
func (h *Holder) describe(kind holdings.Kind, ids []uint64, done func()) {
	session := h.session
	h.tasks.Go(func() {
		m := holdings.Message{Kind: kind}
		for _, id := range ids {
			if r, ok := h.cfg.Storage.Lookup(id); ok {
				r.ID = id
				m.Segments = append(m.Segments, holdings.Segment(r))
			}
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.session == session && len(m.Segments) > 0 {
			session.Send(m)
		}
		done()
	})
}

func (h *Holder) askToUnload() {
	if h.asking {
		return
	}
	now := time.Now()
	if ids := h.ledger.toAsk(now, now.Add(h.grace/4)); len(ids) > 0 {
		h.asking = true
		h.describe(holdings.Ask, ids, func() { h.asking = false })
	}
}

// unload gives up those of ids that are still due. They count as gone from now
// on, and an order for one of them waits until the storage has finished.
func (h *Holder) unload(ctx context.Context, ids []uint64) {
	now := time.Now()
	ids = slices.DeleteFunc(ids, func(id uint64) bool { return !h.ledger.isDue(id, now) })
	if len(ids) == 0 {
		return
	}
	h.ledger.startUnload(ids)
	h.tasks.Go(func() { h.runUnload(ctx, ids) })
}

// runUnload calls the storage, without the lock.
func (h *Holder) runUnload(ctx context.Context, ids []uint64) {
	var left []uint64
	err := h.cfg.Storage.Unload(slices.Clone(ids))
	if err != nil {
		h.cfg.Logger.Warn("an unload failed, and will be tried again", "replicas", len(ids), "error", err)
		left, _ = h.splitByLookup(ids)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.noteUnload(ids, err)
	h.endUnload(ctx, ids, left)
}

func (h *Holder) endUnload(ctx context.Context, ids, left []uint64) {
	h.load(ctx, h.ledger.endUnload(ids, left, time.Now().Add(h.grace/4)), 0)
}

func (h *Holder) splitByLookup(ids []uint64) (found, gone []uint64) {
	for _, id := range ids {
		if _, ok := h.cfg.Storage.Lookup(id); ok {
			found = append(found, id)
		} else {
			gone = append(gone, id)
		}
	}
	return found, gone
}
