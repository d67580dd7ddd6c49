package follower

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/testkit"
)

func proofsUnderWay(s *script) []feedwire.Message {
	var underWay []feedwire.Message
	for range 4 {
		s.outage("cut off", askEvery)
		underWay = append(underWay, proofOfHead(s))
	}
	return underWay
}

func deliverSlowly(s *script, frames []feedwire.Message) {
	for _, frame := range frames {
		s.outage("cut off", 700*time.Millisecond)
		s.Receive(s.now, 0, frame)
	}
}

func TestALinkThatStretchesShortFramesAndIsThenCutHidesADueChange(t *testing.T) {
	s := newScript(t)
	underWay := proofsUnderWay(s)
	s.write()
	deliverSlowly(s, underWay)
	if got := s.queriesGet(); got != "held" {
		t.Fatalf("it hears the store and lacks a change that is due, and queries are %s", got)
	}
	s.outage("cut off", 2*DueWithin)
	if got := s.queriesGet(); got != "held" {
		t.Fatalf("it is cut off without a change that was due, and queries are %s", got)
	}
}

func TestALinkThatStretchesSmallChangesAndIsThenCutHoldsQueriesUntilTheStoreIsBack(t *testing.T) {
	s := newScript(t)
	underWay, last := []feedwire.Message{s.write(), s.write(), s.write()}, s.write()
	for _, change := range underWay {
		s.outage("cut off", 700*time.Millisecond)
		s.Receive(s.now, 0, change)
	}
	s.outage("cut off", 2*StaleAfter)
	if got := s.queriesGet(); got != "held" {
		t.Fatalf("it is cut off without a change that was due, and queries are %s", got)
	}
	s.Connected(s.now, 1, "store-1")
	s.answer(1)
	s.Receive(s.now, 1, last)
	s.outage("cut off", 2*DueWithin)
	if got := s.queriesGet(); got != "stale" {
		t.Errorf("it has every change, and in the next outage queries are %s", got)
	}
}

func TestAnyFrameThatALinkHasStretchedHoldsQueriesThroughTheCut(t *testing.T) {
	for name, frame := range map[string]func(*script) feedwire.Message{
		"an answer with no proof": func(s *script) feedwire.Message { return &feedwire.Head{Latest: s.lastAsk} },
		"a request for a report":  func(*script) feedwire.Message { return &feedwire.Notify{Version: 1} },
	} {
		// With the longer gap the link is not slow: it is cut, and heals for moments.
		for gap, want := range map[time.Duration]string{900 * time.Millisecond: "held", DueWithin: "stale"} {
			s := newScript(t)
			underWay := frame(s)
			s.write()
			for range 2 {
				s.outage("cut off", gap)
				s.Receive(s.now, 0, underWay)
			}
			s.outage("cut off", StaleAfter)
			if got := s.queriesGet(); got != want {
				t.Errorf("after %s each %v, queries are %s, want %s", name, gap, got, want)
			}
		}
	}
}

// The far member is the last to answer, so some of its proofs are the only ones of their questions.
func TestLinksThatWereSlowBeforehandHoldWritersAndNoQueryThroughAnOutage(t *testing.T) {
	for near := range 3 {
		for delay := TickEvery; delay <= 3*DueWithin; delay += TickEvery {
			s := newScript(t)
			var underWay []feedwire.Message
			deliver := func() {
				s.Receive(s.now, 2, underWay[0])
				underWay = underWay[1:]
			}
			const ticks = 200
			for tick := range ticks {
				s.outage("cut off", TickEvery)
				for i := 0; i < near && tick < ticks-2; i++ {
					s.answer(i)
				}
				underWay = append(underWay, proofOfHead(s))
				// The delay grows at half the speed of time, so that the session lasts.
				if full := int(delay / TickEvery); len(underWay) > full || tick < 2*full && tick%2 == 0 {
					deliver()
				}
			}
			if delay >= promptWithin && !s.delayed() {
				t.Errorf("with %d near members and one at %v, writers do not wait", near, delay)
			}
			for len(underWay) > 0 {
				s.outage("cut off", TickEvery)
				deliver()
			}
			s.outage("cut off", StaleAfter)
			if got := s.queriesGet(); got != "stale" {
				t.Errorf("with %d near members and one at %v, queries are %s", near, delay, got)
			}
		}
	}
}

func TestAStoreThatSlowsAndThenStopsHoldsNoQueryThroughTheOutage(t *testing.T) {
	s := newScript(t)
	for question, last := s.lastAsk+1, s.lastAsk+4; question <= last; question++ {
		s.outage("cut off", 900*time.Millisecond)
		s.Receive(s.now, 0, s.write())
		s.Receive(s.now, 0, &feedwire.Head{Proves: question, Quorum: s.log.Position, Latest: s.lastAsk})
	}
	s.outage("cut off", StaleAfter)
	if got := s.queriesGet(); got != "stale" {
		t.Errorf("it has every change, and queries are %s", got)
	}
}

func TestFramesThatWaitedForTheFollowerItselfHoldNoQueryThroughAnOutage(t *testing.T) {
	for name, wait := range map[string]func(*script){
		"paused": func(s *script) { s.Tick(s.now.Add(DueWithin)) },
		"busy": func(s *script) {
			for range 7 {
				s.Occupied(TickEvery)
				s.Tick(s.now.Add(TickEvery))
			}
		},
	} {
		s := newScript(t)
		s.outage("cut off", askEvery)
		for _, frame := range []feedwire.Message{s.write(), s.write(), s.write(), proofOfHead(s)} {
			wait(s)
			s.Receive(s.now, 0, frame)
		}
		s.outage("cut off", StaleAfter)
		if got := s.queriesGet(); got != "stale" {
			t.Errorf("it was %s and has every change, and queries are %s", name, got)
		}
	}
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

func TestALinkThatSlowsAsTheStoreStopsHoldsNoQuery(t *testing.T) {
	s := newScript(t)
	deliverSlowly(s, proofsUnderWay(s))
	s.outage("cut off", StaleAfter)
	testkit.KnownBug(t, "a router that has every change holds queries through an outage", s.queriesGet() == "held")
}
