package ops_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// counted is hourly, with another number of rows.
func counted(table string, from, to, rows int64) string {
	return strings.Replace(hourly(table, from, to), fmt.Sprintf(`"rows":%d`, to-from), fmt.Sprintf(`"rows":%d`, rows), 1)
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

func TestAPushIsRefusedBetweenAFixedBoundaryAndAStreamThatBeganDaysLater(t *testing.T) {
	earlier := []string{pushedHours(0, 48), liveHours(90, 130), joined(fmt.Sprintf(`,"boundary":"%d"`, dawn+48*hourMS))}
	if got := outcome(t, earlier, pushedHours(48, 96)); !strings.Contains(got, "set boundary") {
		t.Error(got)
	}
}

// fixedAt48 fixes the boundary at the history's end.
func fixedAt48() string { return joined(fmt.Sprintf(`,"boundary":"%d"`, dawn+48*hourMS)) }

// The live half has nothing before hour 62, and counts 100 rows of that day.
func TestAPushIsRefusedIfItCountsFarMoreRowsThanAStreamThatBeganThatDay(t *testing.T) {
	day, push := counted("new", 62, 72, 100), counted("old", 48, 72, 240)
	for name, c := range map[string]struct {
		live    string
		earlier []string
		push    string
		refused bool
	}{
		"the stream began then":         {day, nil, push, true},
		"and goes on":                   {day, []string{streaming}, push, true},
		"the day comes in two parts":    {day, []string{strings.Replace(counted("old", 48, 72, 120), `"48"`, `"part"`, 1)}, counted("old", 48, 72, 120), true},
		"the batch has a tenth more":    {day, nil, counted("old", 48, 72, 110), false},
		"the evening is not committed":  {counted("new", 62, 66, 40), []string{streaming}, push, false},
		"another consumer may have it":  {day, []string{streaming, consumer("slow")}, push, false},
		"the stream's rows are unknown": {counted("new", 62, 72, 0), nil, push, false},
		"the batch has earlier days":    {day, nil, counted("old", 24, 72, 340), false},
	} {
		got := outcome(t, slices.Concat([]string{pushedHours(0, 48), c.live, fixedAt48()}, c.earlier), c.push)
		if strings.Contains(got, "set boundary") != c.refused {
			t.Errorf("%s: got %s", name, got)
		}
	}
}
