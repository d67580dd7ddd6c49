package follower

import (
	"testing"
	"time"
)

func (s *script) outage(kind string, d time.Duration) {
	for range d / TickEvery {
		outages[kind](s)
	}
}

func TestAFollowerThatIsHeldWithNoProofOrSurveyDoesNotAnswerOnceCutOff(t *testing.T) {
	for kind := range outages {
		s := newScript(t)
		s.write() // It is acknowledged just before the link slows, and every answer queues behind it.
		s.crawl(2 * DueWithin)
		for began := s.now; s.now.Sub(began) < 2*StaleAfter; s.outage(kind, TickEvery) {
			if got := s.queriesGet(); got != "held" {
				t.Fatalf("%s for %v: it lacks a change that was due, and its answers are %s", kind, s.now.Sub(began), got)
			}
		}
	}
}

func TestABacklogThatCrossesACutWhichHealsForAMomentHoldsNoQueryAfterwards(t *testing.T) {
	s := newScript(t)
	s.outage("cut off", 2*DueWithin)
	s.write()
	s.crawl(DueWithin / 4)
	s.outage("cut off", DueWithin)
	if s.queriesGet() == "held" {
		t.Error("queries are held for a change that never came due")
	}
}

func TestAFollowerThatFetchesACheckpointIsHeldThroughAnOutageForWhatIsDue(t *testing.T) {
	s := newScript(t)
	s.write()
	s.copy = working{} // As when the log has been trimmed past it.
	for range 2 * DueWithin / TickEvery {
		s.Tick(s.now.Add(TickEvery))
		s.ReceiveAside(s.now, 0, proofOfHead(s))
	}
	s.outage("cut off", StaleAfter)
	if got := s.queriesGet(); got != "held" || !s.view.Overdue {
		t.Errorf("it lacks a change that was due, and its answers are %s", got)
	}
}

// After a cut has healed, a follower may have to run for all of findsWithin before it hears the store.
func TestNoPausesHideAHealedCut(t *testing.T) {
	const step = 10 * time.Millisecond
	for pause := 3 * TickEvery; pause <= 2*DueWithin; pause += TickEvery {
		for run := 2 * TickEvery; run <= findsWithin; run += TickEvery {
			s := newScript(t)
			s.outage("cut off", 2*DueWithin)
			due := s.now.Add(DueWithin) // The cut heals now, and a change is acknowledged.
			for ran := TickEvery; ran < findsWithin; ran += TickEvery {
				next := s.now.Add(TickEvery)
				if ran%run == 0 {
					next = next.Add(pause)
					ran += TickEvery // Whatever was on its way has arrived meanwhile.
				}
				// A query may read the view before the feed wakes.
				if at := next.Add(-step); at >= due && max(s.now, due) < s.view.HoldFrom {
					t.Fatalf("paused for %v after each %v, it answers %v after the change came due", pause, run, s.view.HoldFrom.Sub(due))
				}
				s.Tick(next)
			}
		}
	}
}

// Any frame that takes two reads looks long at first, if nothing has been read for a while.
func TestAFrameThatCrossesAnIdleLinkAtOnceHoldsNoQueryThroughAnOutage(t *testing.T) {
	for takes, want := range map[time.Duration]string{time.Millisecond: "stale", 2 * TickEvery: "held"} {
		s := newScript(t)
		s.Heard(s.now.Add(time.Millisecond), 0, 1)
		change := s.write()
		s.Heard(s.now.Add(2*DueWithin), 0, 1) // It was paused.
		s.Progress(s.now, 0)
		s.Receive(s.now.Add(takes), 0, change)
		s.outage("cut off", 2*DueWithin)
		if got := s.queriesGet(); got != want {
			t.Errorf("after a frame that took %v, queries are %s, want %s", takes, got, want)
		}
	}
}

func TestQuickFramesWithNoGapBetweenThemAreABacklog(t *testing.T) {
	s := newScript(t)
	for range 2 * DueWithin / TickEvery {
		s.crawl(TickEvery)
		s.Receive(s.now, 0, s.write())
	}
	s.outage("cut off", 2*DueWithin)
	if got := s.queriesGet(); got != "held" {
		t.Errorf("more may have been on its way, and queries are %s", got)
	}
}

// The numbers in a survey are of the store's history, which may have given the follower's to other changes.
func TestASurveyOfAnotherHistoryLeavesNoAnswerUnmarked(t *testing.T) {
	s := newScript(t)
	s.floor.Lost = true
	for range 2 * DueWithin / TickEvery {
		s.outage("cut off", TickEvery)
		s.ReceiveAside(s.now, 0, writersWait(s))
	}
	if got := s.queriesGet(); got != "stale" {
		t.Errorf("queries are %s", got)
	}
}
