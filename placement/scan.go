package placement

import (
	"iter"
	"slices"

	"github.com/tidemark/tidemark/bounds"
)

// Filter selects the segments that meet all of its conditions. The zero value
// selects every segment.
type Filter struct {
	// Start and End are a half-open range that a segment must overlap. Both
	// zero means any time.
	Start, End int64
	// Partitions, unless empty, must have the segment's partition, if it has one.
	Partitions []int32
	// IDs, unless nil, must have the segment's id. No index helps with this, but
	// ruling a segment out takes only a few nanoseconds.
	IDs []SegmentID
	// Where leaves out the segments whose bounds show that no row meets all of these.
	Where []bounds.Condition
}

// All yields every segment, in order of partition, start and id.
func (t *Table) All() iter.Seq[Segment] { return t.Select(Filter{}) }

// Select yields the segments that match f, in order of partition, start and id.
// It allocates for each. [Table.Scan] does not.
func (t *Table) Select(f Filter) iter.Seq[Segment] {
	return func(yield func(Segment) bool) {
		t.Scan(f, new(Batch), func(b *Batch) bool {
			for i := range b.IDs {
				if !yield(b.Segment(i)) {
					return false
				}
			}
			return true
		})
	}
}

// Scan finds the segments that match f, in order of partition, start and id,
// at a cost of about log n plus the matches. It fills b with a few thousand at
// a time and calls each, until that returns false. A batch may be empty when
// the search is long, so that each is a good place to yield to other work.
func (t *Table) Scan(f Filter, b *Batch, each func(*Batch) bool) { t.scan(f, b, nil, each) }

func (t *Table) scan(f Filter, b *Batch, survey *Survey, each func(*Batch) bool) {
	b.reset()
	s := scan{Batch: b, when: span{f.Start, f.End}, where: f.Where, survey: survey, byID: f.IDs != nil}
	if s.when == (span{}) {
		s.when = allTime
	}
	if t.Len() == 0 || s.when.start >= s.when.end {
		return
	}
	b.origins = t.origins
	if s.byID {
		b.wanted.set(f.IDs)
	}
	partitions, listed := b.partitions[:0], len(f.Partitions) > 0
	if listed {
		if t.loose > 0 {
			partitions = append(partitions, NoPartition)
		}
		partitions = append(partitions, f.Partitions...)
	} else if s.when != allTime {
		partitions, listed = t.partitionsDuring(s.when, partitions)
	}
	root, more := visit{node{branch: t.root}, anyPartition, s.when == allTime, !listed, !listed}, true
	if b.partitions = partitions; listed {
		slices.Sort(partitions)
		for _, root.wanted = range slices.Compact(partitions) {
			more = more && (root.wanted < NoPartition || s.walk(root, each))
		}
	} else {
		more = s.walk(root, each)
	}
	if !more || !s.flushTwigs(each) || !s.flushLeaves(each) {
		clear(b.queue[:s.queued]) // or they would keep this version alive
		return
	}
	if !listed {
		t.noteDetour(s.visited, s.taken)
	}
	if len(b.Groups) > 0 {
		each(b.fill())
	}
}
