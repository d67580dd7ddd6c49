package follower

import (
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/placement"
)

const (
	// trackerWait is how long a follower waits to hear from every member before
	// it settles for a tracker that others may not have chosen.
	trackerWait = time.Second
	// directAfter is the number of failures after which other followers are given up.
	directAfter = 3
)

var transferBackoff = backoff.Policy{First: 50 * time.Millisecond, Longest: 5 * time.Second}

// transfer is the search for a checkpoint. One member, the tracker, says where
// and when to fetch it. Every follower picks the sound member with the lowest
// name, so that a crowd forms one tree, not one for each member.
type transfer struct {
	tracker   int
	fetching  bool
	fromPeer  bool
	grantedAt bootclock.Instant

	soundSince bootclock.Instant // when a member could first have been the tracker
	failures   int               // since a copy was last admitted
	notBefore  bootclock.Instant
	fault      error
}

func (m *Machine) seekCheckpoint() {
	t := &m.transfer
	if !m.restored || m.floor.Lost || m.copy.snapshot != nil || t.fetching || m.now < t.notBefore {
		return
	}
	if t.tracker != none {
		if m.now.Sub(m.members[t.tracker].provedAt) < hangupAfter {
			return
		}
		m.done(false) // The tracker has lost its quorum, so the others are leaving it too.
	}
	first, undecided := m.bestTracker()
	if first == none {
		t.soundSince = 0
		return
	}
	if t.soundSince == 0 {
		t.soundSince = m.now
	}
	if !undecided || m.now.Sub(t.soundSince) >= trackerWait {
		t.tracker = first
		m.env.Send(first, &feedwire.Want{Direct: t.failures >= directAfter})
	}
}

// bestTracker returns the sound member with the lowest name, and whether some other may yet prove sound.
func (m *Machine) bestTracker() (first int, undecided bool) {
	first = none
	for i := range m.members {
		switch mem := &m.members[i]; {
		case !m.sound(i):
			// Only a failed attempt to connect rules a member out.
			undecided = undecided || mem.up || mem.fault == nil
		case first == none || mem.name < m.members[first].name:
			first = i
		}
	}
	return first, undecided
}

func (m *Machine) onGrant(i int, g *feedwire.Grant) {
	if t := &m.transfer; t.tracker == i && !t.fetching {
		t.fetching = true
		t.grantedAt = m.now
		t.fromPeer = g.Peer != ""
		m.env.Fetch(i, g.Peer)
	}
}

// Fetched ends the transfer that Env.Fetch began.
func (m *Machine) Fetched(now bootclock.Instant, p logentry.Position, s *placement.Snapshot, err error) {
	m.advance(now)
	m.transfer.fetching = false
	m.done(err != nil)
	switch {
	case err != nil:
		m.transferFailed(err)
	case m.transfer.fromPeer:
		m.counters.FromPeers++
		m.install(p, s)
	default:
		m.counters.FromStore++
		m.install(p, s)
	}
	m.settle()
}

func (m *Machine) done(failed bool) {
	if t := &m.transfer; t.tracker != none {
		m.env.Send(t.tracker, &feedwire.Done{Failed: failed})
		t.tracker = none
	}
}

// transferFailed puts off the next attempt, by a random time that doubles.
func (m *Machine) transferFailed(cause error) {
	t := &m.transfer
	t.failures++
	t.fault = cause
	t.notBefore = m.now.Add(transferBackoff.PauseBy(m.rand.Int64N, t.failures))
}
