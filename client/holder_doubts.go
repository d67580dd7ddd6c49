package client

import (
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// reportDoubts names the copies in doubt once in each session, and again when they change. The store then bars a drain
// or a retirement, unless it lists their data. It is called under the lock.
func (h *Holder) reportDoubts() {
	session := h.session
	if session == nil || !session.verified || h.reporting {
		return
	}
	ids := slices.DeleteFunc(h.ledger.doubted(), func(id uint64) bool { return h.ledger.fates.unknown[id].matched })
	var all holdings.Digest
	for _, id := range ids {
		all.Add(id)
	}
	if session.doubts != nil && *session.doubts == all {
		return
	}
	session.doubts = &all
	h.reporting = true
	slices.Sort(ids)
	h.tasks.Go(func() {
		found, _ := h.lookUpAll(ids[:min(len(ids), holdings.MostDoubts)])
		m := holdings.Message{Kind: holdings.Doubts, Digest: all}
		for _, r := range found {
			m.Segments = append(m.Segments, holdings.Segment(r))
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.session == session {
			session.Send(m)
		}
		h.reporting = false
		h.reportDoubts()
	})
}

// hearMatched takes the store's word that it lists the same data as a copy in doubt has.
func (f *fates) hearMatched(id uint64) {
	if was := f.unknown[id]; was.inDoubt {
		was.matched = true
		f.unknown[id] = was
		f.unsaved = true
	}
}
