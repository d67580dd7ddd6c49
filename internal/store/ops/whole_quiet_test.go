package ops_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// Two consumers have no partition numbers. The first was quiet from hour 48 to 84. The second has committed only up to hour 54,
// so its growing segment has every later row, of which the half-pushed history may have none.
func TestTheBoundaryPassesNoRowsOfAConsumerThatIsBehindAnother(t *testing.T) {
	holeCase{together(liveHours(0, 48), streaming, consumer("slow")), []string{
		together(pushedHours(48, 72), counted("old", 72, 96, 3)),
		commitOf(84, 90),
		together(liveDrop("slow"), liveHours(48, 54), consumer("slow2")),
	}, 72}.run(t)
}

// An import numbers segments in its file's order. So the growing one, which has rows from hour 48, may have the highest id.
func TestTheBoundaryPassesNoRowsOfAConsumerThatWasListedLast(t *testing.T) {
	holeCase{together(liveHours(0, 48), liveHours(84, 102), streaming), []string{
		counted("old", 48, 72, 0),
		"!" + counted("old", 72, 96, 3),
	}, 48}.run(t)
}

// The stream is quiet for six hours of the day, and the batch counts a tenth more rows than it has.
func TestADailyPushPassesAfterAQuietNight(t *testing.T) {
	live := together(liveHours(0, 48), counted("new", 48, 50, 20), counted("new", 56, 72, 160), streaming)
	holeCase{live, []string{counted("old", 48, 72, 198)}, 48}.run(t)
}

// The store refuses a change that sets whole_from while a router is connected that does not know the setting, and that would stop the stream.
func TestACommitAfterAQuietDaySetsNoWholeFrom(t *testing.T) {
	s := twoDaysJoined(t, liveHours(24, 48), streaming)
	for _, step := range []string{counted("old", 48, 72, 0), counted("old", 72, 96, 12), commitOf(84, 102)} {
		testkit.Check(s.sequence(step))
	}
	if got := s.head.Table("h").Settings()["whole_from"]; got != "" {
		t.Errorf("whole_from is %s", got)
	}
}

// The stream is quiet until hour 8 of each day. Its writer moves the boundary by hand, a day behind the pushes.
func TestAFixedBoundaryStopsNoRoutineChangeAfterAQuietNight(t *testing.T) {
	fixed := joined(`,"boundary":"` + fmt.Sprint(dawn+48*hourMS) + `"`)
	live, push := together(liveHours(32, 48), liveHours(56, 73), fixed), counted("old", 48, 72, 16)
	t.Run("retention comes first", holeCase{live, []string{liveDrop("32"), push}, 48}.run)
	t.Run("the push comes first", holeCase{live, []string{push, liveDrop("32")}, 48}.run)
}

// The stream is quiet from hour 48 to 84, and commits only after that day's push.
func TestAPushMayBeRepeatedAfterAQuietDay(t *testing.T) {
	monday := counted("old", 72, 96, 12)
	again := func(push string) string {
		return together(`{"op":"drop","table":"old","segment":"72"}`, strings.Replace(push, `"segment":"72"`, `"segment":"again"`, 1))
	}
	for name, last := range map[string]string{
		"as it was":              monday,
		"with other content":     strings.Replace(monday, `"rows"`, `"content":"2","rows"`, 1),
		"under another name":     again(monday),
		"but not with more rows": "!" + again(counted("old", 72, 96, 13)),
	} {
		t.Run(name, holeCase{together(liveHours(24, 48), streaming), []string{counted("old", 48, 72, 0), monday, commitOf(84, 102), last}, 72}.run)
	}
}
