package hybrid

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/placement"
)

// This file has the rules of a table that hands over by time.

// aheadOfClock is how far a boundary may lie in the future: a history may claim all of today.
const aheadOfClock = 24 * time.Hour

// CoverOp spells, for a refusal, the op that moves a table's boundary from where it is.
func CoverOp(table string, from int64) string {
	if from == placement.NoStart {
		return fmt.Sprintf(`{"op":"cover","table":%q,"to":TIME}`, table)
	}
	return fmt.Sprintf(`{"op":"cover","table":%q,"from":%d,"to":TIME}`, table, from)
}

// checkPush refuses new history past the boundary from a writer who may expect the boundary to follow.
func (s Step) checkPush() error {
	if s.Declares || s.Restores {
		return nil
	}
	boundary := Boundary(s.Before, s.Table)
	_, came := s.history().exchange()
	for _, segment := range came {
		if segment.End <= boundary {
			continue
		}
		advice := "add " + CoverOp(s.Table, boundary) + " to the change"
		if s.Imports {
			advice = "import it with --history-whole-before TIME"
		}
		return refusal.New(refusal.Invalid, "hybrid table %q: segment %q of %q reaches past the boundary, which moves only when a writer says so: %s, "+
			"where TIME is the time before which the history then has every row. While a period is incomplete, give the present boundary",
			s.Table, segment.Name, s.history().name, advice)
	}
	return nil
}

// Withdraws returns a time that spans all the covered history which the step takes away. It may be empty.
func (s Step) Withdraws() (history string, start, end int64) {
	boundary := Stated(s.settings())
	start, end = placement.NoEnd, placement.NoStart
	gone, _ := s.history().exchange()
	for _, segment := range gone {
		if segment.Start < boundary {
			start, end = min(start, segment.Start), max(end, min(segment.End, boundary))
		}
	}
	return s.history().name, start, end
}

// checkWithdrawal is the like of checkPush for a writer who takes the history's last covered period away.
// What lies past the boundary is not read, so it stands in for nothing.
func (s Step) checkWithdrawal() error {
	if s.Restores || s.Discards {
		return nil
	}
	history, live, boundary := s.history(), s.live(), Boundary(s.After, s.Table)
	gone, _ := history.exchange()
	gone = slices.DeleteFunc(gone, func(segment placement.Segment) bool {
		return isOpen(&segment) && !hasOnlyStart(&segment) || segment.Start >= boundary
	})
	slices.SortFunc(gone, func(a, b placement.Segment) int {
		return cmp.Or(cmp.Compare(b.End, a.End), cmp.Compare(b.Start, a.Start))
	})
	if len(gone) > 0 && isOpen(&gone[0]) && history.outlasts(&gone[0], boundary) { // Then it outlasts those that start earlier too.
		gone = slices.DeleteFunc(gone, func(segment placement.Segment) bool { return isOpen(&segment) })
	}
	for _, segment := range gone {
		end := min(segment.End, boundary)
		getsShorter := !isOpen(&segment) && history.reaches(span{segment.Start, boundary})
		switch {
		case history.reaches(span{end - 1, boundary}):
			return nil
		case !s.Declares:
			return fmt.Errorf("%q would give up its last period, and still be read up to %s: add %s to the change, to say where the boundary is then",
				history.name, Date(boundary), CoverOp(s.Table, boundary))
		case !getsShorter && live.mayHave(span{segment.Start, end}):
			return fmt.Errorf("%q would give up its last period, with segment %q, and the rows that %q has of it would stay hidden: take the boundary back to %s with a cover, "+
				"or set shrink to delete that period", history.name, segment.Name, live.name, Date(segment.Start))
		}
	}
	return nil
}

func endOf(t *placement.Table) int64 {
	if end, found := t.LatestEnd(); found {
		return end
	}
	return placement.NoStart
}

func (s Step) checkFirstBoundary() error {
	return s.checkCovered(span{placement.NoStart, Boundary(s.After, s.Table)})
}

// checkLiveStart refuses a join that gives the live half a time from before its first rows, if the history has that time.
func (s Step) checkLiveStart() error {
	history, live, boundary := s.history(), s.live(), Boundary(s.After, s.Table)
	start, known := live.after.EarliestStart()
	if !known || start <= boundary || !history.after.Overlaps(boundary, start) {
		return nil
	}
	return fmt.Errorf("%q starts at %s, so the rows that %q has from the boundary until then would not be read: give boundary=%s, or as much to --history-whole-before",
		live.name, Date(start), history.name, Date(min(start, max(boundary, endOf(history.after)))))
}

func (s Step) checkAdvance() error {
	covered := span{Boundary(s.Before, s.Table), Boundary(s.After, s.Table)}
	if err := s.checkCovered(covered); err != nil {
		return err
	}
	if history, live := s.history(), s.live(); live.mayHave(covered) && !history.pushesIn(covered, history.mayBePushed).show(covered) {
		return fmt.Errorf("the boundary would move to %s, over a time of which %q has nothing, and hide any rows that %q has of it: add that period first, with its start and end",
			Date(covered.end), history.name, live.name)
	}
	return nil
}

// checkCovered refuses a declaration that the placement belies. Most false ones it cannot.
func (s Step) checkCovered(covered span) error {
	if covered.empty() {
		return nil
	}
	history, live := s.history(), s.live()
	if covered.end > max(endOf(live.after), s.Now.Add(aheadOfClock).UnixMilli()) {
		return fmt.Errorf("the boundary would move to %s, and hide every row of %q until then: give a time in milliseconds that has come", Date(covered.end), live.name)
	}
	pushed := sync.OnceValue(func() pushes { return history.pushesIn(covered, history.shows) })
	for segment := range live.after.Select(placement.Filter{Start: covered.start, End: covered.end}) {
		if covered.has(spanOf(&segment)) && !pushed().show(spanOf(&segment)) {
			return fmt.Errorf("the boundary would move to %s, past segment %q of %q, at whose time %q has nothing: add that period first, with its start and end",
				Date(covered.end), segment.Name, live.name, history.name)
		}
	}
	return nil
}

// checkRetreat refuses to hand a time back to the live half once that has dropped rows of it.
func (s Step) checkRetreat() error {
	from, to := Boundary(s.Before, s.Table), Boundary(s.After, s.Table)
	if to >= from {
		return nil
	}
	if end := s.dropped().end(); to < end {
		return fmt.Errorf("the boundary cannot go back before %s, since %q may have dropped rows up to then: replace the history of that time instead",
			Date(min(end, from)), s.live().name)
	}
	return nil
}

// checkLiveDrops refuses to give up rows that only the live half is read for.
func (s Step) checkLiveDrops() error {
	boundary := Boundary(s.After, s.Table)
	gone, came := s.live().exchange()
	for segment := range s.unsucceeded(gone, came, boundary) {
		return fmt.Errorf("segment %q of %q may have rows past the boundary, and nothing takes its place: keep it until a cover has moved the boundary past it, "+
			"or replace it with segments whose ranges span its own without a hole",
			segment.Name, s.live().name)
	}
	return nil
}
