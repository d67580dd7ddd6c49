package follower

import (
	"fmt"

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
		return fmt.Errorf("version %d was served, but the store's log cannot be compared with it, and nothing shows that it had it; "+
			"if it has lost changes, restore it, and otherwise stop this follower and delete its floor and checkpoint", m.floor.Version)
	case m.floor.Lost:
		return errOtherHistory(m.floor.Version)
	}
	return nil
}

// restoreFloor takes what the checkpoint on disk says, which is zero if there is none. Only served
// versions are saved, so it stands in for a floor whose file is missing or behind.
func (m *Machine) restoreFloor(saved feedwire.Label) {
	if saved.Position.Version >= m.floor.Version && saved.Position.Hash != (logentry.Hash{}) {
		m.floor.Position = saved.Position
	}
	if saved.Mark.Version > m.floor.Mark.Version {
		m.floor.Mark = saved.Mark
	}
	// A floor of the first format is only a number, which any history may have reached. A member must vouch for it.
	if m.floor.Version > 0 && m.floor.Hash == (logentry.Hash{}) {
		m.floor.Lost, m.unproven = true, true
	}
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
	}
}

func errOtherHistory(version uint64) error {
	return fmt.Errorf("the store has another history at version %d; restore it to start a new epoch", version)
}
