package follower

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/placement"
)

var errForeignCheckpoint = errors.New("the checkpoint is not from the store's history")

// install makes a checkpoint the working copy. It is not trusted yet.
func (m *Machine) install(p logentry.Position, s *placement.Snapshot) {
	m.copy = working{position: p, snapshot: s}
	m.proofs.restartTrail(p.Hash)
	m.ask(none)
}

// leastReplay is so much log as takes about as long as asking for a checkpoint does.
const leastReplay = 4 << 20

// worthReplaying returns the bytes of log that cost as much as to fetch the like of s.
func worthReplaying(s *placement.Snapshot) uint64 {
	bytes := leastReplay
	for t := range s.Tables() {
		bytes += segmentBytes * t.Len()
	}
	return uint64(bytes)
}

// replayedTooMuch reports whether a restart has spent on the log what a checkpoint would cost.
// How much log is left is unknown, so fetching now takes at most twice as long as the better choice.
// A fetched copy is never given up in this way, or a busy store could keep a follower fetching.
func (m *Machine) replayedTooMuch() bool {
	return m.copy.replayUntil != 0 && m.counters.DeltaBytes > m.copy.replayUntil && m.view.Snapshot == nil && !m.copy.nearsService()
}

// discard gives up the working copy, so that a checkpoint is fetched.
func (m *Machine) discard() {
	m.copy = working{}
	m.proofs.restartTrail()
	m.unsubscribe()
}

// reject discards a copy that is wrong.
func (m *Machine) reject(cause error) {
	m.counters.Rejected++
	m.discard()
	m.transferFailed(cause)
}

// compareDigest takes the store's digests for the copy's own position.
func (m *Machine) compareDigest(whole uint64, part feedwire.Part) {
	cause := m.checkPart(m.copy.snapshot, part)
	if got := m.copy.snapshot.Digest(); got != whole {
		cause = fmt.Errorf("digest %016x at version %d, where the store has %016x", got, m.copy.position.Version, whole)
	}
	if cause != nil {
		m.distrust(cause)
		m.reject(cause)
		return
	}
	if part.Given || !m.copy.excerpted {
		m.copy.checked = true
		m.copy.midBacklog = false
	}
}

// repair handles entries that did not lead to their digest. The damage may be in
// the deltas as decoded, in the new copy or in the old one. Fetching the deltas
// again is cheap and mends the first two, so a checkpoint is the second resort.
func (m *Machine) repair(version uint64, cause error) {
	m.distrust(cause)
	if !m.copy.checked || m.copy.failedAt != 0 {
		m.reject(cause)
		return
	}
	m.copy.failedAt = version
	m.copy.unjoin()
	other := m.pick(m.source.home, m.copy.position.Version) // the damage may be in the source's memory
	m.unsubscribe()
	m.subscribe(other)
}

// Damaged reports that a published snapshot no longer matches its own digest.
func (m *Machine) Damaged(now bootclock.Instant, cause error) {
	m.advance(now)
	if m.view.Snapshot != nil {
		m.refuse(cause)
	}
	if m.copy.admitted || m.copy.failedAt != 0 { // it descends from what was published
		m.reject(cause)
	}
	m.settle()
}

// distrust stops queries if the copy that they see is the one in doubt.
func (m *Machine) distrust(cause error) {
	if m.copy.admitted {
		m.refuse(cause)
	}
}

func (m *Machine) refuse(cause error) {
	m.counters.Repairs++
	m.view = View{Position: m.view.Position, Refusal: ErrRepairing, ProvenAt: m.view.ProvenAt}
	m.transfer.fault = cause
	m.env.Publish(m.view)
}
