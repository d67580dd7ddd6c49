package plan

import "github.com/tidemark/tidemark/placement"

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
		for i := w.firstSpan; i < len(w.spans); i++ {
			if w.spans[i].to == toSplitPartition {
				w.spans[i].to = to
			}
		}
	}
	w.pending = 0
}
