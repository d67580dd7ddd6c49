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
		came, gone := t.stretches(head)
		if len(came) == 0 {
			continue
		}
		// A seal only divides a range, so it need not read the table.
		if slices.ContainsFunc(came, func(s stretch) bool { return !s.isWithinOneOf(gone) }) {
			for _, name := range hybrid.ReadWhole(head, t.name) {
				came = append(came, d.otherStretches(head, name, t)...)
			}
		}
		if err := d.checkApart(came); err != nil {
			return d.blame(t.op, refusal.Invalid, err)
		}
	}
	return nil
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

// isWithinOneOf takes a file that does not name its log for one of the segment that it was sealed from.
func (s stretch) isWithinOneOf(others []stretch) bool {
	return slices.ContainsFunc(others, func(other stretch) bool {
		return (s.Log == other.Log || s.Log == "") && s.Partition == other.Partition && other.From <= s.From && s.To <= other.To
	})
}

// otherStretches returns all that a table has after the change, but for those that come to the one being checked.
func (d *Draft) otherStretches(head *placement.Snapshot, name string, checked *table) (all []stretch) {
	t, shown := d.byName[name], head.Table(name)
	after := shown
	if t != nil && t != checked {
		all, _ = t.stretches(head)
	}
	if t != nil && t.switches {
		after = head.Switched(name)
	} else if t != nil && t.dropped {
		return all
	}
	for s := range after.All() {
		if t != nil && (t.switches && !shown.Has(&s) || !t.switches && t.slots[s.Name] != nil && !t.slots[s.Name].staysAsItIs()) {
			continue
		}
		if at, ofTopic := stretchOf(name, &s, false); ofTopic {
			all = append(all, at)
		}
	}
	return all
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
