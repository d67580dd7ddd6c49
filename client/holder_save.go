package client

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// stateWriter brings holder.json up to the holder's state. A sync can take seconds, in which beats and
// reports of progress must go on. So it is made without the holder's lock, and only unloads wait for it.
type stateWriter struct {
	write func(*holderState) error
	due   chan struct{} // Has room for one signal.
	turn  sync.Mutex    // Held through a write.
	// saved counts the states, needed is the last that unloads wait for, and written is the last on disk. The holder's lock guards them.
	saved, needed, written uint64
}

// save is [Holder.saveInPassing], and holds up unloads until the state is on disk.
func (h *Holder) save(next holderState) {
	h.saveInPassing(next)
	h.file.needed = h.file.saved
}

// saveInPassing makes next the state, with the orphans and fates as they are now, and has it written soon.
func (h *Holder) saveInPassing(next holderState) {
	next.Fates = h.ledger.fatesToSave(time.Now())
	next.Orphans, next.Committed = h.ledger.unadopted(), h.ledger.committed
	next.Unfinished = slices.Sorted(maps.Keys(h.ledger.unfinished))
	next.Parting = h.ledger.described(next.Unfinished)
	next.Rewound = h.rewound && len(next.Orphans) > 0
	h.state, h.savedAt = next, time.Now()
	h.saveAfter = saveSeenEvery - rand.N(saveSeenEvery/2) // Or servers that once saved together would always do so.
	h.seen, h.rewound = next.Seen, next.Rewound
	h.file.saved++
	select {
	case h.file.due <- struct{}{}:
	default:
	}
}

func (h *Holder) isWritten() bool { return h.file.written >= h.file.needed }

// keepWritten writes each state that is saved, and tries again after a failure.
func (h *Holder) keepWritten(ctx context.Context) {
	for retry := (<-chan time.Time)(nil); ; {
		select {
		case <-ctx.Done():
			return
		case <-h.file.due:
		case <-retry:
		}
		if !h.writeState() {
			retry = time.After(time.Second)
		}
	}
}

// writeState is called without the lock.
func (h *Holder) writeState() (ok bool) {
	h.file.turn.Lock()
	defer h.file.turn.Unlock()
	h.mu.Lock()
	state, number, written := h.state, h.file.saved, h.file.written == h.file.saved
	h.mu.Unlock()
	if written {
		return true
	}
	if err := h.file.write(&state); err != nil {
		h.cfg.Logger.Error("unloads may have to wait until the holder's state can be saved", "error", err)
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.file.written = number
	h.ledger.fates.noteWritten(number)
	return true
}

// saveLast writes what has waited for its turn, as the holder stops.
func (h *Holder) saveLast() {
	h.mu.Lock()
	if next := h.state; !h.sightingsSaved() || !h.orphansSaved() || !h.unfinishedSaved() || h.summary != next.Summary || h.ledger.fates.unsaved || len(h.ledger.fates.unknown) > 0 {
		next.Seen = h.seen
		next.Summary = h.summary
		h.save(next)
	}
	h.mu.Unlock()
	h.writeState()
}
