package hub

import (
	"errors"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
)

// SetAncestry takes the result of a read that began at the given time, unless it has a later one's.
func (h *Hub) SetAncestry(began bootclock.Instant, a logentry.Ancestry) {
	if began >= h.ancestryAt {
		h.ancestry = a
		h.ancestryAt = began
	}
}

// Ancestry returns the latest that was set.
func (h *Hub) Ancestry() logentry.Ancestry { return h.ancestry }

// lineage compares the log with the newest position that a follower has served.
func (h *Hub) lineage(s *Session) feedwire.Lineage {
	report := &s.report
	floor := report.Position
	if floor.Version < report.Floor {
		floor = logentry.Position{Version: report.Floor, Hash: report.FloorHash}
	}
	switch {
	case floor.Version < h.ancestry.Epoch:
		return feedwire.Restored
	case floor.Hash == logentry.Hash{}:
		return feedwire.Untold
	case !h.loaded:
		return feedwire.Behind
	}
	switch _, err := h.source.After(floor, 1); {
	case err == nil:
		return feedwire.Continued
	case errors.Is(err, history.ErrDiverged):
		return feedwire.Forked
	case errors.Is(err, history.ErrTrimmed):
		return h.checkMark(s, floor)
	default:
		return feedwire.Behind
	}
}

// checkMark stands in for a hash that has been trimmed away.
func (h *Hub) checkMark(s *Session, floor logentry.Position) feedwire.Lineage {
	if floor.Version > h.ancestry.Through || h.ancestryAt <= s.joinedAt { // The store may have gone back since that read.
		return feedwire.Unchecked
	}
	switch h.ancestry.Judge(floor, s.report.Mark) {
	case logentry.Parted:
		return feedwire.Forked
	case logentry.Undecided:
		return feedwire.Unproven
	default:
		return feedwire.Untold
	}
}

// markFor returns the latest mark that this member has for a version of its log. Every position
// that can become a follower's floor is sent with one, so the two reach its disk together.
func (h *Hub) markFor(version uint64) logentry.Mark {
	return h.ancestry.Mark(min(version, h.ancestry.Through))
}
