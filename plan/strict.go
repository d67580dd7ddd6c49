package plan

import (
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// IsStrict reports whether a table with these settings is planned as [StrictGroups].
func IsStrict(settings placement.Attrs) bool { return readSettings(settings).strict }

// chooseStrictly gathers the matches of a partition, to give them all to one
// server when the partition ends. Segments with no partition are bound to no
// other segment.
func (w *workspace) chooseStrictly(b *placement.Batch) {
	for _, g := range b.Groups {
		if g.Partition != w.partition {
			w.closePartition()
			w.partition = g.Partition
		}
		// A segment that has no usable replica is missing for that reason.
		if best := w.cheapest(b.Online(g)); best >= unusable || g.Partition == placement.NoPartition {
			w.spans = append(w.spans, span{g.To, w.sendWhole(best, g.To-g.From)})
			continue
		}
		if w.pending == 0 {
			w.firstSpan = len(w.spans)
		}
		w.pending += g.To - g.From
		w.spans = append(w.spans, span{g.To, toSplitPartition})
	}
}

// closePartition gives the gathered matches to a server that has the whole
// partition. To have just the matches is not enough: a later segment, outside
// the query's range, may have replaced their rows. Asking the table and not the
// matches also makes a retry of any part of a plan choose among the same servers.
func (w *workspace) closePartition() {
	if w.pending == 0 {
		return
	}
	w.common = w.table.Holders(w.partition, w.common)
	if best := w.cheapest(w.common); best < unusable {
		to := w.sendWhole(best, w.pending)
		w.bound = append(w.bound, boundMatches{w.partition, w.spans[len(w.spans)-1].end - w.pending, w.pending})
		for i := w.firstSpan; i < len(w.spans); i++ {
			if w.spans[i].to == toSplitPartition {
				w.spans[i].to = to
			}
		}
	}
	w.pending = 0
}

// boundMatches says where in the batch one partition's matches are.
type boundMatches struct{ partition, from, count int32 }

func (w *workspace) boundPartitions() []int32 {
	partitions := make([]int32, len(w.bound))
	for i, bound := range w.bound {
		partitions[i] = bound.partition
	}
	return partitions
}

// bindsOver reports whether the partitions that have been assigned have more than limit segments.
func (w *workspace) bindsOver(limit int) bool {
	if len(w.bound) == 0 || w.table.Len() <= limit {
		return false
	}
	w.table.Scan(placement.Filter{Partitions: w.boundPartitions()}, new(placement.Batch), func(b *placement.Batch) bool {
		limit -= len(b.IDs)
		return limit >= 0
	})
	return limit < 0
}

// Needs has, for each partition that a strict plan reads only in part, the segments that it does
// not read. A server that has lost one of those may show rows that it replaced, so it must not answer.
type Needs struct {
	// A partition's matches stay together, so any one of them can stand for it.
	byMatch    map[placement.SegmentID][]placement.SegmentID
	partitions []int32
}

// Names has the name of each segment that [Needs.Of] may return. It takes the table that was planned.
func (n Needs) Names(table *placement.Table) map[placement.SegmentID]string {
	if len(n.byMatch) == 0 {
		return nil
	}
	names := map[placement.SegmentID]string{}
	for s := range table.Select(placement.Filter{Partitions: n.partitions}) {
		names[s.ID] = s.Name
	}
	return names
}

// Of returns what a server must hold besides ids, which are an assignment of the plan or of a retry. Do not modify it.
func (n Needs) Of(ids []placement.SegmentID) (needs []placement.SegmentID) {
	if len(n.byMatch) == 0 {
		return nil
	}
	for _, id := range ids {
		if unread := n.byMatch[id]; len(needs) == 0 && len(unread) > 0 {
			needs = slices.Clip(unread) // Most requests are of one partition, whose list is then not copied.
		} else {
			needs = append(needs, unread...)
		}
	}
	return needs
}

// Needs takes the table that was planned; for a hybrid one, ask each half's Plan. Its time follows the size of the partitions read.
func (p *Plan) Needs(table *placement.Table) Needs {
	w := &p.work
	if !p.Strict || len(w.bound) == 0 || p.Matched == table.Len() {
		return Needs{}
	}
	matches := make(map[int32][]placement.SegmentID, len(w.bound))
	for _, bound := range w.bound {
		ids := make([]placement.SegmentID, bound.count)
		w.batch.CopyIDs(ids, int(bound.from))
		slices.Sort(ids)
		matches[bound.partition] = ids
	}
	needs := Needs{map[placement.SegmentID][]placement.SegmentID{}, w.boundPartitions()}
	// To count them first costs far less than to let the lists grow.
	batch, sizes := new(placement.Batch), make(map[int32]int, len(matches))
	eachRun(table, needs.partitions, batch, func(partition int32, ids []placement.SegmentID) { sizes[partition] += len(ids) })
	for partition, read := range matches {
		needs.byMatch[read[0]] = make([]placement.SegmentID, 0, sizes[partition])
	}
	eachRun(table, needs.partitions, batch, func(partition int32, ids []placement.SegmentID) {
		read := matches[partition]
		needs.byMatch[read[0]] = appendUnread(needs.byMatch[read[0]], ids, read)
	})
	return needs
}

// eachRun passes on the ids of some partitions, many at a time.
func eachRun(table *placement.Table, partitions []int32, batch *placement.Batch, each func(partition int32, ids []placement.SegmentID)) {
	table.Scan(placement.Filter{Partitions: partitions}, batch, func(b *placement.Batch) bool {
		for _, g := range b.Groups {
			if g.Partition != placement.NoPartition {
				each(g.Partition, b.IDs[g.From:g.To])
			}
		}
		return true
	})
}

// appendUnread appends the ids that are not in read, which ascends. Few are within its bounds, so the rest are copied in stretches.
func appendUnread(unread, ids, read []placement.SegmentID) []placement.SegmentID {
	least, most, from := read[0], read[len(read)-1], 0
	for i, id := range ids {
		if id < least || id > most {
			continue
		}
		if _, found := slices.BinarySearch(read, id); found {
			unread = append(unread, ids[from:i]...)
			from = i + 1
		}
	}
	return append(unread, ids[from:]...)
}
