package follower

import (
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAFollowerThatIsHeldWithNoProofOrSurveyDoesNotAnswerOnceCutOff(t *testing.T) {
	s := newScript(t)
	s.write() // It is acknowledged just before the link slows, and every answer queues behind it.
	s.crawl(2 * DueWithin)
	if got := s.queriesGet(); got != "held" {
		t.Fatalf("it lacks a change that is due, and queries are %s", got)
	}
	for range DueWithin / TickEvery {
		outages["cut off"](s)
	}
	testkit.KnownBug(t, "a follower that heard only the log, and is then cut off, answers without a change that was due", s.queriesGet() != "held")
}
