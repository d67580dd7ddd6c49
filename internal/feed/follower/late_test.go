package follower

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestALinkThatStretchesShortFramesAndIsThenCutHidesADueChange(t *testing.T) {
	s := newScript(t)
	var underWay []feedwire.Message
	for range 4 {
		s.outage("cut off", askEvery)
		underWay = append(underWay, proofOfHead(s))
	}
	s.write()
	for _, proof := range underWay {
		s.outage("cut off", 700*time.Millisecond)
		s.Receive(s.now, 0, proof)
	}
	if got := s.queriesGet(); got != "held" {
		t.Fatalf("it hears the store and lacks a change that is due, and queries are %s", got)
	}
	s.outage("cut off", 2*DueWithin)
	if s.queriesGet() == "fresh" {
		t.Fatal("its answers are fresh")
	}
	testkit.KnownBug(t, "once cut off, it answers as stale without a change that was due", s.queriesGet() == "stale")
}

func TestOneMembersLateProofsHoldNoQueryThroughAnOutage(t *testing.T) {
	s := newScript(t)
	var underWay []feedwire.Message
	for range 2 * DueWithin / TickEvery {
		s.pass(TickEvery, nil)
		underWay = append(underWay, proofOfHead(s))
	}
	// Every member stops now, and the far one's link empties.
	for _, proof := range underWay {
		s.outage("cut off", TickEvery)
		s.Receive(s.now, 2, proof)
	}
	s.outage("cut off", StaleAfter)
	if got := s.queriesGet(); got != "stale" {
		t.Errorf("it has every change, and queries are %s", got)
	}
}
