package ops_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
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
	runHybridCases(t, consumer("g"), map[string]hybridCase{
		"an empty file":            {[]string{twoDays(emptyFile)}, cover(48, 72), refusal.NeedsForce, why},
		"rows with no time":        {[]string{twoDays(timeless)}, cover(48, 72), refusal.NeedsForce, why},
		"an empty file alone":      {[]string{together(emptyFile, joinedAt(48))}, cover(48, 72), refusal.NeedsForce, why},
		"a day is skipped":         {[]string{twoDays(emptyFile, hours("new", 48, 72))}, together(hours("old", 72, 96), cover(48, 96)), refusal.NeedsForce, why},
		"a join over one alone":    {[]string{together(emptyFile, hours("new", 24, 48))}, joinedAt(48), refusal.NeedsForce, why},
		"a push with only a start": {[]string{twoDays(startOnly(48))}, cover(48, 72), "", ""},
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

// startOnly adds a history segment that states no end. [dropHours] drops it.
func startOnly(hour int64) string {
	return strings.Replace(hours("old", hour, hour+1), fmt.Sprintf(`"end":%d`, atHour(hour+1)), `"rows":5`, 1)
}

func TestASegmentWithOnlyAStartIsNoSignThatLaterDaysWerePushed(t *testing.T) {
	const why = "has nothing"
	daily := together(hours("new", 48, 72), hours("new", 72, 96))
	hourly := together(hours("new", 48, 49), hours("new", 71, 72), hours("new", 72, 73))
	noEnds := together(startOnly(24), joinedAt(48))
	runHybridCases(t, consumer("g"), map[string]hybridCase{
		"the next day":              {[]string{twoDays(startOnly(48), daily)}, cover(48, 96), refusal.NeedsForce, why},
		"after a late first row":    {[]string{twoDays(startOnly(57), daily)}, cover(48, 96), refusal.NeedsForce, why},
		"a join":                    {[]string{together(startOnly(48), daily)}, joinedAt(96), refusal.NeedsForce, why},
		"no ends, and the next day": {[]string{together(noEnds, startOnly(48), daily)}, cover(48, 96), refusal.NeedsForce, why},
		"no ends, and a stream":     {[]string{noEnds}, cover(48, 72), refusal.NeedsForce, why},
		"no ends, and a day missed": {[]string{together(noEnds, daily)}, together(startOnly(72), cover(48, 96)), refusal.NeedsForce, why},
		"its own day":               {[]string{twoDays(startOnly(48), daily)}, cover(48, 72), "", ""},
		"over hourly segments":      {[]string{twoDays(startOnly(48), hourly)}, cover(48, 72), "", ""},
		"as the clocks go back":     {[]string{twoDays(startOnly(48), hourly)}, cover(48, 73), "", ""},
		"one for each day":          {[]string{twoDays(startOnly(48), startOnly(72), daily)}, cover(48, 96), "", ""},
		"two days with their cover": {[]string{twoDays(daily)}, together(startOnly(48), cover(48, 96)), "", ""},
		"no ends, and two covers":   {[]string{together(noEnds, startOnly(48), hourly), cover(48, 60)}, cover(60, 72), "", ""},
	})
}

func TestTheLastCoveredSegmentIsGuardedThoughItHasNoEnd(t *testing.T) {
	drop := dropHours("old", 48)
	next := []string{together(startOnly(72), cover(72, 96))}
	beside := func(op string) []string { return []string{together(op, cover(72, 72))} }
	runHybridCases(t, together(hours("old", 24, 48), startOnly(48), consumer("g"), joinedAt(72)), map[string]hybridCase{
		"with no cover":          {nil, drop, refusal.NeedsForce, "still be read"},
		"with a standing one":    {nil, together(drop, cover(72, 72)), refusal.NeedsForce, "take the boundary back"},
		"for an empty file":      {nil, together(drop, emptyFile, cover(72, 72)), refusal.NeedsForce, "take the boundary back"},
		"beside an overlap":      {beside(hours("old", 25, 49)), drop, refusal.NeedsForce, "still be read"},
		"beside an unread day":   {beside(startOnly(72)), drop, refusal.NeedsForce, "still be read"},
		"beside a whole day":     {beside(hours("old", 25, 72)), drop, "", ""},
		"one that is not read":   {beside(startOnly(72)), dropHours("old", 72), "", ""},
		"before a later one":     {next, drop, "", ""},
		"a compaction":           {next, together(drop, dropHours("old", 72), startOnly(47), cover(96, 96)), "", ""},
		"one that states an end": {change: together(drop, hours("old", 47, 70))},
	})
}

func TestTheLastReleasesSyncMayDeleteTheLastCoveredFile(t *testing.T) {
	const note = `{"op":"table","table":"old","settings":{"x_sync_base":"2"}}`
	pass := together(dropHours("old", 24), note, cover(48, 48))
	s := after(t, twoDays(consumer("g")), note)
	expectRefusal(t, s.sequence(together(dropHours("old", 24), cover(48, 48)), func(*ops.Change) {}), refusal.NeedsForce, "take the boundary back")
	expectRefusal(t, s.sequence(pass, func(c *ops.Change) { c.OfJob = true }), refusal.NeedsForce, "take the boundary back")
	expectRefusal(t, s.sequence(pass, func(c *ops.Change) { c.IfVersion = new(s.head.Version()) }), "", "")
}
