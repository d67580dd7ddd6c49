package follower

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// staysHeld lets time go by with nothing arriving, and watches every tick.
func (s *script) staysHeld(t *testing.T, d time.Duration) {
	t.Helper()
	for began := s.now; s.now.Sub(began) < d; s.Tick(s.now.Add(TickEvery)) {
		if got := s.queriesGet(); got != "held" {
			t.Fatalf("%v into the silence queries are %s, and lack a change that is due", s.now.Sub(began), got)
		}
	}
}

// packet brings a part of a frame from a member.
func (s *script) packet(i int) {
	s.Heard(s.now, i, 1400)
	s.Unfinished(s.now, i)
}

// At 1,000 bytes a second, one packet takes this long.
const packetTakes = 1400 * time.Millisecond

func TestTheFirstPacketOfALongFrameKeepsUpContact(t *testing.T) {
	for _, sharesPacket := range []bool{false, true} {
		s := newScript(t)
		s.write()
		s.outage("cut off", packetTakes)
		if sharesPacket {
			s.Receive(s.now, 0, &feedwire.Notify{Version: 1})
		}
		s.packet(0)
		s.outage("cut off", DueWithin-packetTakes)
		s.staysHeld(t, 2*packetTakes-DueWithin)
	}
}

func TestOneLatePacketOfALongFrameHoldsQueriesThroughTheCut(t *testing.T) {
	for _, gap := range []time.Duration{900 * time.Millisecond, packetTakes} {
		s := newScript(t)
		first := s.write()
		s.write()
		s.outage("cut off", 900*time.Millisecond)
		s.Receive(s.now, 0, first)
		s.outage("cut off", gap)
		s.packet(0)
		s.outage("cut off", askEvery)
		s.staysHeld(t, 2*StaleAfter)
	}
}

func TestSessionsThatTakeTurnsOnASlowLinkHoldQueriesThroughTheCut(t *testing.T) {
	s := newScript(t)
	s.outage("cut off", askEvery)
	underWay := proofOfHead(s)
	s.write()
	for _, member := range []int{1, 0} {
		s.outage("cut off", 900*time.Millisecond)
		s.Receive(s.now, member, underWay)
	}
	s.outage("cut off", askEvery)
	s.staysHeld(t, 2*StaleAfter)
}

// Its inputs are the same in both cases, and an outage must hold no query. So it answers, as stale once a change may be due.
// It holds queries from the first byte that shows the link to be alive.
func TestALinkThatBringsNothingCannotBeToldFromAnOutage(t *testing.T) {
	for _, silence := range []time.Duration{3 * time.Second, StaleAfter + time.Second} {
		stopped, slowed := newScript(t), newScript(t)
		written, change := slowed.now, slowed.write()
		for range silence / TickEvery {
			stopped.outage("cut off", TickEvery)
			slowed.outage("cut off", TickEvery)
			into, want := slowed.now.Sub(written), "fresh"
			if slowed.now.Sub(slowed.view.ProvenAt) >= DueWithin {
				want = "stale"
			}
			if slowed.queriesGet() != want || stopped.queriesGet() != want || slowed.view.ProvenAt > written {
				t.Fatalf("%v into the silence queries are %s, as of %v, and in an outage %s", into, slowed.queriesGet(), slowed.view.ProvenAt.Sub(written), stopped.queriesGet())
			}
		}
		slowed.Connected(slowed.now, 0, "store-0") // It has hung up on them all.
		slowed.packet(0)
		slowed.staysHeld(t, packetTakes)
		slowed.pass(TickEvery, nil)
		slowed.Receive(slowed.now, slowed.source.member, change)
		slowed.pass(askEvery, nil)
		if got := slowed.queriesGet(); got != "fresh" || slowed.view.Position != slowed.log.Position {
			t.Errorf("once the change has come, queries are %s on %v", got, slowed.view.Position)
		}
	}
}

// leaveSlowSource has member 0 bring a part of a backlog, so that it is still draining as member 1 becomes the source.
// At each tick member 2 then answers, and member 0 brings some bytes, until member 1 has had more than its patience.
func (s *script) leaveSlowSource(t *testing.T, answer func() feedwire.Message) {
	t.Helper()
	first := s.write()
	s.write()
	for s.source.member == 0 {
		s.pass(TickEvery, func(now bootclock.Instant) { s.Receive(now, 0, first) })
	}
	if s.source.member != 1 {
		t.Fatalf("the source is %d", s.source.member)
	}
	s.Receive(s.now, 0, first)
	for range (hangupAfter - askEvery) / TickEvery {
		s.Tick(s.now.Add(TickEvery))
		s.Receive(s.now, 0, first)
		s.Receive(s.now, 2, answer())
	}
}

func TestASilentSourceKeepsItsSessionUnlessAnotherMemberShowsTheLinkToBeClear(t *testing.T) {
	slow := newScript(t)
	old := &feedwire.Head{Proves: slow.proofs.asks[0].id, Quorum: slow.log.Position}
	slow.leaveSlowSource(t, func() feedwire.Message {
		old.Served = slow.log.Position
		return old
	})
	if slow.hangups != 0 {
		t.Errorf("on a slow link it hung up %d times, which throws away any packet that is on its way", slow.hangups)
	}

	quick := newScript(t)
	quick.leaveSlowSource(t, func() feedwire.Message {
		return &feedwire.Head{Proves: quick.lastAsk, Quorum: quick.log.Position, Served: quick.log.Position}
	})
	if quick.source.member != 2 {
		t.Errorf("on a clear link it stays with a silent source: %+v", quick.Status())
	}
}

// Each case is an outage in one run, and in the other a link that slows as a change is acknowledged. The inputs are the same,
// so it answers in both, and must mark both.
func TestWhatAnOutageAlsoBringsLeavesNoAnswerUnmarked(t *testing.T) {
	frame := func(msg func(*script) feedwire.Message) func(*script) {
		return func(s *script) {
			underWay := msg(s)
			s.outage("cut off", 900*time.Millisecond)
			s.Receive(s.now, 0, underWay)
		}
	}
	for name, bring := range map[string]func(*script){
		"an answer with no proof": frame(func(s *script) feedwire.Message { return &feedwire.Head{Latest: s.lastAsk} }),
		"word of no quorum":       frame(noQuorum),
		"a survey":                frame(writersWait),
		"a request for a report":  frame(func(*script) feedwire.Message { return &feedwire.Notify{Version: 1} }),
		"a packet, and then only some for sessions that it has closed": func(s *script) {
			s.outage("cut off", 700*time.Millisecond)
			s.packet(0)
			if s.outage("cut off", packetTakes); s.hangups != 2 {
				t.Fatalf("it has closed %d sessions", s.hangups)
			}
		},
	} {
		stopped, slowed := newScript(t), newScript(t)
		slowed.write()
		for _, s := range []*script{stopped, slowed} {
			began := s.now
			bring(s)
			s.outage("cut off", packetTakes-TickEvery)
			if got := s.queriesGet(); got != "stale" || s.view.ProvenAt > began || s.now.Sub(began) < DueWithin {
				t.Errorf("%v on, after %s, queries are %s, as of %v", s.now.Sub(began), name, got, s.view.ProvenAt.Sub(began))
			}
		}
	}
}

// heal ends a long cut with a new session, in which member 0 answers each question with no proof.
// It says that it is stranded once its quorum has been lost for long enough. each follows every answer.
func (s *script) heal(quorumLasts time.Duration, each func(into time.Duration)) {
	s.outage("cut off", 2*DueWithin)
	s.Connected(s.now, 0, "store-0")
	for into := TickEvery; into <= 3*time.Second; into += TickEvery { // A quorum read may take that long.
		s.Tick(s.now.Add(TickEvery))
		if into-cutOffAfter < quorumLasts {
			s.Receive(s.now, 0, &feedwire.Head{Latest: s.lastAsk})
		} else {
			s.Receive(s.now, 0, noQuorum(s))
		}
		each(into)
	}
}

func TestASlowQuorumHoldsQueriesBeforeItsFirstProof(t *testing.T) {
	s := newScript(t)
	s.write()
	s.heal(time.Hour, func(into time.Duration) {
		if got := s.queriesGet(); into >= cutOffAfter+askEvery+TickEvery && got != "held" {
			t.Fatalf("it has been in reach of a quorum for %v without a change, and queries are %s", into, got)
		}
	})
}

func TestACutThatHealsAsTheQuorumIsLostHoldsNoQuery(t *testing.T) {
	s := newScript(t)
	s.heal(0, func(into time.Duration) {
		if s.queriesGet() == "held" {
			t.Fatalf("queries are held %v into the outage", into)
		}
	})
}

func TestAMemberThatWakesInAnOutageHoldsNoQuery(t *testing.T) {
	s := newScript(t)
	underWay := &feedwire.Head{Latest: s.lastAsk}
	for range 18 {
		s.outage("cut off", TickEvery)
		s.Receive(s.now, 0, &feedwire.Head{Latest: s.lastAsk})
	}
	s.Receive(s.now, 1, underWay)
	s.outage("cut off", StaleAfter)
	if got := s.queriesGet(); got != "stale" {
		t.Errorf("it has every change, and queries are %s", got)
	}
}

// Writers wait by the time of the survey, so late frames make no backlog.
func TestTheLogThatGoesOnArrivingMakesADebtOfWhatASurveyNamed(t *testing.T) {
	for name, c := range map[string]struct {
		survey func(*script) feedwire.Message
		want   string
	}{
		"it is acknowledged":     {headAcknowledged, "held"},
		"its writer still waits": {func(s *script) feedwire.Message { return &feedwire.Acknowledged{Ask: s.lastAsk} }, "stale"},
	} {
		s := newScript(t)
		for range 3 * DueWithin / TickEvery { // Only a second session brings answers.
			s.outage("cut off", TickEvery)
			s.Receive(s.now, 0, &feedwire.Notify{Version: 1})
			s.ReceiveAside(s.now, 0, proofOfHead(s))
		}
		underWay := []feedwire.Message{s.write(), s.write(), s.write()}
		s.write()
		s.outage("cut off", askEvery)
		s.ReceiveAside(s.now, 0, c.survey(s))
		deliverSlowly(s, underWay)
		s.outage("cut off", StaleAfter)
		if got := s.queriesGet(); got != c.want {
			t.Errorf("%s, and queries are %s, want %s", name, got, c.want)
		}
	}
}
