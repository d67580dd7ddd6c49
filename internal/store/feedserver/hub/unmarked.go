package hub

import (
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/placement"
)

// unmarked is a head that waits for the next read of the stints.
type unmarked struct {
	position logentry.Position
	snapshot *placement.Snapshot
}

// servable returns the latest head that may be served, or no snapshot.
//
// A stint may have begun just after the last read. A follower that left with a version
// past that stint's prints could never show it to be the store's.
func (h *Hub) servable() (logentry.Position, *placement.Snapshot) {
	position, snapshot := h.source.Head()
	if snapshot == nil || !h.loaded || h.ancestryAt == 0 || h.ancestry.Covers(position.Version) {
		h.unmarked = nil
		return position, snapshot
	}
	// The head may outrun every read, so the one that waits is kept until its turn.
	switch waiting := h.unmarked; {
	case waiting == nil:
		h.unmarked = &unmarked{position, snapshot}
	case h.ancestry.Covers(waiting.position.Version):
		h.unmarked = &unmarked{position, snapshot}
		return waiting.position, waiting.snapshot
	}
	return logentry.Position{}, nil
}
