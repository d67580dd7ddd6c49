package server

// The store has another server delete a copy on this one's word that it has the segment. That word is
// as old as the last look at every file, since the scrub may take hours to reach one that has gone.

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

const (
	// lookPause keeps the word well within wordLife, the time for which the store takes it.
	lookPause = 500 * time.Millisecond
	wordLife  = 3 * holdings.BeatEvery
)

// look gives up the copies whose files have gone or changed. It reads only those that something has written to.
func (e *engine) look(ctx context.Context) {
	began := bootclock.Now()
	defer e.sweeper.enter()()
	var trouble error
	for id := range e.held.Range {
		if r := e.replica(id.(uint64)); r != nil {
			if err := e.verify(ctx, e.checkFiles, r); err != nil && e.replica(r.ID) != nil {
				trouble = err // Nothing is known of that copy, and it still counts.
			}
		}
	}
	if trouble == nil {
		e.lookedAt.Store(int64(began))
		if took := bootclock.Now().Sub(began); took > wordLife {
			trouble = fmt.Errorf("a look at them took %v", took)
		}
	}
	if ctx.Err() == nil {
		e.noteLook(trouble)
	}
}

// noteLook logs when the server stops or starts to vouch. The store's refusals name only a segment that has no confirmed copy.
func (e *engine) noteLook(trouble error) {
	switch was := e.lookFailed.Swap(trouble != nil); {
	case trouble != nil && !was:
		e.logger.Warn("cannot vouch for this server's files, so unloads and drains that count on them wait", "error", trouble)
	case trouble == nil && was:
		e.logger.Info("vouching for this server's files again")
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
