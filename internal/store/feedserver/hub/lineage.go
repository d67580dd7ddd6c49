package hub

import (
	"errors"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
)

// lineage compares the log with the newest position that a follower has served.
func (h *Hub) lineage(report *feedwire.Ask) feedwire.Lineage {
	floor := report.Position
	if floor.Version < report.Floor {
		floor = logentry.Position{Version: report.Floor, Hash: report.FloorHash}
	}
	switch {
	case floor.Version < h.Epoch:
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
		return feedwire.Untold
	default:
		return feedwire.Behind
	}
}
