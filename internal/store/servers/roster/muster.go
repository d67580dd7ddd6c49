package roster

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// musterWait is long enough for a server that runs to dial again and beat, and for one that does not to be missed.
const musterWait = deadAfter + 2*holdings.BeatEvery

// Muster returns once each server that is listed as running has shown this term what it holds, or is no longer listed so.
// Until then the listing may be as old as the store's last outage. It also returns if ctx ends.
//
// It only spares a change a needless refusal. What counts is the [Roster.Evidence] at the commit.
func (r *Roster) Muster(ctx context.Context) {
	r.mu.Lock()
	awaited := slices.Clone(r.byID)
	r.mu.Unlock()
	for began := time.Now(); ; {
		r.mu.Lock()
		// The list only shrinks, so servers that restart in turn cannot keep it waiting.
		awaited = slices.DeleteFunc(awaited, func(s *server) bool { return !r.awaitsWord(s, time.Since(began)) })
		r.mu.Unlock()
		if len(awaited) == 0 || !backoff.Sleep(ctx, gatherNews) {
			return
		}
	}
}

// awaitsWord reports whether a server is listed as running, and may soon vouch for its copies. A comparison may take any time.
func (r *Roster) awaitsWord(s *server, waited time.Duration) bool {
	if s == nil || !s.listed || s.record.External || !s.record.Heard() || r.standsIn(s) {
		return false
	}
	return waited < musterWait || s.session != nil && !s.session.verified
}
