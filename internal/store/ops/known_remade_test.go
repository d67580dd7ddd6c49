package ops_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// The first stream's rows go with its growing segment, and the second begins at hour 36. The history has a row for each hour between.
func TestAStreamThatIsRemadeBeforeItsFirstCommitHidesNoRows(t *testing.T) {
	s := twoDaysJoined(t, streaming, wholeFromHour(0))
	if at := (s.boundary() - dawn) / hourMS; at != 24 {
		t.Fatalf("the boundary begins at hour %d", at)
	}
	err := s.sequence(liveDrop("g") + "," + hourly("new", 36, 54) + "," + consumer("g2"))
	testkit.KnownBug(t, "the hours before a remade stream began are read from the live half, if the first stream had committed nothing", err == nil && s.boundary() < dawn+36*hourMS)
}
