package hub

import (
	"errors"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
)

// SetAncestry takes the result of a read that began at the given time.
func (h *Hub) SetAncestry(began bootclock.Instant, a logentry.Ancestry) {
	h.ancestry = a
	h.ancestryAt = began
}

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
	switch mark := s.report.Mark; {
	case mark.Version == 0 || mark.Version < h.ancestry.Epoch:
		return feedwire.Untold
	case floor.Version > h.ancestry.Through || h.ancestryAt <= s.joinedAt: // The store may have gone back since that read.
		return feedwire.Unchecked
	case !h.ancestry.Accepts(floor, mark):
		return feedwire.Forked
	}
	return feedwire.Untold
}

// laterMark returns a mark for a floor that the log continues, or none if the follower's is as good.
func (h *Hub) laterMark(report *feedwire.Ask) logentry.Mark {
	version := min(report.Floor, h.ancestry.Through)
	if version <= report.Mark.Version {
		return logentry.Mark{}
	}
	return h.ancestry.Mark(version)
}
