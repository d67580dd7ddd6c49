package ops_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// counted is hourly, with another number of rows.
func counted(table string, from, to, rows int64) string {
	return strings.Replace(hourly(table, from, to), fmt.Sprintf(`"rows":%d`, to-from), fmt.Sprintf(`"rows":%d`, rows), 1)
}

func inPartition(partition int, op string) string {
	op = strings.Replace(op, `"segment":"`, fmt.Sprintf(`"segment":"p%d-`, partition), 1)
	return strings.Replace(op, `"replicas"`, fmt.Sprintf(`"partition":%d,"replicas"`, partition), 1)
}

func together(ops ...string) string { return strings.Join(ops, ",") }

// holeCase starts from [twoDaysJoined]. A step that starts with ! must be refused, and no other.
type holeCase struct {
	live     string
	steps    []string
	boundary int64
}

func (c holeCase) run(t *testing.T) {
	s := twoDaysJoined(t, c.live)
	for _, step := range c.steps {
		step, refused := strings.CutPrefix(step, "!")
		if err := s.sequence(step); (err != nil) != refused || refused && !strings.Contains(err.Error(), "set whole_from") {
			t.Errorf("%s got %v", step, err)
		}
	}
	if got := (s.boundary() - dawn) / hourMS; got != c.boundary {
		t.Errorf("the boundary is at hour %d, want %d", got, c.boundary)
	}
}

func liveHours(from, to int64) string { return hourly("new", from, to) }

func pushedHours(from, to int64) string { return hourly("old", from, to) }

// commitOf seals the growing segment g.
func commitOf(from, to int64) string {
	return together(liveDrop("g"), liveHours(from, to), consumer("g2"))
}

func TestAShortHoleInAStreamIsReadFromTheHistory(t *testing.T) {
	push := pushedHours(48, 72)
	for name, c := range map[string]holeCase{
		"its push waits for whole_from":   {together(liveHours(0, 54), liveHours(66, 80)), []string{"!" + push, together(push, wholeFromHour(66))}, 66},
		"it was only quiet":               {together(liveHours(0, 54), liveHours(66, 80)), []string{counted("old", 48, 72, 12)}, 48},
		"the boundary lies in it":         {together(liveHours(0, 48), liveHours(56, 74)), []string{push}, 56},
		"it shows after its push":         {together(liveHours(0, 48), liveHours(48, 54), streaming), []string{push, commitOf(66, 74)}, 66},
		"the day's end is not committed":  {together(liveHours(0, 48), liveHours(57, 60), streaming), []string{counted("old", 48, 72, 15)}, 48},
		"the stream does not count rows":  {together(liveHours(0, 48), counted("new", 57, 72, 0)), []string{counted("old", 48, 72, 15)}, 48},
		"the batch has a few late rows":   {together(liveHours(0, 48), counted("new", 57, 72, 99), streaming), []string{counted("old", 48, 72, 101)}, 48},
		"a stream is made again at first": {together(streaming, wholeFromHour(24)), []string{commitOf(36, 60)}, 36},
	} {
		t.Run(name, c.run)
	}
}

// The stream is out from hour 48 to 84, which shows only at its next commit.
func TestAnOutageThatShowsAfterItsPushIsReadFromTheHistory(t *testing.T) {
	pushes := together(pushedHours(48, 72), pushedHours(72, 96))
	both := together(liveHours(0, 48), inPartition(0, streaming), inPartition(1, streaming))
	commit := func(partition int, from int64) string {
		return together(liveDrop(fmt.Sprint("p", partition, "-g")), inPartition(partition, liveHours(from, 102)), inPartition(partition, consumer("g2")))
	}
	for name, c := range map[string]holeCase{
		"at a commit":                     {together(liveHours(0, 48), streaming), []string{pushes, commitOf(84, 102)}, 84},
		"with nothing growing":            {liveHours(0, 48), []string{pushes, liveHours(84, 102)}, 84},
		"it outlasts the history":         {together(liveHours(0, 48), streaming), []string{pushes, commitOf(108, 126), pushedHours(96, 120)}, 108},
		"one partition has not committed": {both, []string{pushes, commit(0, 84)}, 72},
		"and then it has":                 {both, []string{pushes, commit(0, 84), commit(1, 80)}, 80},
		"another consumer commits first":  {together(liveHours(0, 48), streaming), []string{pushes, together(liveHours(84, 102), consumer("g2"))}, 72},
		"the day is pushed again":         {together(liveHours(0, 48), liveHours(84, 102)), []string{counted("old", 48, 96, 0), pushedHours(48, 96)}, 84},
	} {
		t.Run(name, c.run)
	}
}

// The stream is quiet from hour 48 to 84.
func TestAPushAfterAQuietDayNeedsNoWholeFrom(t *testing.T) {
	sunday, monday, tuesday := counted("old", 48, 72, 0), counted("old", 72, 96, 12), pushedHours(96, 120)
	for name, c := range map[string]holeCase{
		"a segment ends at midnight": {together(liveHours(24, 48), liveHours(84, 96)), []string{sunday, monday}, 72},
		"it crosses midnight":        {together(liveHours(24, 48), liveHours(84, 97)), []string{sunday, monday, liveDrop("24")}, 84},
		"the rest is growing":        {together(liveHours(24, 48), streaming), []string{sunday, commitOf(84, 90), monday, liveDrop("24")}, 84},
		"the week goes on":           {together(liveHours(24, 48), streaming), []string{sunday, commitOf(84, 90), monday, tuesday}, 96},
	} {
		t.Run(name, c.run)
	}
}

func TestABackfillBelowARaisedWholeFromWaitsForItsWriter(t *testing.T) {
	raise := together(wholeFromHour(30), liveDrop("0"))
	for name, end := range map[string]int64{"it ends at the boundary": 36, "it crosses the boundary": 40} {
		backfill := liveHours(30, end)
		t.Run(name, holeCase{together(liveHours(0, 30), liveHours(36, 60)), []string{raise, "!" + backfill, together(backfill, wholeFromHour(30))}, 30}.run)
	}
}

func TestHalvesThatAreJoinedWithNoLagMayBeFilledInEitherOrder(t *testing.T) {
	s := newScenario()
	for _, step := range []string{joined(noLag), liveHours(24, 60), pushedHours(0, 48)} {
		if err := s.sequence(step); err != nil {
			t.Error(err)
		}
	}
}

func TestWholeFromDoesNotVouchForAJoinUnderAFixedBoundary(t *testing.T) {
	join := joined(fmt.Sprintf(`,"boundary":"%d","whole_from":"%d"`, dawn+24*hourMS, dawn+48*hourMS))
	if got := outcome(t, []string{pushedHours(0, 24), pushedHours(24, 48), liveHours(48, 72)}, join); !strings.Contains(got, "set boundary") {
		t.Error(got)
	}
}

// The stream is out from hour 54 to 58, and the history has those rows. The hours after midnight make up for them in the counts,
// so a stream that was quiet then, with its day half pushed, gives the same segments.
func TestAShortHoleThatNoCountShowsIsReadFromTheHistory(t *testing.T) {
	s := twoDaysJoined(t, liveHours(0, 54), liveHours(58, 80))
	err := s.sequence(pushedHours(48, 72))
	testkit.KnownBug(t, "an outage that neither ranges nor counts show is read from the live half", err == nil && s.boundary() < dawn+58*hourMS)
}

// The second partition's growing segment may have rows of the first one's quiet hours, or the first may have been out.
func TestAPushAfterAQuietDayWaitsForNoPartitionsCommit(t *testing.T) {
	s := twoDaysJoined(t, liveHours(24, 48), inPartition(1, streaming), inPartition(0, liveHours(84, 97)), counted("old", 48, 72, 0))
	err := s.sequence(counted("old", 72, 96, 12))
	testkit.KnownBug(t, "the push after a quiet day is refused until each partition has committed", strings.Contains(fmt.Sprint(err), "set whole_from"))
}

func TestAFixedBoundaryDoesNotGoBackToBeforeTheLiveHalfIsWhole(t *testing.T) {
	for name, c := range map[string]struct {
		live    string
		at      int64
		refused bool
	}{
		"the stream began days later":    {liveHours(60, 130), 10, true},
		"it began later that day":        {liveHours(60, 72), 48, true},
		"its first segment has no end":   {fmt.Sprintf(`{"op":"add","table":"new","segment":"u","start":%d,"replicas":["a"]}`, dawn+60*hourMS), 48, true},
		"only a late row goes back":      {together(liveHours(1, 130), joined(fmt.Sprintf(`,"whole_from":"%d","boundary_lag":"0"`, dawn+60*hourMS))), 48, true},
		"its first row is a moment late": {strings.Replace(liveHours(48, 130), fmt.Sprint(dawn+48*hourMS), fmt.Sprint(dawn+48*hourMS+900), 1), 48, false},
	} {
		got := outcome(t, []string{pushedHours(0, 72), c.live, joined("")}, joined(fmt.Sprintf(`,"boundary":"%d"`, dawn+c.at*hourMS)))
		if strings.Contains(got, "set boundary") != c.refused {
			t.Errorf("%s: got %s", name, got)
		}
	}
}
