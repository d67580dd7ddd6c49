package follower

import (
	"testing"
)

func TestAFollowerThatIsHeldWithNoProofOrSurveyGivesNoFreshAnswerOnceCutOff(t *testing.T) {
	s := newScript(t)
	s.write() // It is acknowledged just before the link slows, and every answer queues behind it.
	s.crawl(2 * DueWithin)
	if got := s.queriesGet(); got != "held" {
		t.Fatalf("it lacks a change that is due, and queries are %s", got)
	}
	for range DueWithin / TickEvery {
		outages["cut off"](s)
	}
	if got := s.queriesGet(); got != "stale" {
		t.Errorf("it lacks a change that was due, and its answers are %s", got)
	}
}
