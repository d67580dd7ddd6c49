package roster

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/backoff"
)

// Muster returns once each server that is listed as running has shown this term what it holds, or is no longer listed so.
// Until then the listing may be as old as the store's last outage. It also returns if ctx ends.
func (r *Roster) Muster(ctx context.Context) {
	r.mu.Lock()
	awaited := slices.Clone(r.byID)
	r.mu.Unlock()
	for {
		r.mu.Lock()
		// The list only shrinks, so servers that restart in turn cannot keep it waiting.
		awaited = slices.DeleteFunc(awaited, func(s *server) bool { return s == nil || !s.unproven() })
		r.mu.Unlock()
		if len(awaited) == 0 || !backoff.Sleep(ctx, gatherNews) {
			return
		}
	}
}

// unproven reports whether the server is listed as running only on the word of an earlier term or session.
func (s *server) unproven() bool {
	switch {
	case !s.listed || s.record.External || !s.record.Heard():
		return false
	case s.session == nil:
		return s.progress == nil // Otherwise this term has heard it within the last few seconds.
	}
	return !s.session.verified
}
