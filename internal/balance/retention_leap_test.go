package balance

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/placement"
)

func TestRetentionKeepsLiveDataWhenClocksAndSomeDataAreAhead(t *testing.T) {
	live, nextYear := days(40, 1), today.AddDate(1, 0, 0)
	for name, c := range map[string]struct {
		segments []placement.Segment
		left     int
	}{
		"one of each":        {[]placement.Segment{during("live", ago(1), ago(0)), during("misdated", ago(-99), ago(-100))}, 2},
		"within a period":    {slices.Concat(live, days(-20, -20)), 31},
		"only an end":        {slices.Concat(live, []placement.Segment{during("misdated", ago(0), ago(-100))}), 31},
		"only a start":       {slices.Concat(live, []placement.Segment{during("growing", ago(-100), placement.NoEnd)}), 31},
		"three dates":        {slices.Concat(live, days(-50, -50), days(-110, -110), days(-300, -300)), 33},
		"a period of them":   {slices.Concat(live, days(-100, -129)), 60},
		"one that is longer": {slices.Concat(live, []placement.Segment{during("misdated", ago(-100), ago(-200))}), 31},
	} {
		left, problems := expire(t, nextYear, false, c.segments...)
		if len(left) != c.left || !strings.Contains(problems, "--force") {
			t.Errorf("%s: left %v, and says %q; want %d", name, left, problems, c.left)
		}
	}
}

func TestDataBeyondALeapMakesNothingBeforeItDue(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		live := days(rapid.IntRange(4, 60).Draw(r, "days"), 1)
		all, at := slices.Clone(live), 0
		for range rapid.IntRange(1, 3).Draw(r, "leaps") {
			first := at - rapid.IntRange(4, 200).Draw(r, "leap")
			at = first - rapid.IntRange(1, 30).Draw(r, "length")
			all = append(all, days(first, at+1)...)
		}
		want, _ := expire(t, today, false, slices.Clone(live)...)
		left, _ := expire(t, today.AddDate(10, 0, 0), false, all...)
		if left = slices.DeleteFunc(left, func(name string) bool { return name[0] == '-' }); !slices.Equal(left, want) {
			r.Fatalf("left %v, want %v", left, want)
		}
	})
}

func TestATablesUsualStepsAreNoLeaps(t *testing.T) {
	every := func(step, length, from, to int) (segments []placement.Segment) {
		for d := from; d >= to; d -= step {
			segments = append(segments, during(fmt.Sprint(d), ago(d), ago(d-length)))
		}
		return segments
	}
	for name, segments := range map[string][]placement.Segment{
		"one day a week":      every(7, 1, 71, 1),
		"months":              every(30, 30, 60, 30),
		"fortnights and days": slices.Concat(every(14, 14, 70, 28), days(14, 1)),
		"a short pause":       slices.Concat(days(40, 12), days(9, 1)),
	} {
		want, _ := expire(t, today, true, slices.Clone(segments)...)
		if left, problems := expire(t, today, false, segments...); !slices.Equal(left, want) || len(left) == len(segments) || problems != "" {
			t.Errorf("%s: left %v, and says %q; want %v", name, left, problems, want)
		}
	}
}

func TestForceSaysThatALeapIsAPause(t *testing.T) {
	if left, problems := expire(t, today, true, slices.Concat(days(110, 100), days(2, 1))...); fmt.Sprint(left) != "[1 2]" || problems != "" {
		t.Errorf("left %v, and says %q", left, problems)
	}
}

func TestALeapInAHistoryGivesUpNoLiveDayThatItLacks(t *testing.T) {
	w, p := newWorld(t, ""), newPlanner()
	w.put("old", slices.Concat(days(9, 7), days(5, 2), days(-100, -100))...)
	w.set("old", "retention=30d")
	w.put("t", days(8, 1)...)
	w.set("t", "retention=3d")
	w.set("h", fmt.Sprint("history_table=old live_table=t boundary=", ago(2)))
	p.Observe(w.head, 0)
	p.Expire(today.AddDate(1, 0, 0), false)
	w.settle(p)
	_, hasSkipped := w.head.Table("t").Lookup("6")
	if _, hasPushed := w.head.Table("t").Lookup("7"); !hasSkipped || hasPushed {
		t.Errorf("it keeps the skipped day: %v, and a pushed one: %v", hasSkipped, hasPushed)
	}
}
