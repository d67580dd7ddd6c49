package ops_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestADropOfManySharedSegmentsBlocksNoRetirementOverANameBetweenThem(t *testing.T) {
	s := newScenario()
	s.must(t, declareX, addOn("day-050-external", `"x"`))
	for day := range 100 {
		name := fmt.Sprintf("day-%03d", day)
		s.must(t, addOn(name, `"a","x"`), dropOf(name))
	}
	s.run("stop b")
	testkit.KnownBug(t, "an empty server needs force to retire, over a segment whose name lies among those of dropped ones",
		strings.Contains(s.run(`{"op":"retire_server","server":"b"}`), `may keep the last copy of segment "day-050-external"`))
}
