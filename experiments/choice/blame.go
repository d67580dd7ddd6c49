package main

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// blame counts refused queries by what the full server was asked for.
type blame struct {
	// old counts those with a generated segment that has no extra replica online, and written
	// those in which only a writer's segments have none. In copied, every segment has one.
	old, written, copied int
}

func (b blame) String() string {
	return fmt.Sprintf("old %d written %d copied %d", b.old, b.written, b.copied)
}

// add counts the request for which a query was refused.
func (b *blame) add(f *fleet, r *simRequest) {
	q, count := &r.query.query, &b.copied
	for s := range f.snapshot.Table(q.Table).Select(placement.Filter{Start: q.Start, End: q.End, Partitions: q.Partitions}) {
		switch {
		case len(s.Online) > replicasEach || !slices.Contains(r.ids, s.ID):
		case s.ID <= placement.SegmentID(f.Spec.Segments):
			b.old++
			return
		default:
			count = &b.written
		}
	}
	*count++
}
