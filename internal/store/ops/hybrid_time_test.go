package ops_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// twoDays has a history of two days, which is covered.
func twoDays(live ...string) string {
	return together(append(live, hours("old", 0, 24), hours("old", 24, 48), joinedAt(48))...)
}

func TestOnlyACoverMovesTheBoundary(t *testing.T) {
	setBoundary := func(hour int64) string {
		return `{"op":"table","table":"h","settings":{"boundary":"` + hybrid.Date(atHour(hour)) + `"}}`
	}
	advice := fmt.Sprintf(`{"op":"cover","table":"h","from":%d,"to":TIME}`, atHour(48))
	runHybridCases(t, twoDays(hours("new", 48, 72), hours("new", 72, 96)), map[string]hybridCase{
		"a push":                      {change: push(48, 72)},
		"a push with no cover":        {nil, hours("old", 48, 72), refusal.Invalid, advice},
		"part of a push":              {change: together(hours("old", 48, 72), cover(48, 48))},
		"more of a covered day":       {change: hours("old", 30, 48)},
		"a day is skipped":            {nil, push(72, 96), refusal.Changed, advice},
		"a day is covered twice":      {nil, cover(24, 48), refusal.Changed, advice},
		"a cover of a day not pushed": {nil, together(hours("old", 72, 96), cover(48, 96)), refusal.NeedsForce, `past segment "48"`},
		"a cover a year ahead":        {nil, push(48, 9000), refusal.NeedsForce, "hide every row"},
		"a cover of a half":           {nil, strings.Replace(cover(48, 72), `"h"`, `"old"`, 1), refusal.Invalid, "not a hybrid table"},
		"a cover to no time":          {nil, `{"op":"cover","table":"h","to":"Monday"}`, refusal.Malformed, "neither"},
		"a setting":                   {nil, setBoundary(72), refusal.Invalid, advice},
		"a setting that is no news":   {change: setBoundary(48)},
		"the last day is dropped":     {nil, dropHours("old", 24), refusal.NeedsForce, advice},
		"the history is dropped":      {nil, `{"op":"drop_table","table":"old"}`, refusal.NeedsForce, advice},
		"the first day is dropped":    {change: dropHours("old", 0)},
		"part of a push is dropped":   {[]string{together(hours("old", 48, 72), cover(48, 48))}, dropHours("old", 48), "", ""},
	})
}

func TestACoverHidesNoTimeOfAStreamThatTheHistoryLacks(t *testing.T) {
	runHybridCases(t, twoDays(consumer("g")), map[string]hybridCase{
		"a day that was not pushed": {nil, cover(48, 72), refusal.NeedsForce, "has nothing"},
		"a day that was":            {[]string{together(hours("old", 50, 60), cover(48, 48))}, cover(48, 72), "", ""},
		"the last day goes":         {nil, together(dropHours("old", 24), cover(48, 48)), refusal.NeedsForce, "take the boundary back"},
		"the last day is trimmed":   {change: together(dropHours("old", 24), hours("old", 25, 47), cover(48, 48))},
	})
}

func TestLiveRowsPastTheBoundaryGoOnlyToSuccessorsThatSpanThem(t *testing.T) {
	const why = "nothing takes its place"
	gone := dropHours("new", 40, in0)
	runHybridCases(t, twoDays(hours("new", 24, 48), hours("new", 40, 60, in0), consumer("g")), map[string]hybridCase{
		"before the boundary":        {change: dropHours("new", 24)},
		"across it":                  {nil, gone, refusal.NeedsForce, why},
		"with its push":              {change: together(gone, push(48, 72))},
		"with part of its push":      {nil, together(gone, hours("old", 48, 72), cover(48, 48)), refusal.NeedsForce, why},
		"a compaction":               {change: together(gone, hours("new", 30, 70, in0))},
		"a split":                    {change: together(gone, hours("new", 48, 50, in0), hours("new", 50, 60))},
		"beside newer segments":      {nil, together(gone, hours("new", 60, 80, in0)), refusal.NeedsForce, why},
		"beside a new consumer":      {nil, together(gone, consumer("g2")), refusal.NeedsForce, why},
		"beside another partition's": {nil, together(gone, hours("new", 30, 70, in1)), refusal.NeedsForce, why},
		"a trim":                     {nil, together(gone, hours("new", 50, 60, in0)), refusal.NeedsForce, why},
		"a consumer":                 {nil, dropConsumer, refusal.NeedsForce, why},
		"a commit":                   {change: together(dropConsumer, hours("new", 1, 70), consumer("g2"))},
		"the whole half":             {nil, `{"op":"drop_table","table":"new"}`, refusal.NeedsForce, why},
	})
}

// The stream has committed the consumer's rows since the last import, and expired them.
func TestAFileDoesNotPassForACommit(t *testing.T) {
	fromFile := func(c *ops.Change) { c.OfJob = true }
	s := after(t, twoDays(consumer("g")))
	later := together(dropConsumer, hours("new", 72, 90), consumer("g9"))
	expectRefusal(t, s.sequence(later, fromFile), refusal.NeedsForce, "nothing takes its place")
	expectRefusal(t, s.sequence(together(later, push(48, 72)), fromFile), "", "")
}

func TestTheBoundaryDoesNotGoBackOverDroppedLiveRows(t *testing.T) {
	const why = "cannot go back"
	s := together(hours("new", 48, 60), hours("new", 60, 72), hours("new", 72, 96))
	runHybridCases(t, twoDays(s), map[string]hybridCase{
		"none was dropped":      {[]string{push(48, 72)}, together(dropHours("old", 48), cover(72, 48)), "", ""},
		"some were":             {[]string{push(48, 72), dropHours("new", 48)}, cover(72, 48), refusal.NeedsForce, why},
		"as far as those":       {[]string{push(48, 72), dropHours("new", 48)}, cover(72, 60), "", ""},
		"before a push":         {[]string{push(48, 72), dropHours("new", 48), push(72, 96)}, cover(96, 48), refusal.NeedsForce, why},
		"in the same change":    {[]string{push(48, 72)}, together(dropHours("new", 48), cover(72, 48)), refusal.NeedsForce, why},
		"they are compacted":    {[]string{push(48, 72), together(dropHours("new", 48), dropHours("new", 60), hours("new", 47, 72))}, cover(72, 48), "", ""},
		"a stream is moved on":  {[]string{push(48, 96), consumer("g"), push(96, 120), together(dropConsumer, consumer("g2"))}, cover(120, 96), refusal.NeedsForce, why},
		"a stream is committed": {[]string{push(48, 96), consumer("g"), push(96, 120), together(dropConsumer, hours("new", 97, 125), consumer("g2"))}, cover(120, 96), "", ""},
		"past the boundary":     {[]string{push(48, 72), consumer("g"), together(dropConsumer, hours("new", 97, 125), consumer("g2"))}, cover(72, 48), "", ""},
		"to before the join":    {nil, cover(48, 24), refusal.NeedsForce, why},
	})
}

func TestAStoreWithNoRecordTakesEveryCoveredLiveRowForDropped(t *testing.T) {
	s := after(t, twoDays(hours("new", 48, 72)), push(48, 72))
	s.head = testkit.Must(s.head.Seal(&placement.Delta{Facts: []placement.Fact{{Key: hybrid.FactPrefix + "h"}}}))
	expectRefusal(t, s.sequence(cover(72, 48)), refusal.NeedsForce, "cannot go back")
}

// The stream is out from hour 54 to 66, and the history has a row for each of those hours.
func TestAShortHoleInAStreamIsReadFromTheHistory(t *testing.T) {
	after(t, twoDays(hours("new", 0, 54), hours("new", 66, 80)), push(48, 72)).expectBoundary(t, 72)
}

// The stream is out from hour 48 to 84, which shows only at its next commit.
func TestAnOutageThatShowsAfterItsPushIsReadFromTheHistory(t *testing.T) {
	after(t, twoDays(hours("new", 0, 48), consumer("g")), push(48, 72), push(72, 96), together(dropConsumer, hours("new", 84, 102), consumer("g2"))).expectBoundary(t, 96)
}

// The stream began at hour 50.
func TestAFixedBoundaryHidesNoHoursBeforeTheStreamBegan(t *testing.T) {
	s := after(t, twoDays(hours("new", 50, 72)))
	expectRefusal(t, s.sequence(hours("old", 48, 72)), refusal.Invalid, `"op":"cover"`)
	testkit.Check(s.sequence(push(48, 72)))
	s.expectBoundary(t, 72)
}

// The first stream's rows go with its growing segment, and the second begins at hour 36.
func TestAStreamThatIsRemadeBeforeItsFirstCommitHidesNoRows(t *testing.T) {
	after(t, twoDays(consumer("g")), together(dropConsumer, hours("new", 36, 54), consumer("g2"))).expectBoundary(t, 48)
}

func TestAPushNeedsNoSegmentForAnIdlePartition(t *testing.T) {
	idle := strings.Replace(consumer("g"), "growing", `partition":1,"growing`, 1)
	start := together(hours("old", 0, 48, in0), hours("new", 24, 96, in0), partitioned("old"), partitioned("new"), joinedAt(48), idle)
	after(t, start, together(hours("old", 48, 72, in0), cover(48, 72))).expectBoundary(t, 72)
}

func TestAPushAfterAQuietDayNeedsNoSegmentForIt(t *testing.T) {
	after(t, twoDays(hours("new", 24, 48), hours("new", 84, 97)), together(hours("old", 84, 96), cover(48, 96))).expectBoundary(t, 96)
}

func TestRetentionDropsOnlyWhatIsDueAndSafeElsewhere(t *testing.T) {
	const period = `{"op":"table","table":"new","settings":{"retention":"3d"}}`
	live := together(hours("new", 12, 36), hours("new", 200, 210), period, hours("old", 0, 24))
	const unsafe = "has not taken over"
	for name, c := range map[string]struct {
		earlier []string
		why     string
	}{
		"the history has both days":   {[]string{live, hours("old", 24, 72), joinedAt(72)}, ""},
		"one is not covered":          {[]string{live, hours("old", 24, 72), joinedAt(24)}, unsafe},
		"one was never loaded":        {[]string{live, hours("old", 24, 72, `"offline":["b"]`), joinedAt(72)}, unsafe},
		"one's server is down":        {[]string{live, hours("old", 24, 72, `"replicas":["b"]`), `{"op":"server","server":"b","state":"down"}`, joinedAt(72)}, unsafe},
		"one is only a writer's word": {[]string{live, `{"op":"server","server":"word","state":"up"}`, hours("old", 24, 72, `"replicas":["word"]`), joinedAt(72)}, unsafe},
		"the newest data has gone":    {[]string{hours("new", 12, 36), hours("new", 40, 50), period}, "not past its table's retention"},
	} {
		t.Run(name, func(t *testing.T) {
			s := after(t, dated(time.Now()))
			testkit.Check(s.sequence(together(c.earlier...), byForce))
			var code refusal.Code
			if c.why != "" {
				code = refusal.Changed
			}
			expectRefusal(t, s.sequence(together(dropHours("new", 12), period), func(c *ops.Change) { c.IfVersion = new(uint64(2)) }), code, c.why)
		})
	}
}
