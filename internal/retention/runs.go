package retention

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/placement"
)

// rareSteps is how many of a table's longest steps say nothing of what is usual in it.
const rareSteps = 3

// Runs are a table's dates, cut wherever they leap.
//
// A date is a start or an end, and a step leads from one to the next. A leap is a step
// much longer than the table's usual ones. Either ingestion paused, or what follows is
// misdated, and a clock that is wrong too cannot tell which. So data ages only by the
// dates of its own run.
type Runs struct {
	period  int64
	longest int64 // Of the steps that are no leap.
	runs    []run
}

type run struct{ first, last int64 }

// RunsOf reads a whole table. It ignores dates after now.
func RunsOf(t *placement.Table, period time.Duration, now time.Time) Runs {
	seen := map[int64]bool{}
	for s := range t.All() {
		for _, date := range [...]int64{s.Start, s.End} {
			if Earliest < date && date <= now.UnixMilli() {
				seen[date] = true
			}
		}
	}
	dates := slices.Sorted(maps.Keys(seen))
	r := Runs{period: period.Milliseconds()}
	// A step that is a small part of the period can make only that part due early.
	r.longest = max(2*usualStep(dates), r.period/10)
	for i, date := range dates {
		if i == 0 || date-dates[i-1] > r.longest {
			r.runs = append(r.runs, run{first: date})
		}
		r.runs[len(r.runs)-1].last = date
	}
	return r
}

// usualStep returns the longest step but for the rare ones, which are at most half of all.
func usualStep(dates []int64) int64 {
	if len(dates) < 3 {
		return 0 // A lone step has nothing to be compared with.
	}
	steps := make([]int64, len(dates)-1)
	for i := range steps {
		steps[i] = dates[i+1] - dates[i]
	}
	slices.Sort(steps)
	return steps[len(steps)-1-min(rareSteps, len(steps)/2)]
}

// Outlast reports whether the dates go on for a whole period after the end of s, with no leap.
// s may be of another table.
func (r Runs) Outlast(s *placement.Segment) bool {
	at := r.find(s.End)
	return at < len(r.runs) && r.runs[at].first-s.End <= r.longest && EndedBy(s, r.runs[at].last-r.period)
}

// LeapAfter returns the ends of the first leap after s, which must be of the table, and past its [Cutoff] but not outlasted.
func (r Runs) LeapAfter(s *placement.Segment) (from, to time.Time) {
	at := r.find(s.End)
	return time.UnixMilli(r.runs[at].last).UTC(), time.UnixMilli(r.runs[min(at+1, len(r.runs)-1)].first).UTC()
}

// find returns the index of the first run that reaches a date.
func (r Runs) find(date int64) int {
	at, _ := slices.BinarySearchFunc(r.runs, date, func(r run, date int64) int { return cmp.Compare(r.last, date) })
	return at
}
