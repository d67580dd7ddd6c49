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
	if h.unmarked != nil {
		h.Advance()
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
	case floor.Hash == logentry.Hash{} && !report.Lost:
		return feedwire.Untold
	case !h.loaded:
		return feedwire.Behind
	case floor.Hash == logentry.Hash{}:
		return h.checkNumber(s, floor.Version)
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

// canJudge reports whether the ancestry reaches a version, and is from after the session began. The store may have gone back before that.
func (h *Hub) canJudge(s *Session, version uint64) bool {
	return version <= h.ancestry.Through && h.ancestryAt > s.joinedAt
}

// checkNumber judges a floor that has no hash. The releases that wrote those recorded no stints,
// so if the version is in one, it may have been lost and issued again. Nothing tells that from members that were upgraded first.
func (h *Hub) checkNumber(s *Session, floor uint64) feedwire.Lineage {
	if !h.canJudge(s, floor) {
		return feedwire.Unchecked
	}
	checkpoint := s.report.Held
	_, err := h.source.After(checkpoint, 1)
	if h.ancestry.InAStint(floor) || checkpoint != (logentry.Position{}) && errors.Is(err, history.ErrDiverged) {
		return feedwire.Unproven
	}
	return feedwire.Continued
}

// checkMark stands in for a hash that has been trimmed away.
func (h *Hub) checkMark(s *Session, floor logentry.Position) feedwire.Lineage {
	if !h.canJudge(s, floor.Version) {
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
