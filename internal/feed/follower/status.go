package follower

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// Counters only grow.
type Counters struct {
	Deltas, DeltaBytes   uint64
	Churn                uint64 // an estimate of the bytes that deltas have made garbage of
	Switches             uint64 // of the source, while the old one was connected
	Repairs              uint64 // times that the served copy was in doubt
	Rejected             uint64 // copies found wrong
	FromStore, FromPeers uint64 // checkpoints fetched
}

// MemberStatus is one member as the follower sees it.
type MemberStatus struct {
	Name      string
	Connected bool
	Source    bool
	Version   uint64
	Fault     error // why it cannot be used, or cannot prove freshness
}

// Status is the machine's account of itself.
type Status struct {
	Counters
	Floor   feedwire.Floor
	Members []MemberStatus
	// Waiting says what stands between the working copy and queries, if anything does.
	Waiting string
	// ContactAt is when it last had a proof or a part of the log, by any way.
	ContactAt bootclock.Instant
}

var (
	errNoQuorum = errors.New("cannot reach a quorum")
	errNoAnswer = errors.New("no answer yet")
)

// Status describes the machine as of its last input.
func (m *Machine) Status() Status {
	s := Status{Counters: m.counters, Floor: m.floor, Waiting: m.waiting(), ContactAt: m.contact.at, Members: make([]MemberStatus, len(m.members))}
	for i, mem := range m.members {
		fault := mem.fault
		switch {
		case fault != nil:
		case !mem.answered:
			fault = errNoAnswer
		case !m.live(i):
			fault = errSilent
		case m.refuses(i) && mem.refusal.diverged:
			fault = errOtherHistory(mem.refusal.after.Version)
		case mem.provedAt == 0 || m.now.Sub(mem.provedAt) >= hangupAfter:
			fault = errNoQuorum
		}
		s.Members[i] = MemberStatus{Name: mem.name, Connected: m.live(i), Source: m.source.member == i, Version: mem.served, Fault: fault}
	}
	return s
}

func (m *Machine) waiting() string {
	var why string
	switch c := &m.copy; {
	case c.admitted:
		return ""
	case m.floor.Lost && m.unproven:
		return fmt.Sprintf("the store may have lost version %d, which was already served", m.floor.Version)
	case m.floor.Lost:
		return fmt.Sprintf("the store has lost version %d, which was already served", m.floor.Version)
	case !m.restored:
		why = "reading the checkpoint on disk"
	case m.transfer.fetching:
		why = "fetching a checkpoint"
	case c.snapshot == nil:
		why = "waiting to fetch a checkpoint"
	case c.position.Version < m.floor.Version:
		why = fmt.Sprintf("at version %d, below version %d that was already served", c.position.Version, m.floor.Version)
	default:
		why = fmt.Sprintf("at version %d, waiting for the store's head", c.position.Version)
	}
	if m.transfer.fault != nil {
		why += " after: " + m.transfer.fault.Error()
	}
	return why
}
