package hybrid

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// FactPrefix starts the key of each hybrid table's record of dropped rows.
const FactPrefix = "hybrid/"

const droppedFormat = "%d %d %d"

// dropped is the store's record of the rows that a live half has given up. The boundary cannot go back over them.
//
// The drops since the last push are kept apart, so that they can be reverted, and then the push too.
type dropped struct {
	earlier int64  // The latest end of those before the last push.
	recent  int64  // That of the others.
	sum     uint64 // Of the others' hashed ids. It is 0 again once all of them are back.
}

func (d dropped) end() int64 { return max(d.earlier, d.recent) }

// recorded returns the record from before the step. With none, any row before the boundary may be gone.
func (s Step) recorded() (d dropped) {
	if _, err := fmt.Sscanf(s.Before.Fact(FactPrefix+s.Table), droppedFormat, &d.earlier, &d.recent, &d.sum); err != nil {
		return dropped{earlier: Boundary(s.Before, s.Table), recent: placement.NoStart}
	}
	return d
}

// dropped returns the record as the step leaves it.
func (s Step) dropped() dropped {
	d := s.recorded()
	if Boundary(s.After, s.Table) > Boundary(s.Before, s.Table) {
		d = dropped{earlier: d.end(), recent: placement.NoStart}
	}
	gone, came := s.live().exchange()
	if s.Restores {
		for segment := range s.unsucceeded(came, gone, d.earlier) {
			d.sum -= hashOf(segment.ID)
		}
	}
	for segment := range s.unsucceeded(gone, came, d.earlier) {
		end := segment.End
		if isOpen(segment) { // Its later rows went by force.
			end = Boundary(s.After, s.Table)
		}
		d.recent = max(d.recent, end)
		d.sum += hashOf(segment.ID)
	}
	if s.Restores && newestOpen(came) < newestOpen(gone) { // Otherwise it undoes a revert, and moves the stream on again.
		back := Step{Table: s.Table, Before: s.After, After: s.Before}
		for _, segment := range back.movedOn(came, gone, d.earlier) {
			d.sum -= hashOf(segment.ID)
		}
	} else {
		for _, segment := range s.movedOn(gone, came, d.earlier) {
			d.recent = max(d.recent, Boundary(s.After, s.Table))
			d.sum += hashOf(segment.ID)
		}
	}
	if d.sum == 0 {
		d.recent = placement.NoStart
	}
	return d
}

// movedOn returns the open segments that go, and whose successors may lack their rows from between a time and the boundary.
// A stream shows that it kept those by a sealed segment: a new one that starts before the boundary, or an earlier one that reaches it.
func (s Step) movedOn(gone, came []placement.Segment, from int64) (moved []placement.Segment) {
	boundary := Boundary(s.After, s.Table)
	if boundary <= from || !slices.ContainsFunc(gone, func(segment placement.Segment) bool { return isOpen(&segment) }) {
		return nil
	}
	sealed := map[int32]bool{}
	for _, segment := range came {
		if !isOpen(&segment) && segment.Start < boundary {
			sealed[segment.Partition] = true
		}
	}
	heirs := s.heirsOf(came, from)
	for _, segment := range gone {
		reaching := placement.Filter{Start: boundary - 1, End: placement.NoEnd}
		kept := len(sealed) > 0
		if segment.Partition != placement.NoPartition {
			reaching.Partitions = []int32{segment.Partition}
			kept = sealed[segment.Partition] || sealed[placement.NoPartition]
		}
		if isOpen(&segment) && segment.Start < boundary && !kept && heirs.succeed(&segment) && !hasSealed(s.live().before, reaching) {
			moved = append(moved, segment)
		}
	}
	return moved
}

func newestOpen(segments []placement.Segment) (id placement.SegmentID) {
	for i := range segments {
		if isOpen(&segments[i]) {
			id = max(id, segments[i].ID)
		}
	}
	return id
}

func hashOf(id placement.SegmentID) uint64 {
	return xxh3.Hash(binary.LittleEndian.AppendUint64(nil, id))
}

// keepsLiveHalf reports whether the table hands over by time from one live half, before and after. The record is of that half, so it outlasts a history.
func (s Step) keepsLiveHalf() bool {
	was, is := s.Before.Table(s.Table).Settings(), s.settings()
	return plan.HandoverOf(was) == plan.ByTime && plan.HandoverOf(is) == plan.ByTime && was[plan.SettingLiveTable] == is[plan.SettingLiveTable]
}

// Record returns the fact that must be committed with a step, if its record changes. The table need not be hybrid afterwards.
func (s Step) Record() (_ placement.Fact, changes bool) {
	fact := placement.Fact{Key: FactPrefix + s.Table}
	if s.keepsLiveHalf() {
		d := s.dropped()
		fact.Value = fmt.Sprintf(droppedFormat, d.earlier, d.recent, d.sum)
	}
	return fact, fact.Value != s.Before.Fact(fact.Key)
}
