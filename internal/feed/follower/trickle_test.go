package follower

import (
	"testing"
	"time"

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

// Its inputs are the same in both cases, and an outage must hold no query. So it answers, and its age says what it may lack.
func TestALinkThatBringsNothingCannotBeToldFromAnOutage(t *testing.T) {
	s := newScript(t)
	written := s.now
	s.write() // Whether this is acknowledged, or the store stops first, nothing reaches the follower.
	for range StaleAfter / TickEvery {
		s.outage("cut off", TickEvery)
		if s.queriesGet() == "held" || s.view.ProvenAt > written {
			t.Fatalf("%v into the silence queries are %s, as of %v", s.now.Sub(written), s.queriesGet(), s.view.ProvenAt.Sub(written))
		}
	}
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
