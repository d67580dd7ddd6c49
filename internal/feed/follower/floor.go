package follower

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// A store that returns from old disks may have lost changes that this follower served, and
// then the follower has their last copy. Versions alone hide that once the store has issued
// them again, and hashes once its log is trimmed. So the follower remembers what it saw, on disk
// too, and takes nothing from the store until that has the floor again or has been restored.
// For a loss that it was not there to see, it keeps a mark of its floor, which outlasts any trim.

// checkFloor takes what a proof says of the floor. An error means that it proves nothing.
func (m *Machine) checkFloor(q *question, h *feedwire.Head) error {
	wentBack := h.Quorum.Version < q.floor
	if q.floor == m.floor.Version { // Otherwise the word may be of a floor in an earlier epoch.
		switch {
		case h.Lineage == 0: // That member could never say that the store is restored.
		case wentBack || h.Lineage == feedwire.Forked:
			m.floor.Lost = true
		case h.Lineage == feedwire.Continued || h.Lineage == feedwire.Restored:
			m.floor.Lost = false
		}
	}
	if !m.floor.Lost && h.Mark.Version > m.floor.Mark.Version && h.Mark.Version <= m.floor.Version {
		m.floor.Mark = h.Mark
	}
	switch {
	case wentBack:
		return fmt.Errorf("the store has gone back to version %d, and version %d was already served; restore it to start a new epoch", h.Quorum.Version, q.floor)
	case m.floor.Lost:
		return errOtherHistory(m.floor.Version)
	}
	return nil
}

func errOtherHistory(version uint64) error {
	return fmt.Errorf("the store has another history at version %d; restore it to start a new epoch", version)
}
