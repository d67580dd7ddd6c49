package follower

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
)

// script drives one machine by hand, for choices that break no promise when they
// go wrong, so that the simulation would not notice. Three members answer its
// questions; deltas arrive only when a test sends them.
type script struct {
	*Machine
	log     feedtest.Log
	lastAsk uint64
	wanted  bool
	hangups int
}

func newScript(t *testing.T) *script {
	s := &script{log: feedtest.NewLog("test")}
	s.Machine = New(1, Config{Members: 3, Rand: rand.New(rand.NewPCG(1, 1))}, s)
	s.source.home = 0
	s.Restored(s.now, feedwire.Label{Position: s.log.Position}, s.log.Snapshot)
	for i := range 3 {
		s.Connected(s.now, i, fmt.Sprint("store-", i))
	}
	if s.pass(time.Second, nil); s.view.Refusal != nil || s.source.member != 0 {
		t.Fatalf("%+v", s.Status())
	}
	return s
}

func (s *script) Send(_ int, m feedwire.Message) {
	switch m := m.(type) {
	case *feedwire.Ask:
		s.lastAsk = m.ID
	case *feedwire.Want:
		s.wanted = true
	}
}
func (s *script) Hangup(int)        { s.hangups++ }
func (s *script) Fetch(int, string) {}
func (s *script) Publish(View)      {}

// pass lets time go by. If given, first stands in for member 0 at each tick.
func (s *script) pass(d time.Duration, first func(now bootclock.Instant)) {
	for end := s.now.Add(d); s.now < end; {
		s.Tick(s.now.Add(TickEvery))
		for i := range 3 {
			if i == 0 && first != nil {
				first(s.now)
				continue
			}
			s.answer(i)
		}
	}
}

// answer has a member answer the last question.
func (s *script) answer(i int) {
	s.Receive(s.now, i, &feedwire.Head{Proves: s.lastAsk, Quorum: s.log.Position, Served: s.log.Position, Digest: s.log.Snapshot.Digest()})
}

func (s *script) write() *feedwire.Entries {
	return &feedwire.Entries{List: []logentry.Entry{s.log.Append(s.log.Put("t", "s"))}}
}

func TestALongFrameIsWaitedForOnlyWhileItMoves(t *testing.T) {
	s := newScript(t)
	s.write()
	if s.pass(5*time.Second, func(now bootclock.Instant) { s.Progress(now, 0) }); s.source.member != 0 {
		t.Fatal("left a member in the middle of a large change")
	}
	if s.pass(patience, func(bootclock.Instant) {}); s.source.member == 0 {
		t.Fatal("stayed with a member that stalled")
	}
}

func TestEveryMemberIsTriedWhileNoneDelivers(t *testing.T) {
	s, tried := newScript(t), map[int]bool{}
	s.write()
	for range 3 * patience / TickEvery {
		s.pass(TickEvery, nil)
		tried[s.source.member] = true
	}
	if !tried[1] || !tried[2] {
		t.Fatalf("it tried only %v", tried)
	}
}

func TestATricklingMemberIsPassedOverButKeepsItsSession(t *testing.T) {
	s := newScript(t)
	if s.pass(2*hangupAfter, func(now bootclock.Instant) { s.Heard(now, 0, 1) }); s.hangups != 0 || s.usable(0) {
		t.Fatalf("%d hangups: %+v", s.hangups, s.Status())
	}
}

func TestAMemberIsNotAskedAgainForWhatItIsStillSending(t *testing.T) {
	s := newScript(t)
	s.write()
	s.pass(patience+2*TickEvery, nil)
	isSource := func(first func(bootclock.Instant)) (ever bool) {
		for range hangupAfter / TickEvery {
			s.pass(TickEvery, first)
			ever = ever || s.source.member == 0
		}
		return ever
	}
	if isSource(func(now bootclock.Instant) { s.Progress(now, 0) }) {
		t.Fatal("subscribed again in the middle of the frame")
	}
	if !isSource(nil) {
		t.Fatal("the member was never tried after its frame")
	}
}

func TestAFollowerGoesBackToItsOwnMember(t *testing.T) {
	s := newScript(t)
	s.Disconnected(s.now, 0, errSilent)
	s.Connected(s.now, 0, "store-0")
	if s.pass(homeAfter/2, nil); s.source.member != 1 {
		t.Fatalf("soon after leaving, its source is %d", s.source.member)
	}
	if s.pass(homeAfter, nil); s.source.member != 0 {
		t.Fatalf("long after leaving, its source is %d", s.source.member)
	}
}

func TestOneMembersShortLogCostsNoCheckpoint(t *testing.T) {
	s := newScript(t)
	gone := &feedwire.Gone{After: s.log.Position}
	entries := s.write()
	s.pass(TickEvery, nil)
	s.Receive(s.now, 0, gone)
	s.Receive(s.now, s.source.member, entries)
	if s.pass(time.Second, nil); s.wanted || s.view.Position != s.log.Position {
		t.Fatalf("%+v", s.Status())
	}

	gone = &feedwire.Gone{After: s.log.Position}
	s.write()
	s.pass(TickEvery, nil)
	for range 3 {
		s.Receive(s.now, s.source.member, gone)
	}
	if !s.wanted || !s.view.StaleAt(s.now) {
		t.Fatalf("after every member has refused: %+v", s.Status())
	}
}

func TestAPauseAgesTheViewButIsNotHeldAgainstMembers(t *testing.T) {
	s := newScript(t)
	s.Tick(s.now.Add(12 * time.Second))
	if s.hangups != 0 || s.source.member != 0 || !s.view.StaleAt(s.now) {
		t.Fatalf("%d hangups: %+v", s.hangups, s.Status())
	}
}

func TestAPauseIsNotHeldAgainstATricklingMember(t *testing.T) {
	s := newScript(t)
	s.pass(2*hangupAfter, func(now bootclock.Instant) { s.Heard(now, 0, 1) })
	if s.Tick(s.now.Add(2 * hangupAfter)); s.hangups != 0 {
		t.Fatalf("%d hangups: %+v", s.hangups, s.Status())
	}
}

// A router returns from a zone's outage together with its own member, which is as far behind.
func TestAFollowerThatHoldsQueriesDoesNotWaitForAMemberThatIsBehind(t *testing.T) {
	s := newScript(t)
	behind := &feedwire.Head{Served: s.log.Position, Digest: s.log.Snapshot.Digest()}
	s.write()
	s.Tick(s.now.Add(12 * time.Second))
	s.Tick(s.now.Add(TickEvery))
	s.Receive(s.now, 0, behind)
	if s.answer(1); s.source.member != 1 {
		t.Fatalf("it stays with member %d", s.source.member)
	}
	if s.answer(2); s.source.member != 1 {
		t.Fatalf("it went on to member %d, though its source has all that it lacks", s.source.member)
	}
}
