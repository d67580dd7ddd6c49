package follower

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// crawl lets time go by while a long frame arrives. At each tick a second session brings the answers.
func (s *script) crawl(d time.Duration, answers ...func(*script) feedwire.Message) {
	for range d / TickEvery {
		s.Progress(s.now.Add(TickEvery), 0)
		s.Tick(s.now)
		for _, answer := range answers {
			s.ReceiveAside(s.now, 0, answer(s))
		}
	}
}

func proofOfHead(s *script) feedwire.Message {
	return &feedwire.Head{Proves: s.lastAsk, Quorum: s.log.Position}
}

func headAcknowledged(s *script) feedwire.Message {
	return &feedwire.Acknowledged{Ask: s.lastAsk, Highest: s.log.Position.Version}
}

func writersWait(s *script) feedwire.Message {
	return &feedwire.Acknowledged{Ask: s.lastAsk, Highest: s.view.Position.Version}
}

func noQuorum(s *script) feedwire.Message { return &feedwire.Head{Stranded: s.lastAsk} }

// queriesGet says what a query would meet now.
func (s *script) queriesGet() string {
	switch {
	case s.now >= s.view.HoldFrom:
		return "held"
	case s.view.StaleAt(s.now):
		return "stale"
	}
	return "fresh"
}

// outages each let one tick of their kind go by.
var outages = map[string]func(*script){
	"cut off":  func(s *script) { s.Tick(s.now.Add(TickEvery)) },
	"stranded": func(s *script) { s.crawl(TickEvery, noQuorum) },
}

func TestAnOutageGivesNoFreshAnswerWithoutAChangeThatIsKnownToBeAcknowledged(t *testing.T) {
	type answers = []func(*script) feedwire.Message
	for name, c := range map[string]struct {
		lacked  time.Duration
		answers answers
		want    string
	}{
		"held for it":                    {2 * DueWithin, answers{headAcknowledged}, "held"},
		"it has just come due":           {DueWithin - askEvery, answers{proofOfHead, headAcknowledged}, "held"},
		"no survey says that it is not":  {2 * DueWithin, answers{proofOfHead}, "held"},
		"it was acknowledged just now":   {askEvery, answers{proofOfHead, headAcknowledged}, "stale"},
		"it was only committed just now": {askEvery, answers{proofOfHead}, "stale"},
		"its writer still waits":         {2 * DueWithin, answers{proofOfHead, writersWait}, "stale"},
	} {
		for kind, tick := range outages {
			t.Run(name+"/"+kind, func(t *testing.T) {
				s := newScript(t)
				s.write()
				s.crawl(c.lacked, c.answers...)
				for began := s.now; s.now.Sub(began) < 2*StaleAfter; tick(s) {
					if got := s.queriesGet(); got != c.want && (s.now.Sub(began) >= DueWithin || got == "held") {
						t.Fatalf("%v into the outage queries are %s, want %s", s.now.Sub(began), got, c.want)
					}
				}
			})
		}
	}
}

func TestAHoldThatOutlastsTheQuorumEndsWithTheChange(t *testing.T) {
	s := newScript(t)
	change := s.write()
	s.crawl(2*DueWithin, headAcknowledged)
	s.crawl(2*StaleAfter, noQuorum)
	s.Receive(s.now, 0, change)
	if got := s.queriesGet(); got != "stale" {
		t.Errorf("it has the change, and queries are %s", got)
	}
}

func TestAFollowerThatMovesButStaysBehindIsHeldThroughAnOutage(t *testing.T) {
	s := newScript(t)
	first := s.write()
	s.crawl(DueWithin, headAcknowledged)
	s.write()
	s.crawl(DueWithin, headAcknowledged)
	s.Receive(s.now, 0, first)
	s.crawl(DueWithin, noQuorum)
	if got := s.queriesGet(); got != "held" {
		t.Errorf("it lacks the second change, and queries are %s", got)
	}
}

func TestASurveyThatOverstatedCostsNoQueryOnceAnotherHasSaidLess(t *testing.T) {
	s := newScript(t)
	s.write()
	s.crawl(2*DueWithin, proofOfHead, headAcknowledged)
	s.crawl(askEvery, proofOfHead, writersWait)
	s.crawl(2*StaleAfter, noQuorum)
	if got := s.queriesGet(); got != "stale" {
		t.Errorf("it has all that was acknowledged, and queries are %s", got)
	}
}

// crawlFar is crawl with proofs alone, each of which takes delay to come back.
func (s *script) crawlFar(d, delay time.Duration, underWay *[]feedwire.Message) {
	for range d / TickEvery {
		s.crawl(TickEvery)
		*underWay = append(*underWay, proofOfHead(s))
		if len(*underWay) > int(delay/TickEvery) {
			s.ReceiveAside(s.now, 0, (*underWay)[0])
			*underWay = (*underWay)[1:]
		}
	}
}

func TestAChangeThatComesDueJustBeforeAnOutageHoldsAFarFollower(t *testing.T) {
	for roundTrip := time.Duration(0); roundTrip <= DueWithin-2*askEvery; roundTrip += askEvery {
		for kind, tick := range outages {
			t.Run(roundTrip.String()+"/"+kind, func(t *testing.T) {
				s := newScript(t)
				var underWay []feedwire.Message
				s.crawlFar(2*DueWithin, roundTrip, &underWay)
				s.write()
				s.crawlFar(DueWithin, roundTrip, &underWay)
				for began := s.now; s.now.Sub(began) < 2*StaleAfter; tick(s) {
					if got := s.queriesGet(); got != "held" {
						t.Fatalf("%v into the outage queries are %s, and lack a change that is due", s.now.Sub(began), got)
					}
				}
			})
		}
	}
}

func TestAnOldQuestionThatIsAnsweredAsACutHealsForAMomentHoldsNoQuery(t *testing.T) {
	s := newScript(t)
	s.Tick(s.now.Add(askEvery))
	queued := s.lastAsk
	cut := func() {
		for range 2 * DueWithin / TickEvery {
			outages["cut off"](s)
		}
	}
	cut()
	s.write()
	s.ReceiveAside(s.now, 0, &feedwire.Head{Proves: queued, Quorum: s.log.Position})
	s.ReceiveAside(s.now, 0, &feedwire.Head{Proves: queued + 1, Quorum: s.log.Position})
	cut()
	if s.queriesGet() == "held" {
		t.Error("queries are held for a change that never came due")
	}
}
