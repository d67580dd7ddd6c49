package follower

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/placement"
)

// An excerpt has a position at each end, and between them only deltas: all of them
// for a follower of every table, and otherwise those that concern it. So two things
// are proved in other ways than with entries.
//
//	the content    by the digest at the end: of the whole, or of the servers and the
//	               follower's tables, which a member works out for it
//	its freshness  by a member's word that the copy's position is in its log, at or
//	               after the head that the same member read from a quorum

// onExcerpt applies what continues the copy.
func (m *Machine) onExcerpt(i int, x *feedwire.Excerpt) {
	have := m.copy.position.Version
	if !m.noteDelivery(&m.members[i], x.After, x.Through, x.Size()) || x.Through.Version <= have {
		return
	}
	next, err := m.applyExcerpt(x)
	if err != nil {
		m.repair(x.Through.Version, err)
		return
	}
	midBacklog := len(m.tables) > 0 && !x.Part.Given
	m.copy.excerpted = len(m.tables) > 0
	m.copy.checked = m.copy.checked || !midBacklog
	m.copy.midBacklog = midBacklog
	m.moveCopy(x.Through, next)
	m.noteMark(x.Mark)
	m.extendTrail(x.Through.Version-have, x.Through.Hash)
}

func (m *Machine) applyExcerpt(x *feedwire.Excerpt) (*placement.Snapshot, error) {
	if versions := x.Through.Version - x.After.Version; len(m.tables) == 0 && versions != uint64(len(x.Deltas)) {
		return nil, fmt.Errorf("%d deltas for the %d versions after %d", len(x.Deltas), versions, x.After.Version)
	}
	s := m.copy.snapshot
	for _, encoded := range x.Deltas {
		d, err := placement.DecodeLean(encoded)
		if err != nil {
			return nil, fmt.Errorf("after version %d: %w", s.Version(), err)
		}
		if d.Version <= m.copy.position.Version {
			continue
		}
		if d.Version <= s.Version() || d.Version > x.Through.Version {
			return nil, fmt.Errorf("version %d is out of place in an excerpt", d.Version)
		}
		s, err = m.step(m.skipTo(s, d.Version-1), d, len(encoded), (*placement.Snapshot).ApplyExcerpt)
		if err != nil {
			return nil, err
		}
	}
	s = m.skipTo(s, x.Through.Version).WithOthers(x.Digest)
	if s.Digest() != x.Digest {
		return nil, fmt.Errorf("%w at version %d: built %016x, want %016x", placement.ErrDigest, s.Version(), s.Digest(), x.Digest)
	}
	return s, m.checkPart(s, x.Part)
}

// skipTo passes over versions that change nothing here.
func (m *Machine) skipTo(s *placement.Snapshot, version uint64) *placement.Snapshot {
	if s.Version() == version {
		return s
	}
	if !m.recording() {
		return s.WithVersion(version)
	}
	// A retry may name any version, since another router may have stopped at it.
	var nothing placement.Delta
	for s.Version() < version {
		next := s.WithVersion(s.Version() + 1)
		m.applied(s, &nothing, next)
		s = next
	}
	return s
}

// checkPart compares s with a member's digest of the same tables, if it gave one.
func (m *Machine) checkPart(s *placement.Snapshot, want feedwire.Part) error {
	if !want.Given {
		return nil
	}
	if got := s.DigestOf(m.tables); got != want.Digest {
		return fmt.Errorf("its tables have digest %016x at version %d, where the store has %016x", got, s.Version(), want.Digest)
	}
	return nil
}

// answer is a head that a member has proved, and when the question was asked.
type answer struct {
	askedAt bootclock.Instant
	head    uint64
}

// noteAnswer keeps a proof whose head the copy may pass without seeing its hash.
func (m *Machine) noteAnswer(mem *member, a answer) {
	mem.answers = slices.DeleteFunc(mem.answers, func(old answer) bool { return m.now.Sub(old.askedAt) >= StaleAfter })
	mem.answers = append(mem.answers, a)
}

// onKnown takes a member's word that a position is in its log. Every head that
// it has named up to there is then in the copy's history too.
func (m *Machine) onKnown(mem *member, known logentry.Position) {
	if known == (logentry.Position{}) || !m.passed(known) {
		return
	}
	for len(mem.answers) > 0 && mem.answers[0].head <= known.Version {
		m.proofs.vouchedAt = max(m.proofs.vouchedAt, mem.answers[0].askedAt)
		mem.answers = mem.answers[1:]
	}
}
