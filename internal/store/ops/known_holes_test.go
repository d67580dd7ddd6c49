package ops_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// The stream is out from hour 54 to 66, and the history has a row for each of those hours.
func TestAShortHoleInAStreamIsReadFromTheHistory(t *testing.T) {
	s := twoDaysJoined(t, hourly("new", 0, 54), hourly("new", 66, 80))
	err := s.sequence(hourly("old", 48, 72))
	testkit.KnownBug(t, "a hole of under a day in a stream is read from the live half, although the history has its rows", err == nil && s.boundary() < dawn+66*hourMS)
}

// The stream is out from hour 48 to 84, which shows only at its next commit.
func TestAnOutageThatShowsAfterItsPushIsReadFromTheHistory(t *testing.T) {
	s := twoDaysJoined(t, hourly("new", 0, 48), streaming)
	testkit.Check(s.sequence(hourly("old", 48, 72)))
	testkit.Check(s.sequence(hourly("old", 72, 96)))
	testkit.Check(s.sequence(liveDrop("g") + "," + hourly("new", 84, 102) + "," + consumer("g2")))
	testkit.KnownBug(t, "an outage that shows only after its day was pushed is read from the live half", s.boundary() < dawn+84*hourMS)
}

// The stream began at hour 50, and the history has a row for each hour. That looks like a quiet night and a batch with a few late rows.
func TestAFixedBoundaryHidesNoHoursBeforeTheStreamBegan(t *testing.T) {
	s := newScenario()
	for _, step := range []string{hourly("old", 0, 48), hourly("new", 50, 72), fixedAt48()} {
		testkit.Check(s.sequence(step))
	}
	err := s.sequence(hourly("old", 48, 72))
	testkit.KnownBug(t, "a fixed boundary hides the hours before the stream began, if the halves' counts are close", err == nil && s.boundary() < dawn+50*hourMS)
}
