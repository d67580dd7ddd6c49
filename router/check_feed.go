package router

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/scatter"
)

// A round trip that grows holds queries briefly at first, so holds that come within spellGap count as one spell.
// One of spellLimit is a fault. The holds at an outage's start and end are shorter.
const (
	spellGap   = 500 * time.Millisecond
	spellLimit = time.Second
)

// spell is a run of holds.
type spell struct{ from, to time.Time }

// check takes for how long queries have now been held.
func (s *spell) check(now time.Time, held time.Duration) (fault string) {
	if held > 0 {
		if began := now.Add(-held); began.Sub(s.to) >= spellGap {
			s.from = began
		}
		s.to = now
	}
	if s.to.Sub(s.from) < spellLimit || now.Sub(s.to) >= spellGap {
		return ""
	}
	return "it keeps holding queries for the store"
}

func (r *Router) cutOff() bool { return r.feed.View().Age() > feedwire.CutOffAfter }

// noteOutdated takes an incomplete answer. A server that failed or was late is for checkServers. A newer version may place any other missing segment.
func (r *Router) noteOutdated(o *scatter.Outcome) {
	misplaced := func(s scatter.MissingSegment) bool {
		return s.Reason != scatter.Timeout && s.Reason != scatter.ServerFailed
	}
	if r.cutOff() && slices.ContainsFunc(o.Missing.Segments, misplaced) {
		r.outdated.Store(true)
	}
}

// checkOutdated keeps that finding until the cut ends, since a router that is out gets no more queries.
func (r *Router) checkOutdated() bool {
	if !r.cutOff() {
		r.outdated.Store(false)
	}
	return r.outdated.Load()
}
