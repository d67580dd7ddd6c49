package follower

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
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
			m.floor.Lost, m.unproven = true, false
		case h.Lineage == feedwire.Unproven:
			m.floor.Lost, m.unproven = true, true
		case h.Lineage == feedwire.Continued || h.Lineage == feedwire.Restored:
			m.floor.Lost = false
		}
	}
	switch {
	case wentBack:
		return fmt.Errorf("the store has gone back to version %d, and version %d was already served; restore it to start a new epoch", h.Quorum.Version, q.floor)
	case m.floor.Lost && m.unproven:
		return fmt.Errorf("the store's log is trimmed past version %d, and nothing shows that it had it; "+
			"if it has lost changes, restore it, and otherwise stop this follower and delete its floor and checkpoint", m.floor.Version)
	case m.floor.Lost:
		return errOtherHistory(m.floor.Version)
	}
	return nil
}

// noteMark takes a mark of the copy's own history.
func (m *Machine) noteMark(mark logentry.Mark) {
	if mark.Version > m.copy.mark.Version {
		m.copy.mark = mark
	}
}

// raiseFloor records that the copy is served.
func (m *Machine) raiseFloor() {
	m.floor.Position = m.copy.position
	if m.copy.mark.Version > m.floor.Mark.Version && !m.floor.Lost {
		m.floor.Mark = m.copy.mark
		m.floor.Inferred = false
	}
	// In an upgrade the leader may record stints of which such a member says nothing, however long it is followed.
	if m.floor.Mark.Version < m.floor.Version && slices.ContainsFunc(m.members, func(mem member) bool { return mem.unmarked }) {
		m.floor.Inferred = true
	}
}

func errOtherHistory(version uint64) error {
	return fmt.Errorf("the store has another history at version %d; restore it to start a new epoch", version)
}
