package hybrid

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// trade is what a step gives up and gains in the halves of a hybrid table.
type trade struct{ historyGone, historyCame, liveGone, liveCame []placement.Segment }

func (t *trade) sides() [4]*[]placement.Segment {
	return [...]*[]placement.Segment{&t.historyGone, &t.historyCame, &t.liveGone, &t.liveCame}
}

// checkBuiltFrom says why new history cannot all come from the segments that go, whose other rows stay live.
func (s Step) checkBuiltFrom(t trade) error {
	if len(t.historyCame) == 0 {
		return nil
	}
	sources := TimesOf(slices.Concat(t.liveGone, t.historyGone))
	for i := range t.historyCame {
		if !sources.Meet(&t.historyCame[i]) {
			return fmt.Errorf("history segment %q takes the place of no other", t.historyCame[i].Name)
		}
	}
	// A live segment of another time has new rows, and none of theirs.
	t.liveCame = slices.DeleteFunc(slices.Clone(t.liveCame), func(s placement.Segment) bool { return !sources.Meet(&s) })
	if rowsOf(t.historyCame) > 0 { // Its writer counts rows, so one with none and no range is an empty file.
		isEmpty := func(s placement.Segment) bool { return s.Rows == 0 && isOpen(&s) }
		t.historyGone = slices.DeleteFunc(slices.Clone(t.historyGone), isEmpty)
		t.historyCame = slices.DeleteFunc(slices.Clone(t.historyCame), isEmpty)
	}
	for _, period := range t.periods() {
		if err := cmp.Or(s.checkReach(period), period.checkRows()); err != nil {
			return err
		}
	}
	// History with no range meets every time. Unless the rows are only shared out anew, it stands for none that has a range.
	if slices.ContainsFunc(t.historyGone, hasNoRange) && rowsOf(t.historyCame) != rowsOf(t.historyGone) {
		t.historyGone = slices.DeleteFunc(slices.Clone(t.historyGone), hasNoRange)
		t.historyCame = slices.DeleteFunc(slices.Clone(t.historyCame), hasNoRange)
		return s.checkBuiltFrom(t)
	}
	return nil
}

func hasNoRange(s placement.Segment) bool { return s.Start == placement.NoStart && isOpen(&s) }

// periods splits a trade wherever no segment spans the cut. A row keeps its time, so none passes from one period to another.
func (t *trade) periods() (periods []trade) {
	type item struct {
		*placement.Segment
		side int
	}
	var items []item
	for side, segments := range t.sides() {
		for i := range *segments {
			items = append(items, item{&(*segments)[i], side})
		}
	}
	slices.SortFunc(items, func(a, b item) int { return cmp.Compare(a.Start, b.Start) })
	end := int64(placement.NoStart)
	for _, next := range items {
		if next.Start >= end {
			periods = append(periods, trade{})
		}
		end = max(end, next.End)
		side := periods[len(periods)-1].sides()[next.side]
		*side = append(*side, *next.Segment)
	}
	return periods
}

// checkReach refuses history that is built from history alone, yet reaches past that into a time of the live half.
func (s Step) checkReach(period trade) error {
	had := TimesOf(period.historyGone)
	if len(period.liveGone) > 0 || len(had) == 0 || s.compactsWithin(period) {
		return nil
	}
	live := s.live()
	for _, segment := range period.historyCame {
		if live.mayHave(span{segment.Start, had[0].start}) || live.mayHave(span{had[len(had)-1].end, segment.End}) {
			return fmt.Errorf("history segment %q reaches past the time of those that it takes the place of", segment.Name)
		}
	}
	return nil
}

// compactsWithin reports whether new history has just the rows that go, and all their times, and ends no later than the history did.
// Its range was then only rounded, as to the whole of its day. A window that rolls on gives up its first times.
func (s Step) compactsWithin(period trade) bool {
	has := TimesOf(period.historyCame)
	unkept := func(gone placement.Segment) bool { return gone.Rows == 0 || !has.has(spanOf(&gone)) }
	return !slices.ContainsFunc(period.historyGone, unkept) && rowsOf(period.historyCame) == rowsOf(period.historyGone) &&
		has[len(has)-1].end <= endOf(s.history().before)
}

func endOf(t *placement.Table) int64 {
	if end, found := t.LatestEnd(); found {
		return end
	}
	return placement.NoStart
}

func (t *trade) checkRows() error {
	gone := slices.Concat(t.historyGone, t.liveGone)
	uncounted := func(s placement.Segment) bool { return s.Rows == 0 || s.Growing }
	if had, has := rowsOf(gone), rowsOf(t.historyCame)+rowsOf(t.liveCame); has > had && !slices.ContainsFunc(gone, uncounted) {
		return fmt.Errorf("the new history makes %d rows out of %d", has, had)
	}
	return nil
}

// rowsOf leaves out growing segments, whose rows are an estimate.
func rowsOf(segments []placement.Segment) (rows int64) {
	for i := range segments {
		if !segments[i].Growing {
			rows += segments[i].Rows
		}
	}
	return rows
}
