package gen

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/stub/stream"
)

// These serve machines that each make their own part of a workload, and never read the whole placement.

// ByTable returns the placement as one sequence for each table, largest first. They can be read side by side.
func (f *Fleet) ByTable() []iter.Seq[client.Segment] {
	streams := map[*table][]int64{}
	for id := range int64(f.Spec.Growing) {
		t, _ := f.home(id)
		streams[t] = append(streams[t], id)
	}
	all := make([]iter.Seq[client.Segment], len(f.tables))
	for i := range all {
		t := &f.tables[i]
		all[i] = func(yield func(client.Segment) bool) {
			for k := range t.size {
				if !yield(t.segment(k)) {
					return
				}
			}
			for _, id := range streams[t] {
				if !yield(f.streamSegment(stream.Span{Stream: id})) {
					return
				}
			}
		}
	}
	return all
}

// Fresh makes count new segments in the recent hours of one table, on their partitions' servers. The
// table is drawn as a query's is if popular, and evenly if not. Their names contain label.
func (f *Fleet) Fresh(r *rand.Rand, popular bool, label string, count int) []client.Segment {
	t := &f.tables[r.IntN(len(f.tables))]
	if popular {
		t = &f.tables[f.popular.draw(r)]
	}
	segments := make([]client.Segment, count)
	for i := range segments {
		start, partition := Now-1-r.Int64N(recentSlots/2*t.span), r.IntN(t.partitions)
		segments[i] = t.build(r.Uint64(), partition, 0, start, start+1+r.Int64N(t.span))
		segments[i].Name = fmt.Sprintf("%s__%d__%s__%d", t.name, partition, label, i)
	}
	return segments
}

// Elsewhere returns the servers of a random partition of the table.
func (f *Fleet) Elsewhere(r *rand.Rand, table string) []string {
	t := f.byName[table]
	return t.place(r.Uint64(), r.IntN(t.partitions))
}

// Reach returns the servers of one zone that hold what a query of the reference mix asks
// for, and about how many segments each is asked. The fleet must be zoned.
func (f *Fleet) Reach(q client.Query, zone int) (servers []string, segments int) {
	t := f.byName[q.Table]
	width := len(t.servers) / Zones
	group := t.servers[zone*width:][:width]
	end := Now
	if q.End != nil {
		end = *q.End
	}
	segments = min(t.slots, int((end-*q.Start)/t.span)+1)
	if len(q.Partitions) == 0 {
		return group, segments
	}
	first, last := t.bands.Of(max(*q.Start, Now-int64(t.slots)*t.span)), t.bands.Of(end)
	for _, partition := range q.Partitions {
		for band := first; band <= min(last, first+int64(width)-1); band++ {
			servers = append(servers, group[(int64(partition)+band)%int64(width)])
		}
	}
	slices.Sort(servers)
	servers = slices.Compact(servers)
	return servers, max(1, segments*len(q.Partitions)/max(1, len(servers)))
}
