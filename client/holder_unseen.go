package client

import "github.com/tidemark/tidemark/internal/protocol/holdings"

// An orphan counts until a version shows it or an operator releases it. That the
// server cannot see it proves nothing: a volume may be away, or a record lost.

// unseen returns the ids that a storage may have, though it does not count them as held.
// Only a store that has been restored can have forgotten them.
func (h *Holder) unseen() []uint64 {
	if s, ok := h.cfg.Storage.(interface{ Unvouched() []uint64 }); ok && h.session.offer.Epoch != 0 {
		return s.Unvouched()
	}
	return nil
}

// claim takes for orphans those of ids that it knows nothing of, in case they are found.
func (l *ledger) claim(ids []uint64) {
	for _, id := range ids {
		_, loading := l.loading[id]
		_, unloading := l.unloading[id]
		if l.state(id) == "" && !loading && !unloading {
			l.claimed[id] = struct{}{}
		}
	}
}

// missingOrphans counts the orphans that the storage lacks for now.
func (l *ledger) missingOrphans() (n int) {
	for id := range l.claimed {
		if l.state(id) == "" {
			n++
		}
	}
	return n
}

// compareRecords takes what the store's record says of this server's orphans.
func (h *Holder) compareRecords(verified holdings.Message) {
	if verified.Text == holdings.NoOrphans {
		h.trustRecord(verified.Version == 0)
	} else if h.state.Blank {
		h.cfg.Logger.Warn("the server may have had another folder before this one, with orphans in it; to drain or retire it without force, release them",
			"request", "DELETE "+HoldingsPath+"/orphans")
	}
}

// trustRecord notes that the holder's own record of its orphans is whole, for good or until the next restore.
func (h *Holder) trustRecord(untilRestore bool) {
	if next := h.state; next.Blank {
		next.Blank, next.Seen = false, h.seen
		next.Substitute = untilRestore
		h.save(next)
	}
}
