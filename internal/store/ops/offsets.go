package ops

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/bounds"
	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/protocol/records"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// A topic's segment says which records it has. So no version may bring one beside another that has any of the same,
// in its table or in the other half of a hybrid table. Changes, imports and reverts are all held to that, with force too.

// stretch is the records that a segment has.
type stretch struct {
	records.Range
	table, segment string
	comes          bool // The change brings it.
}

func stretchOf(table string, s *placement.Segment, comes bool) (_ stretch, ofTopic bool) {
	at := stretch{table: table, segment: s.Name, comes: comes}
	if s.Growing {
		at.Range, ofTopic = records.OfGrowing(s.URI)
	} else {
		at.Range, ofTopic = records.OfSealed(s.Name)
	}
	return at, ofTopic
}

func (s stretch) compare(other stretch) int {
	return cmp.Or(cmp.Compare(s.Partition, other.Partition), cmp.Compare(s.From, other.From), cmp.Compare(s.segment, other.segment))
}

func (d *Draft) checkOffsets(head *placement.Snapshot) error {
	for _, t := range d.tables {
		if err := cmp.Or(d.checkApart(d.atStakeIn(head, t)), d.checkApart(d.joinedBy(head, t))); err != nil {
			return d.blame(t.op, refusal.Invalid, err)
		}
	}
	return nil
}

// atStakeIn returns the stretches that come to a table and to its other half, and those that they may meet.
func (d *Draft) atStakeIn(head *placement.Snapshot, t *table) []stretch {
	came, gone := t.stretches(head)
	if len(came) == 0 {
		return nil
	}
	halves := hybrid.ReadWhole(head, t.name)
	for _, name := range halves {
		if other := d.byName[name]; other != nil && other != t {
			brought, taken := other.stretches(head)
			came = append(came, brought...)
			if len(halves) == 2 { // Of more, some two are never read together, and may share offsets.
				gone = append(gone, taken...)
			}
		}
	}
	// A seal or a handover brings only offsets that were listed once, so it need not read the table.
	slices.SortFunc(gone, stretch.compare)
	if !slices.ContainsFunc(came, func(s stretch) bool { return !s.isWithinOneOf(gone) }) {
		return came
	}
	return d.withNeighbours(head, came, halves...)
}

// joinedBy does the same for two tables that become the halves of t. All of the history counts as coming.
func (d *Draft) joinedBy(head *placement.Snapshot, t *table) []stretch {
	if plan.HandoverOf(t.settings) != plan.BySegments || !hybrid.Joins(t.base.Settings(), t.settings) {
		return nil
	}
	history, live, _ := plan.HalvesOf(t.settings)
	came := d.staying(head, history, func(stretch) bool { return true })
	for i := range came {
		came[i].comes = true
	}
	for _, name := range [...]string{history, live} {
		if half := d.byName[name]; half != nil {
			brought, _ := half.stretches(head)
			came = append(came, brought...)
		}
	}
	return d.withNeighbours(head, came, live)
}

// withNeighbours adds those that stay in some tables, and that lie between the first and the last offset that come to their partition.
func (d *Draft) withNeighbours(head *placement.Snapshot, came []stretch, tables ...string) []stretch {
	if len(came) == 0 {
		return nil
	}
	reach := map[int32]records.Range{}
	for _, s := range came {
		if r, found := reach[s.Partition]; found {
			s.From, s.To = min(s.From, r.From), max(s.To, r.To)
		}
		reach[s.Partition] = s.Range
	}
	isNear := func(s stretch) bool { return s.From < reach[s.Partition].To && reach[s.Partition].From < s.To }
	all := came
	for _, name := range tables {
		all = append(all, d.staying(head, name, isNear)...)
	}
	return all
}

// stretches returns those that the change brings to a table, and those that it takes.
func (t *table) stretches(head *placement.Snapshot) (came, gone []stretch) {
	if t.switches {
		if bounds.Description(t.settings) == nil { // It is no topic's, and may have millions of segments.
			return nil, nil
		}
		for s := range head.Switched(t.name).Besides(head.Table(t.name)) {
			if at, ofTopic := stretchOf(t.name, s, true); ofTopic {
				came = append(came, at)
			}
		}
		return came, nil
	}
	for _, s := range t.slots {
		if s.staysAsItIs() {
			continue
		}
		if at, ofTopic := stretchOf(t.name, &s.now, true); ofTopic && s.exists {
			came = append(came, at)
		}
		if at, ofTopic := stretchOf(t.name, &s.before, false); ofTopic && s.existed {
			gone = append(gone, at)
		}
	}
	return came, gone
}

func (s *slot) staysAsItIs() bool {
	return s.existed && s.exists && s.before.Growing == s.now.Growing && (!s.now.Growing || s.before.URI == s.now.URI)
}

// isWithinOneOf looks only at the last of some sorted stretches that starts no later. A file that does not name its log
// counts as one of the segment that it was sealed from.
func (s stretch) isWithinOneOf(sorted []stretch) bool {
	next, _ := slices.BinarySearchFunc(sorted, s, func(other, s stretch) int {
		return cmp.Or(cmp.Compare(other.Partition, s.Partition), cmp.Compare(other.From, s.From), -1)
	})
	if next == 0 {
		return false
	}
	other := sorted[next-1]
	return (s.Log == other.Log || s.Log == "") && s.Partition == other.Partition && s.To <= other.To
}

// staying returns the wanted stretches that a table has both before the change and after it.
func (d *Draft) staying(head *placement.Snapshot, name string, wanted func(stretch) bool) (found []stretch) {
	t, shown := d.byName[name], head.Table(name)
	stays := func(placement.Segment) bool { return true }
	switch {
	case t == nil:
	case t.switches:
		after := head.Switched(name)
		stays = func(s placement.Segment) bool { return after.Has(&s) }
	case t.dropped:
		return nil
	default:
		stays = func(s placement.Segment) bool { return t.slots[s.Name] == nil || t.slots[s.Name].staysAsItIs() }
	}
	shown.Scan(placement.Filter{}, new(placement.Batch), func(b *placement.Batch) bool {
		for i := range b.IDs {
			s := placement.Segment{Name: b.Name(i)} // A sealed segment's name is much cheaper to read than the rest.
			if b.Growing(i) {
				s = b.Segment(i)
			}
			if at, ofTopic := stretchOf(name, &s, false); ofTopic && wanted(at) && stays(b.Segment(i)) {
				found = append(found, at)
			}
		}
		return true
	})
	return found
}

// checkApart refuses a stretch that comes, if it meets another.
func (d *Draft) checkApart(all []stretch) error {
	type kind struct {
		log   records.Log
		comes bool
	}
	slices.SortFunc(all, stretch.compare)
	furthest := map[kind]stretch{} // Of those so far in the partition.
	for i, s := range all {
		if i > 0 && all[i-1].Partition != s.Partition {
			clear(furthest)
		}
		for _, earlier := range furthest {
			if earlier.To <= s.From {
				continue
			}
			if err := cmp.Or(d.checkPair(s, earlier), d.checkPair(earlier, s)); err != nil {
				return err
			}
		}
		if own := (kind{s.Log, s.comes}); s.To > furthest[own].To {
			furthest[own] = s
		}
	}
	return nil
}

// checkPair judges two stretches that have an offset in common.
//
// A file of release 0.7 does not name its log, and a topic that was made again repeats offsets. So force passes one of those,
// and only force brings back a segment beside one. A writer may still begin a new log there.
func (d *Draft) checkPair(brought, other stretch) error {
	known := brought.Log != "" && other.Log != ""
	if !brought.comes || known && brought.Log != other.Log || !known && (other.comes || d.change.Force || brought.Log != "" && !d.change.OfJob) {
		return nil
	}
	shared := fmt.Sprintf("segment %q of table %q has offset %d of partition %d, and so has %q of %q",
		brought.segment, brought.table, max(brought.From, other.From), brought.Partition, other.segment, other.table)
	const advice = "leave it out, or stop `ingest` and drop what it has read again"
	if known {
		return fmt.Errorf("%s, so their rows would count twice: %s", shared, advice)
	}
	return refusal.New(refusal.NeedsForce, "%s, so their rows may count twice: %s; or set force if they are of different topics", shared, advice)
}
