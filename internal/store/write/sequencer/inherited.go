package sequencer

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
)

// Inherited returns the head at which this term began, once it has shown that no other
// term had begun when it was called. No other member had then told a writer of a later version.
//
// Every term commits a version before it takes a change. So it is enough that
// this one wrote every version up to a head that is read now.
func (s *Sequencer) Inherited(ctx context.Context) (uint64, error) {
	t := s.open.Load()
	if t == nil {
		return 0, errNoTerm
	}
	head, err := s.cfg.Keeper.Head(ctx)
	if err != nil {
		return 0, err
	}
	for t.written.Load() < head.Version { // Its own append may have yet to return.
		if t.ctx.Err() != nil || !backoff.Sleep(ctx, time.Millisecond) {
			return 0, errNoTerm
		}
	}
	return t.start, nil
}
