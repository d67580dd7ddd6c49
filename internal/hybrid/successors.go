package hybrid

import (
	"iter"
	"slices"

	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/placement"
)

// half is one of a hybrid table's two tables, before and after a step.
type half struct {
	name          string
	before, after *placement.Table
}

// exchange returns the data that a half gives up, and the data that it gains. A segment that keeps its id keeps its rows.
func (h half) exchange() (gone, came []placement.Segment) {
	sides := map[placement.SegmentID]int{}
	for was, is := range h.after.ChangesSince(h.before) {
		if was != nil {
			gone = append(gone, *was)
			sides[was.ID]++
		}
		if is != nil {
			came = append(came, *is)
			sides[is.ID]++
		}
	}
	stays := func(s placement.Segment) bool { return sides[s.ID] > 1 }
	return slices.DeleteFunc(gone, stays), slices.DeleteFunc(came, stays)
}

// isOpen reports whether a segment has no end, as one that still takes rows has not.
func isOpen(s *placement.Segment) bool { return s.End == placement.NoEnd }

// unsucceeded yields the live segments that go, and whose rows from a time on have no successor among those that come.
//
// Successors are of the segment's partition, and span its range. An open segment shows no range to span, so
// the writer's word stands that what it adds takes its place. A file gives no such word.
func (s Step) unsucceeded(gone, came []placement.Segment, from int64) iter.Seq[*placement.Segment] {
	return func(yield func(*placement.Segment) bool) {
		heirs := s.heirsOf(came, from)
		for i := range gone {
			if segment := &gone[i]; segment.End > from && !heirs.succeed(segment) && !yield(segment) {
				return
			}
		}
	}
}

// heirs are the segments that a step brings to the live half.
type heirs struct {
	step  Step
	from  int64
	came  []placement.Segment
	names map[string]bool
	// byPartition is nil if the table has had several schemes, so that numbers cannot be compared.
	byPartition map[int32][]placement.Segment
	known       map[int32]inheritance
}

// inheritance is what heirs take over of one partition.
type inheritance struct {
	times Times
	open  bool // Its open segments.
}

func (s Step) heirsOf(came []placement.Segment, from int64) *heirs {
	h := &heirs{step: s, from: from, came: came, names: map[string]bool{}, known: map[int32]inheritance{}}
	if s.live().after.Settings()[partition.SettingFormer] == "" {
		h.byPartition = map[int32][]placement.Segment{}
	}
	for _, segment := range came {
		h.names[segment.Name] = true
		if h.byPartition != nil {
			h.byPartition[segment.Partition] = append(h.byPartition[segment.Partition], segment)
		}
	}
	return h
}

func (h *heirs) succeed(s *placement.Segment) bool {
	number := s.Partition
	if h.byPartition == nil {
		number = placement.NoPartition
	}
	taken, known := h.known[number]
	if !known {
		taken = h.inherit(number)
		h.known[number] = taken
	}
	if isOpen(s) {
		return taken.open || h.names[s.Name]
	}
	return taken.times.has(span{max(s.Start, h.from), s.End})
}

func (h *heirs) inherit(number int32) inheritance {
	var own []placement.Segment
	reachingBack := placement.Filter{Start: placement.NoStart, End: h.from + 1}
	if number == placement.NoPartition {
		own = slices.Clone(h.came)
	} else {
		own = slices.Concat(h.byPartition[number], h.byPartition[placement.NoPartition])
		reachingBack.Partitions = []int32{number}
	}
	open := len(own) > 0
	if open && h.step.Imports {
		// The stream may have committed and expired any number of segments since the last import.
		open = hasSealed(h.step.live().after, reachingBack)
	}
	if !h.step.Restores {
		// A new segment with no start has only the stream's next rows. One that comes back has those that were committed from it.
		own = slices.DeleteFunc(own, func(s placement.Segment) bool { return isOpen(&s) && s.Start == placement.NoStart })
	}
	return inheritance{TimesOf(own), open}
}

func hasSealed(t *placement.Table, f placement.Filter) bool {
	for segment := range t.Select(f) {
		if !isOpen(&segment) {
			return true
		}
	}
	return false
}
