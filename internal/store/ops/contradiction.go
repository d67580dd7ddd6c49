package ops

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/placement"
)

// Contradicted lists the tables whose checked schemes in head are at odds with a key, a partition or a sample in c.
func (c *Change) Contradicted(head *placement.Snapshot) []string {
	tables := map[string]bool{}
	for _, o := range c.ops {
		for _, l := range linesOf(o) {
			if l.Contradicts(head) {
				tables[l.Table] = true
			}
		}
		if o, is := o.(*tableOp); is && o.contradicts(head) {
			tables[o.name] = true
		}
	}
	return slices.Sorted(maps.Keys(tables))
}

// Contradicts reports whether the line is at odds with its table's checked schemes in head.
func (l *Line) Contradicts(head *placement.Snapshot) bool {
	return l.Partition != placement.NoPartition && layoutIn(head, l.Table).ContradictedBy(l.Key, l.Partition)
}

func (o *tableOp) contradicts(head *placement.Snapshot) bool {
	layout := layoutIn(head, o.name)
	for key, p := range o.samples {
		if layout.ContradictedBy(key, p) {
			return true
		}
	}
	return false
}

func layoutIn(head *placement.Snapshot, table string) partition.Layout {
	layout, _ := partition.ParseLayout(head.Table(table).Settings()) // They were checked when they were set.
	return layout
}
