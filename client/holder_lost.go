package client

import (
	"crypto/rand"
	"slices"
	"time"
)

// Lost tells the store that the storage no longer has these replicas, as after
// a disk error. They go offline until they have been loaded again.
func (h *Holder) Lost(ids ...uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.ledger.lose(ids, time.Now()) {
		return // As when they are being unloaded.
	}
	h.peer.Incarnation = rand.Text() // Voids confirmations that are not yet committed.
	if !h.comeback.patient() {
		h.comeBack()
	}
	for l := range h.links {
		h.drop(l)
	}
}

// Found undoes [Holder.Lost], for replicas that the storage has again without a load. Each counts
// as released until the store orders it, or as an orphan if it was one. An id that the holder has,
// or is loading or unloading, is ignored, so the call may be repeated.
func (h *Holder) Found(ids ...uint64) {
	h.mu.Lock()
	taken := h.ledger.find(ids, h.graceEnd())
	h.offerOrphans(taken)
	h.mu.Unlock()
	h.noteGrowing(taken)
	h.Recheck(taken...) // An unload may have ended since the caller looked.
}

// Recheck calls [Holder.Lost] for those of ids that the holder counts as held, and the storage lacks.
func (h *Holder) Recheck(ids ...uint64) {
	h.mu.Lock()
	lost := slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return h.ledger.state(id) == "" })
	h.mu.Unlock()
	h.Lost(slices.DeleteFunc(lost, func(id uint64) bool {
		_, held := h.cfg.Storage.Lookup(id)
		return held
	})...)
}
