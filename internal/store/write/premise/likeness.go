package premise

import (
	"iter"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/placement"
)

// Resembling returns a test of whether a segment may be a reload of any of some others, or they of it.
//
// Two that have ranges may be, if those meet in one partition. One with no range meets
// every other, which shows nothing. So it must have the other's content or uri.
func Resembling(segments iter.Seq[placement.Segment]) func(*placement.Segment) bool {
	var all hybrid.Spans
	ranged := map[int32]hybrid.Spans{}
	origins, unrangedOrigins := originSet{}, originSet{}
	for s := range segments {
		origins.add(&s)
		if HasRange(&s) {
			all = all.With(&s)
			ranged[s.Partition] = ranged[s.Partition].With(&s)
		} else {
			unrangedOrigins.add(&s)
		}
	}
	anywhere := all.Times()
	times := map[int32]hybrid.Times{}
	for number, some := range ranged {
		times[number] = some.Times()
	}
	return func(s *placement.Segment) bool {
		switch {
		case !HasRange(s):
			return origins.has(s)
		case unrangedOrigins.has(s):
			return true
		case s.Partition == placement.NoPartition:
			return anywhere.Meet(s)
		}
		return times[s.Partition].Meet(s) || times[placement.NoPartition].Meet(s)
	}
}

// HasRange reports whether a segment states both its start and its end.
func HasRange(s *placement.Segment) bool {
	return s.Start != placement.NoStart && s.End != placement.NoEnd
}

// originSet has hashes of segments' contents and uris.
type originSet map[uint64]bool

func (o originSet) add(s *placement.Segment) {
	o[xxh3.HashString(s.Content)] = s.Content != ""
	o[xxh3.HashString(s.URI)] = s.URI != ""
}

func (o originSet) has(s *placement.Segment) bool {
	return o[xxh3.HashString(s.Content)] || o[xxh3.HashString(s.URI)]
}
