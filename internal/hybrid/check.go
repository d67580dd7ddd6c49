package hybrid

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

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
	if !s.sameLive && IsStated(noted) {
		return nil
	}
	if !s.sameLive { // A join takes the live table to be whole from its start, unless the ranges belie that.
		unread := byPartition{}
		for h := range s.history.Select(within(placement.NoPartition, Span{from, placement.NoEnd})) {
			unread[h.Partition] = append(unread[h.Partition], h)
		}
		return s.checkPushes(from, unread)
	}

	_, pushed := exchange(s.oldHistory, s.history)
	losses := lost(s.oldLive, s.live)
	var doubt error
	if restores { // A growing segment that comes back has the rows of those that were committed from it.
		_, came := exchange(s.oldLive, s.live)
		losses = slices.DeleteFunc(losses, func(l loss) bool { return slices.ContainsFunc(came.meeting(l.partition), isGrowing) })
	} else {
		doubt = s.checkRefill()
	}
	if !IsStated(noted) && !s.isFixed() {
		doubt = cmp.Or(doubt, s.checkPassed(Boundary(before, before, name), boundary))
	}
	return cmp.Or(s.checkLosses(losses, from, pushed), s.checkPushes(from, pushed), doubt)
}

func isGrowing(s placement.Segment) bool { return s.Growing }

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
	// A commit or a compaction brings no new rows, and a segment that goes on past the boundary is the stream's next.
	gone, came := exchange(s.oldLive, s.live)
	for _, partition := range slices.Sorted(maps.Keys(came)) {
		replaced := gone.meeting(partition)
		if slices.ContainsFunc(replaced, func(seg placement.Segment) bool { return isFilling(&seg) }) {
			continue
		}
		had := runsOf(replaced)
		for _, seg := range came[partition] {
			fresh, _ := run{Span: Span{seg.Start, seg.End}}.less(had)
			if trusted < seg.End && seg.End <= to && len(fresh) > 0 {
				return refuse(&seg)
			}
		}
	}
	return nil
}

// checkLosses refuses to give up live rows from a time on, if the history has their time, or if they are the live
// table's oldest and so wait for a push. Any others are rows that the writer wants gone.
func (s step) checkLosses(losses []loss, from int64, pushed byPartition) error {
	var first, until int64 = placement.NoEnd, placement.NoStart
	end, _ := s.history.LatestEnd()
	alike := partitionedAlike(s.history, s.live)
	pushedRuns := runsOf(pushed.meeting(placement.NoPartition))
	for _, l := range losses {
		unread := Span{max(l.Start, from), l.End}
		next := endingAfter(pushedRuns, unread.Start)
		switch {
		case unread.Start >= unread.End:
			continue
		case l.handedOn && (len(next) == 0 || next[0].Start >= unread.End): // Nothing suggests that they go to the history.
			continue
		case hasFinished(s.history, across(alike, l.partition), unread):
		case l.End == placement.NoEnd || s.live.Len() == 0 || hasFinished(s.live, l.partition, Span{placement.NoStart, l.Start}):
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
	return fmt.Errorf("would read neither half's rows of %s to %s, which %q gives up after the boundary: keep them until the boundary has passed them, or %s",
		Date(first), Date(until), s.live.Name(), s.advice(until))
}

// checkPushes refuses rows for the history, from a time on, that the live table has skipped.
func (s step) checkPushes(from int64, pushed byPartition) error {
	alike := partitionedAlike(s.history, s.live)
	for _, number := range slices.Sorted(maps.Keys(pushed)) {
		partition := across(alike, number)
		for _, h := range pushed[number] {
			if h.Rows == 0 || isFilling(&h) || h.End <= from {
				continue
			}
			if !hasFinished(s.live, partition, Span{h.Start, h.End}) && hasFinished(s.live, partition, Span{h.End, placement.NoEnd}) {
				return fmt.Errorf("would not read segment %q of %q, which lies after the boundary, and at whose time %q has nothing: %s",
					h.Name, s.history.Name(), s.live.Name(), s.advice(h.End))
			}
		}
	}
	return nil
}

// checkRefill refuses to guess where an emptied live table is whole from, unless there is no lag to leave rows to it.
func (s step) checkRefill() error {
	end, ended := s.history.LatestEnd()
	refilled := s.oldLive != nil && s.oldLive.Len() == 0 && s.live.Len() > 0
	if !refilled || IsStated(s.settings) || s.isFixed() || ended && s.trusted() == end {
		return nil
	}
	return fmt.Errorf("has an empty live half, and new segments do not show from when %q has every row: set %s to that time", s.live.Name(), plan.SettingWholeFrom)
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
