package scatter

import (
	"iter"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// ListedRows yields, once the Run is Done, the rows that its version lists for each segment of those
// [Run.Results] that cover a growing one. Use them in place of those results' own sums of rows: a growing
// segment's estimate can change with no reload, so its replicas know different ones.
func (r *Run[R]) ListedRows() iter.Seq[int64] {
	return func(yield func(int64) bool) {
		more := r.Answerable()
		for i := 0; more && i < len(r.parts); i++ {
			part := &r.parts[i]
			if !part.table.HasGrowing() {
				continue
			}
			ids := r.besideGrowing(i)
			if len(ids) == 0 {
				continue
			}
			left := len(ids)
			part.table.Scan(placement.Filter{Start: part.Start, End: part.End, Partitions: part.partitions, IDs: ids}, new(placement.Batch), func(b *placement.Batch) bool {
				for k := 0; more && k < len(b.IDs); k++ {
					rows, _ := b.Size(k)
					more = yield(rows)
				}
				left -= len(b.IDs)
				return more && left > 0
			})
		}
	}
}

// besideGrowing returns all that is covered by those of a part's replies that cover a growing segment.
func (r *Run[R]) besideGrowing(part int) (ids []placement.SegmentID) {
	for _, e := range r.estimates {
		if c := &r.tree.calls[e.call]; c.state == replied && int(c.part) == part {
			ids = append(ids, e.ids...)
		}
	}
	return ids
}

// noteEstimate records what the reply to call i covers.
func (r *Run[R]) noteEstimate(i int, lacks []placement.SegmentID) {
	covered := r.kept.Unpack(r.tree.calls[i].ids)
	if len(lacks) > 0 {
		sorted := slices.Sorted(slices.Values(lacks))
		covered = slices.DeleteFunc(slices.Clone(covered), func(id placement.SegmentID) bool {
			_, lacked := slices.BinarySearch(sorted, id)
			return lacked
		})
	}
	r.estimates = append(r.estimates, estimate{i, covered})
}

// An estimate is a reply that covers a growing segment, with all that it covers.
type estimate struct {
	call int
	ids  []placement.SegmentID
}
