package hybrid

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Check says why a step between two snapshots may leave rows on the side of a hybrid table's
// boundary on which their half is not read. The error continues a sentence that names the table, and says what to state.
//
// The store cannot move the boundary past the trouble by itself, since the history may not be whole there yet.
// A step that restores earlier segments gives them the rows that they had.
func Check(before, after *placement.Snapshot, name string, restores bool) error {
	s := stepOf(before, after, name)
	if s.live == nil { // Without a half there are no answers.
		return nil
	}
	noted := s.noted()
	boundary := s.boundaryUnder(noted)
	from := boundary
	if whole, known := plan.WholeFrom(noted); known && !s.isFixed() { // It may lie past the history's end.
		from = max(from, whole)
	}
	if !s.sameLive && IsStated(noted) && !s.isFixed() {
		return nil
	}
	if !s.sameLive { // A join takes the live table to be whole from its start, unless the ranges belie that.
		return s.checkPushes(noted, from, s.historyOf(Span{from, placement.NoEnd}))
	}

	was := Boundary(before, before, name)
	replaced, pushed := exchange(s.oldHistory, s.history)
	if s.was[plan.SettingHistoryTable] != s.settings[plan.SettingHistoryTable] {
		was, replaced, pushed = placement.NoStart, nil, s.historyOf(Span{from, placement.NoEnd})
	}
	losses := lost(s.oldLive, s.live)
	remade := s.isRemade(losses)
	var doubt error
	if restores {
		losses = s.withoutRegrown(losses)
	} else {
		doubt = s.checkRefill()
	}
	if !IsStated(noted) && !s.isFixed() {
		// A new stream's late row may span all that the old one had, so that nothing seems lost.
		_, ended := s.oldLive.LatestEnd()
		if !restores && (remade || ended && plan.LiveStart(s.live) < boundary && s.replacesAll()) {
			doubt = cmp.Or(doubt, s.checkRemade(boundary))
		}
		if !remade || boundary > plan.LiveStart(s.live) || s.live.AllGrowing() {
			doubt = cmp.Or(doubt, s.checkPassed(was, boundary))
		}
	}
	// What a boundary goes back over, or a new live half takes on, is judged as if it had just been pushed.
	handedOver := Span{from, was}
	switch {
	case s.oldLive.Len() == 0 && IsStated(noted): // Its writer may fill it in any order.
		handedOver = Span{}
	case s.isFirstCommit(): // It takes no row away, and to refuse it would stop the stream.
	case s.oldLive.Len() > 0 && s.replacesAll():
		handedOver.End = placement.NoEnd
	case s.losesItsStart(losses, noted):
		// A segment that is being filled keeps the boundary from following the start, and may or may not have the time between.
		handedOver.End = max(was, plan.LiveStart(s.live))
	}
	return cmp.Or(s.checkLosses(losses, from, pushed, remade), s.checkPushes(noted, from, withoutRepeats(pushed, replaced)), s.checkPushes(noted, from, s.historyOf(handedOver)), doubt)
}

// losesItsStart reports whether the live table has given up its oldest rows, and those were not just late ones from before it is whole.
func (s step) losesItsStart(losses []loss, noted placement.Attrs) bool {
	whole, known := plan.WholeFrom(noted)
	return slices.ContainsFunc(losses, func(l loss) bool { return !known || l.End >= whole }) && plan.LiveStart(s.live) > plan.LiveStart(s.oldLive)
}

// historyOf returns the history's segments of a span.
func (s step) historyOf(span Span) byPartition {
	return selected(s.history, within(placement.NoPartition, span))
}

// withoutRegrown leaves out the losses of partitions that get a growing segment back. It has the rows of those that were committed from it.
func (s step) withoutRegrown(losses []loss) []loss {
	_, came := exchange(s.oldLive, s.live)
	regrown := came.with(func(seg *placement.Segment) bool { return seg.Growing })
	return slices.DeleteFunc(losses, func(l loss) bool { return regrown.meets(l.partition) })
}

// checkRemade takes a live table that has kept no segment to be whole from its start, as a join does, unless that start is in doubt.
func (s step) checkRemade(boundary int64) error {
	start := plan.LiveStart(s.live)
	if start >= boundary && start != placement.NoEnd {
		for _, seg := range fillingOf(s.live) {
			if boundary > s.trusted() && (seg.Growing || !hasFinished(s.live, seg.Partition, Span{placement.NoStart, placement.NoEnd})) {
				return fmt.Errorf("would get a new live half, whose segment %q does not show how far back it goes: %s", seg.Name, s.advice(start))
			}
		}
		return nil
	}
	// An early start may be one late row's, unless a segment is over by the boundary, or the old rows reached that far.
	if end, ended := s.oldLive.LatestEnd(); ended && end >= boundary || hasFinishedBy(s.live, placement.NoPartition, boundary, boundary) {
		return nil
	}
	return s.askForStart("would get a new live half")
}

// checkPassed refuses to leave live rows to a part of the history that the lag does not vouch for, on the
// store's own record. A day that comes back looks like a late row, and a half-pushed one like a whole one.
func (s step) checkPassed(from, to int64) error {
	trusted := s.trusted()
	if to <= trusted {
		return nil
	}
	refuse := func(seg *placement.Segment) error {
		return fmt.Errorf("would be read from %q up to %s, which hides rows of segment %q of %q if the last of the history are still to come: set %s to the time from which %[4]q has every row",
			s.history.Name(), Date(to), seg.Name, s.live.Name(), plan.SettingWholeFrom)
	}
	if passed := (Span{max(from, trusted), to}); passed.Start < passed.End {
		for seg := range s.live.Select(within(placement.NoPartition, passed)) {
			return refuse(&seg)
		}
	}
	// A commit or a compaction brings no new rows, and a segment that goes on past the boundary is the stream's next,
	// unless it is the first of its partition, or fills in behind a later one.
	gone, came := exchange(s.oldLive, s.live)
	committed, had := gone.with(isFilling), filledBy(gone)
	onlySealed := s.oldLive.Len() > 0 && len(fillingOf(s.oldLive)) == 0
	for _, partition := range slices.Sorted(maps.Keys(came)) {
		if committed.meets(partition) {
			continue
		}
		isFirst := sync.OnceValue(func() bool {
			return onlySealed && !hasFinished(s.oldLive, partition, Span{placement.NoStart, placement.NoEnd})
		})
		for _, seg := range came[partition] {
			fillsIn := func() bool {
				return len(gone) == 0 && hasFinished(s.oldLive, partition, Span{seg.End, placement.NoEnd})
			}
			if trusted < seg.End && (seg.End <= to || seg.Start < to && !isFilling(&seg) && (isFirst() || fillsIn())) && had.firstHole(partition, seg.Start) < seg.End {
				return refuse(&seg)
			}
		}
	}
	return nil
}

// checkLosses refuses to give up live rows from a time on, if the history has their time, or if they are the live
// table's oldest and so wait for a push. Any others are rows that the writer wants gone.
func (s step) checkLosses(losses []loss, from int64, pushed byPartition, remade bool) error {
	var first, until int64 = placement.NoEnd, placement.NoStart
	end, _ := s.history.LatestEnd()
	alike := partitionedAlike(s.history, s.live)
	pushedRuns := filledBy(pushed).all
	history := sync.OnceValue(func() filled { return filledBy(s.historyOf(Span{from, placement.NoEnd})) })
	oldLive := sync.OnceValue(func() filled { return filledBy(selected(s.oldLive, within(placement.NoPartition, Span{from, end}))) })
	deleted := map[int32]Span{} // What is older than one loss is older than every later one.
	for _, l := range losses {
		if l.End == placement.NoEnd && !l.handedOn {
			// The later sealed segments may be another consumer's, which began after the one that goes.
			if hole := oldLive().firstHole(l.partition, from); hole < end {
				l.Start = min(l.Start, hole)
			}
		}
		unread := Span{max(l.Start, from), l.End}
		next := endingAfter(pushedRuns, unread.Start)
		last, deletes := deleted[l.partition]
		switch {
		case unread.Start >= unread.End:
			continue
		case l.handedOn && (len(next) == 0 || next[0].Start >= unread.End): // Nothing suggests that they go to the history.
			continue
		case history().has(across(alike, l.partition), unread):
		case l.End == placement.NoEnd || s.live.Len() == 0:
			continue
		case deletes && last.Start <= l.Start && last.End <= l.End || hasFinishedBy(s.live, l.partition, l.Start, l.End):
			deleted[l.partition] = l.Span
			continue
		}
		if l.End == placement.NoEnd {
			unread.End = end
		}
		first, until = min(first, unread.Start), max(until, unread.End)
	}
	if first == placement.NoEnd {
		return nil
	}
	if start := plan.LiveStart(s.live); remade && start != placement.NoEnd {
		until = max(until, start)
	}
	return fmt.Errorf("would read neither half's rows of %s to %s, which %q gives up after the boundary: keep them until the boundary has passed them, or %s",
		Date(first), Date(until), s.live.Name(), s.advice(until))
}

// checkRefill refuses to guess where an emptied or dropped live table is whole from.
func (s step) checkRefill() error {
	if s.oldLive.Len() > 0 || s.live.Len() == 0 || IsStated(s.settings) {
		return nil
	}
	return s.askForStart("has an empty live half")
}

// CheckRefill says why a hybrid table's live half, which is empty, may not get segments as things stand. Its error is like [Check]'s.
func CheckRefill(head *placement.Snapshot, name string) error {
	if s := stepOf(head, head, name); !IsStated(s.settings) {
		return s.askForStart("has an empty live half")
	}
	return nil
}

// askForStart refuses new live segments whose start is unknown, unless there is no lag to leave rows to them.
func (s step) askForStart(state string) error {
	if end, ended := s.history.LatestEnd(); s.isFixed() || ended && s.trusted() == end || !ended && !Lags(s.settings) {
		return nil
	}
	return fmt.Errorf("%s, and new segments do not show from when %q has every row: set %s to that time", state, s.settings[plan.SettingLiveTable], plan.SettingWholeFrom)
}

// across returns what a partition of one half is in the other.
func across(alike bool, partition int32) int32 {
	if !alike {
		return placement.NoPartition
	}
	return partition
}

// advice says how a writer vouches for the history up to a time.
func (s step) advice(until int64) string {
	setting := plan.SettingWholeFrom
	if s.isFixed() {
		setting = plan.SettingBoundary
	}
	return fmt.Sprintf("set %s to %s if %q is whole before then", setting, Date(until), s.settings[plan.SettingHistoryTable])
}
