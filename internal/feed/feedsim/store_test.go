package feedsim

import (
	"errors"
	"math"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/testkit"
)

// store is consensus, reduced to what it guarantees, and the record of the truth.
type store struct {
	log      feedtest.Log
	epoch    feedtest.Log // where the epoch began
	versions map[uint64]*committed
	acks     []ack // in order of time and of version
	stint    logentry.Stint
	ancestry logentry.Ancestry
	electing bool
	idle     bool // nobody writes
}

type committed struct {
	feedtest.Log
	entry logentry.Entry
	at    bootclock.Instant
}

type ack struct {
	version uint64
	at      bootclock.Instant
}

type member struct {
	process
	index    int
	history  *history.History
	hub      *hub.Hub
	sieve    *hub.Sieve
	isolated bool          // from the other members
	lag      time.Duration // of its feed; its quorum reads still work
	lastRead logentry.Position
	holds    int
}

func (m *member) voting() bool { return m.running() && !m.isolated }

func (w *world) hasQuorum() bool {
	n := 0
	for _, m := range w.members {
		if m.voting() {
			n++
		}
	}
	return 2*n > len(w.members) && !w.store.electing
}

func (w *world) write() {
	s := &w.store
	if !w.hasQuorum() {
		s.stint = logentry.Stint{}
		return
	}
	if s.idle {
		return
	}
	entry := s.log.Append(s.log.Random(w.rand))
	s.versions[entry.Version] = &committed{s.log, entry, w.now}
	s.record(entry)
	for _, m := range w.members {
		w.after(m.lag+w.upTo(4*ms), func() { w.learn(m) })
	}
}

// record keeps no prints, so that only marks can show a floor to be the store's.
func (s *store) record(entry logentry.Entry) {
	s.stint, _ = s.stint.Extend([]logentry.Entry{entry})
	if s.stint.First == entry.Position() {
		s.ancestry.Stints = append(s.ancestry.Stints, s.stint.First)
	}
}

// readAncestry is as of the newest version, which a real member's is a moment later.
func (w *world) readAncestry(m *member) {
	a := w.store.ancestry
	a.Epoch, a.Through = w.store.epoch.Position.Version, w.store.log.Position.Version
	m.hub.SetAncestry(w.now, a)
}

// learn brings a member up to date, and acknowledges what a quorum can now serve.
func (w *world) learn(m *member) {
	s := &w.store
	head, _ := m.history.Head()
	if !m.voting() {
		return
	}
	w.readAncestry(m)
	if head == s.log.Position {
		return
	}
	if head.Version < s.epoch.Position.Version {
		testkit.Check(m.history.Reset(s.epoch.Position, nil, s.epoch.Snapshot))
		head = s.epoch.Position
	}
	for c := s.versions[head.Version+1]; c != nil && w.now.Sub(c.at) >= m.lag; c = s.versions[head.Version+1] {
		testkit.Check(m.history.Publish([]logentry.Entry{c.entry}, c.Snapshot))
		head = c.Position
	}
	m.history.Trim(w.keep, math.MaxInt64)
	m.hub.Advance()
	for v := max(s.acks[len(s.acks)-1].version+1, s.epoch.Position.Version); v <= head.Version; v++ {
		n := 0
		for _, other := range w.members {
			if p, _ := other.history.Head(); p.Version >= v {
				n++
			}
		}
		if 2*n > len(w.members) {
			s.acks = append(s.acks, ack{v, w.now})
		}
	}
}

func (w *world) startMember(m *member) {
	m.alive = true
	m.sieve = hub.NewSieve()
	m.hub = hub.New(countingSource{m.history, m, w})
	w.readAncestry(m)
	life := m.life
	w.tick(&m.process, hub.TickEvery, func() {
		w.learn(m)
		if read := m.hub.Tick(w.now); read != 0 {
			w.quorumRead(m, life, read)
		}
		if m.hub.StartSurvey() {
			w.survey(m, life)
		}
	})
}

// survey returns the highest version acknowledged as of its start, the weakest that it may.
func (w *world) survey(m *member, life int) {
	highest, err := w.ackedBefore(w.now+1), error(nil)
	if w.bug == forgetsAcks {
		highest = 0
	}
	if !m.voting() || !w.hasQuorum() {
		err = errNoQuorum
	}
	w.after(w.upTo(5*ms), func() { m.do(life, func() { m.hub.SurveyDone(highest, err) }) })
}

var errNoQuorum = errors.New("no quorum")

// quorumRead returns the head as of its start, the weakest that it may.
func (w *world) quorumRead(m *member, life int, read uint64) {
	head, err, took := w.store.log.Position, error(nil), w.upTo(5*ms)
	switch {
	case w.bug == readsLocally:
		head, _ = m.history.Head()
	case !m.voting() || !w.hasQuorum():
		err, took = errNoQuorum, w.upTo(hub.ReadTimeout)
	case w.bug == reusesRead:
		head, m.lastRead = m.lastRead, head
	case w.rand.IntN(50) == 0:
		took = w.upTo(600 * ms)
	}
	w.after(took, func() { m.do(life, func() { m.hub.ReadDone(read, head, err) }) })
}

func (w *world) killMember(m *member) {
	m.die()
	m.holds = 0
	head, snapshot := m.history.Head()
	base := w.store.versions[m.history.Extent().Oldest]
	entries, _ := m.history.After(base.Position, math.MaxInt)
	m.history = history.New(head, snapshot) // without the old holds
	testkit.Check(m.history.Reset(base.Position, entries, snapshot))
	for _, n := range w.followers {
		if c := n.paths[m.index].conn; c != nil {
			c.closeDown()
		}
	}
}

// restore starts a new epoch from the content of an earlier version.
func (w *world) restore() {
	s := &w.store
	backup := s.versions[s.acks[w.rand.IntN(len(s.acks))].version]
	version := s.log.Position.Version + 1000
	s.log = feedtest.Log{Position: logentry.Genesis("sim", version), Snapshot: backup.Snapshot.WithVersion(version)}
	s.epoch, s.versions[version] = s.log, &committed{Log: s.log, at: w.now}
}

// countingSource lets the checks see holds that are never released.
type countingSource struct {
	*history.History
	member *member
	w      *world
}

func (s countingSource) Hold(version uint64) func() {
	if s.w.bug == ignoresHold {
		return func() {}
	}
	release := s.History.Hold(version)
	s.member.holds++
	return func() {
		release()
		s.member.holds--
	}
}
