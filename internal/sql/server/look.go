package server

// The store has another server delete a copy on this one's word that it has the segment. That word is
// as old as the last look at every file, since the scrub may take hours to reach one that has gone.

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
)

// lookPause keeps the word well within the 3 s for which the store takes it.
const lookPause = 500 * time.Millisecond

// look gives up the copies whose files have gone or changed. It reads only those that something has written to.
func (e *engine) look(ctx context.Context) {
	began, whole := bootclock.Now(), true
	defer e.sweeper.enter()()
	for id := range e.held.Range {
		r := e.replica(id.(uint64))
		if r != nil && e.verify(ctx, e.checkFiles, r) != nil && e.replica(r.ID) != nil {
			whole = false // Nothing is known of that copy, and it still counts.
		}
	}
	if whole {
		e.lookedAt.Store(int64(began))
	}
}

// checkFiles is [replica.checkIfTouched], and writes a description that has gone again. A restart would delete the copy without it.
func (e *engine) checkFiles(r *replica) error {
	if err := r.checkIfTouched(); err != nil || r.Growing || !e.isUndescribed(r.ID) {
		return err
	}
	e.unloading.Lock()
	defer e.unloading.Unlock()
	if e.replica(r.ID) != r {
		return nil
	}
	return writeSealed(e.path(r.ID, ".json"), r)
}

// LookedAgo tells the holder how old its word for the copies is.
func (e *engine) LookedAgo() time.Duration {
	return bootclock.Now().Sub(bootclock.Instant(e.lookedAt.Load()))
}
