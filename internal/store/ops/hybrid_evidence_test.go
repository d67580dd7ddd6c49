package ops_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
)

const (
	emptyFile = `{"op":"add","table":"old","segment":"empty","replicas":["a"]}`
	timeless  = `{"op":"add","table":"old","segment":"timeless","rows":5,"replicas":["a"]}`
)

func TestHistoryPastTheBoundaryDoesNotStandInForTheLastCoveredDay(t *testing.T) {
	runHybridCases(t, twoDays(consumer("g"), hours("old", 48, 60)), map[string]hybridCase{
		"with no cover":       {nil, dropHours("old", 24), refusal.NeedsForce, "still be read"},
		"with a standing one": {nil, together(dropHours("old", 24), cover(48, 48)), refusal.NeedsForce, "take the boundary back"},
		"with the later part": {nil, together(dropHours("old", 24), dropHours("old", 48)), refusal.NeedsForce, "still be read"},
		"an earlier day":      {change: dropHours("old", 0)},
		"a compaction":        {change: together(dropHours("old", 0), dropHours("old", 24), hours("old", 1, 48))},
		"one across it":       {change: together(dropHours("old", 24), dropHours("old", 48), hours("old", 25, 60), cover(48, 48))},
	})
}

func TestASegmentWithNoRangeIsNoSignThatADayWasPushed(t *testing.T) {
	const why = "has nothing"
	endless := fmt.Sprintf(`{"op":"add","table":"old","segment":"open","start":%d,"rows":5,"replicas":["a"]}`, atHour(48))
	runHybridCases(t, consumer("g"), map[string]hybridCase{
		"an empty file":            {[]string{twoDays(emptyFile)}, cover(48, 72), refusal.NeedsForce, why},
		"rows with no time":        {[]string{twoDays(timeless)}, cover(48, 72), refusal.NeedsForce, why},
		"an empty file alone":      {[]string{together(emptyFile, joinedAt(48))}, cover(48, 72), refusal.NeedsForce, why},
		"a day is skipped":         {[]string{twoDays(emptyFile, hours("new", 48, 72))}, together(hours("old", 72, 96), cover(48, 96)), refusal.NeedsForce, why},
		"a join over one alone":    {[]string{together(emptyFile, hours("new", 24, 48))}, joinedAt(48), refusal.NeedsForce, why},
		"a push with only a start": {[]string{twoDays(endless)}, cover(48, 72), "", ""},
		"a push beside one":        {[]string{twoDays(emptyFile)}, push(48, 72), "", ""},
		"it comes with its cover":  {[]string{twoDays(hours("new", 48, 72))}, together(emptyFile, cover(48, 72)), "", ""},
		"a history with no ranges": {[]string{together(timeless, hours("new", 48, 72), joinedAt(48))}, cover(48, 72), "", ""},
	})
}

func TestAnEmptyFileDoesNotLetRetentionDropALiveDayThatTheHistoryLacks(t *testing.T) {
	const period = `{"op":"table","table":"new","settings":{"retention":"3d"}}`
	s := after(t, dated(time.Now()), together(hours("old", 24, 48), hours("new", 200, 210), period, joinedAt(48)), together(emptyFile, cover(48, 48)), hours("new", 0, 24))
	err := s.sequence(together(dropHours("new", 0), period), func(c *ops.Change) { c.IfVersion = new(s.head.Version()) })
	expectRefusal(t, err, refusal.Changed, "has not taken over")
}

func TestTheLastCoveredDayGoesWhenItsRowsAreMeantTo(t *testing.T) {
	shrink := func(c *ops.Change) { c.Shrink = true }
	s := after(t, twoDays(consumer("g")))
	expectRefusal(t, s.sequence(dropHours("old", 24), shrink), refusal.NeedsForce, "still be read")
	expectRefusal(t, s.sequence(cover(48, 72), shrink), refusal.NeedsForce, "has nothing")
	expectRefusal(t, s.sequence(together(dropHours("old", 24), cover(48, 48)), shrink), "", "")

	const period = `{"op":"table","table":"old","settings":{"retention":"3d"}}`
	s = after(t, dated(time.Now()), twoDays(consumer("g"), hours("old", 200, 210), period))
	err := s.sequence(together(dropHours("old", 24), period), func(c *ops.Change) { c.IfVersion = new(s.head.Version()) })
	expectRefusal(t, err, "", "")
}

func TestASegmentWithOnlyAStartIsNoSignThatLaterDaysWerePushed(t *testing.T) {
	endless := fmt.Sprintf(`{"op":"add","table":"old","segment":"open","start":%d,"rows":5,"replicas":["a"]}`, atHour(48))
	s := after(t, twoDays(endless, hours("new", 48, 72), hours("new", 72, 96)))
	testkit.KnownBug(t, "a segment with no end lets a cover pass a day that was never pushed", s.sequence(cover(48, 96), func(*ops.Change) {}) == nil)
}
