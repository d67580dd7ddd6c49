package premise

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/placement"
)

// Resembling returns a test of whether a segment may be a reload of any of some others, or they of it.
//
// Two that have ranges may be, if those meet in one partition. One with no range meets
// every other, which shows nothing. So it must have the other's content or uri.
func Resembling(segments []placement.Segment) func(*placement.Segment) bool {
	ranged := map[int32][]placement.Segment{}
	origins, unrangedOrigins := originSet{}, originSet{}
	for _, s := range segments {
		origins.add(&s)
		if hasRange(&s) {
			ranged[s.Partition] = append(ranged[s.Partition], s)
		} else {
			unrangedOrigins.add(&s)
		}
	}
	anywhere := hybrid.TimesOf(slices.Concat(slices.Collect(maps.Values(ranged))...))
	times := map[int32]hybrid.Times{}
	for number, some := range ranged {
		times[number] = hybrid.TimesOf(some)
	}
	return func(s *placement.Segment) bool {
		switch {
		case !hasRange(s):
			return origins.has(s)
		case unrangedOrigins.has(s):
			return true
		case s.Partition == placement.NoPartition:
			return anywhere.Meet(s)
		}
		return times[s.Partition].Meet(s) || times[placement.NoPartition].Meet(s)
	}
}

func hasRange(s *placement.Segment) bool {
	return s.Start != placement.NoStart && s.End != placement.NoEnd
}

// originSet has segments' contents and uris.
type originSet map[string]bool

func (o originSet) add(s *placement.Segment) {
	o[s.Content] = s.Content != ""
	o[s.URI] = s.URI != ""
}

func (o originSet) has(s *placement.Segment) bool { return o[s.Content] || o[s.URI] }
