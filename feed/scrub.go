package feed

import (
	"math/rand/v2"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
)

// scrub now and then works out the served snapshot's digests again from its
// leaves. Deltas check only what they touch, so damage to memory at rest would
// otherwise be served until the next restart.
func (l *loop) scrub() {
	snapshot := l.published().Snapshot
	if snapshot == nil || l.scrubbing || time.Now().Before(l.scrubAt) {
		return
	}
	first := l.scrubAt.IsZero() // the copy was checked as it was loaded
	l.scrubAt = time.Now().Add(l.cfg.CheckpointEvery + rand.N(l.cfg.CheckpointEvery))
	if first {
		return
	}
	l.scrubbing = true
	l.running.Go(func() {
		began := time.Now()
		err := snapshot.Verify()
		rested := time.Now().Add(restFactor * time.Since(began))
		l.post(func(now bootclock.Instant) {
			l.scrubbing = false
			if rested.After(l.scrubAt) {
				l.scrubAt = rested
			}
			if err != nil {
				l.machine.Damaged(now, err)
			}
		})
	})
}
