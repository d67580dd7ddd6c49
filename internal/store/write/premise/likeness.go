package premise

import (
	"hash/maphash"
	"iter"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/placement"
)

// Resembling returns a test of whether a segment may be a reload of any of some others, or they of it. The settings are their table's.
//
// Two sealed ones may be if they may share rows, and so may two growing ones. A stream lies
// beside its sealed past as a rule, so one of each kind must have the same content or uri.
// A file may also be listed again to put its partition or its range right.
func Resembling(settings placement.Attrs, segments iter.Seq[placement.Segment]) func(*placement.Segment) bool {
	var sealed, growing Extent
	var spans hybrid.Spans
	files, streams := originSet{}, originSet{}
	for s := range segments {
		if s.Growing {
			growing.Add(&s)
			streams.add(&s)
		} else {
			sealed.Add(&s)
			files.add(&s)
			spans = spans.With(&s)
		}
	}
	times := spans.Times()
	sharesSealed, sharesGrowing := sealed.Sharing(settings), growing.Sharing(settings)
	return func(s *placement.Segment) bool {
		if s.Growing {
			return sharesGrowing(s) || files.has(s)
		}
		return sharesSealed(s) || streams.has(s) || files.has(s) && times.Meet(s) || files.hasFile(s)
	}
}

// Unreplaced yields those of the segments that a revert brings back whose time is not spanned by
// those of their kind that it takes away, and every sealed one if those state fewer rows in all.
// Rows were missing then, so a writer may have loaded them again.
func Unreplaced(settings placement.Attrs, returning, leaving iter.Seq[*placement.Segment]) iter.Seq[*placement.Segment] {
	var sealed, growing Extent
	missing, counted := 0.0, true // A sum of counts may not fit in an integer.
	for s := range leaving {
		if s.Growing {
			growing.Add(s)
			continue
		}
		sealed.Add(s)
		missing -= float64(s.Rows)
		counted = counted && s.Rows > 0
	}
	for s := range returning {
		if !s.Growing {
			missing += float64(s.Rows)
		}
	}
	short := counted && missing > 0
	bySealed, byGrowing := sealed.Spanning(settings), growing.Spanning(settings)
	return func(yield func(*placement.Segment) bool) {
		for s := range returning {
			replaced := s.Growing && byGrowing(s) || !s.Growing && !short && bySealed(s)
			if !replaced && !yield(s) {
				return
			}
		}
	}
}

// Repeating returns a test of whether a segment names the very data of any of some others, or states nothing that tells it from one.
// Unlike [Resembling], it tells a reload from late rows of a time that was compacted.
func Repeating(segments iter.Seq[placement.Segment]) func(*placement.Segment) bool {
	known := sync.OnceValue(func() map[uint64]bool {
		all := map[uint64]bool{}
		for s := range segments {
			if !s.Growing {
				all[shapeOf(&s, s.URI != "", s.Content != "")] = true
			}
			for _, mark := range marksOf(&s) {
				all[mark] = true
			}
		}
		return all
	})
	return func(s *placement.Segment) bool {
		return slices.ContainsFunc(append(marksOf(s), shapesLike(s)...), func(mark uint64) bool { return known()[mark] })
	}
}

// marksOf returns hashes that each identify a segment's data. A uri alone
// does not, since one file may hold many segments, nor a content, which may be a version.
func marksOf(s *placement.Segment) (marks []uint64) {
	type mark struct {
		uri, content string
		start, end   int64
		partition    int32
		rows         int64
	}
	if s.URI != "" && s.Content != "" {
		marks = append(marks, fileHash(s))
	}
	if s.URI != "" {
		marks = append(marks, maphash.Comparable(markSeed, mark{uri: s.URI, start: s.Start, end: s.End, partition: s.Partition}))
	}
	if s.Content != "" && !s.Growing {
		marks = append(marks, maphash.Comparable(markSeed, mark{content: s.Content, start: s.Start, end: s.End, partition: s.Partition, rows: s.Rows}))
	}
	return marks
}

// shapeOf returns a hash of a sealed segment's range, partition and rows, and of whether it has a uri and a content.
func shapeOf(s *placement.Segment, uri, content bool) uint64 {
	type shape struct {
		start, end, rows int64
		partition        int32
		uri, content     bool
	}
	return maphash.Comparable(markSeed, shape{s.Start, s.End, s.Rows, s.Partition, uri, content})
}

// shapesLike returns those of the segments that cannot be told from s, since no uri or content is stated by both.
func shapesLike(s *placement.Segment) []uint64 {
	if s.Growing {
		return nil
	}
	uri, content := s.URI == "", s.Content == ""
	return []uint64{shapeOf(s, false, false), shapeOf(s, uri, false), shapeOf(s, false, content), shapeOf(s, uri, content)}
}

var markSeed = maphash.MakeSeed()

// originSet has hashes of segments' contents and uris.
type originSet map[uint64]bool

func (o originSet) add(s *placement.Segment) {
	o[xxh3.HashString(s.Content)] = s.Content != ""
	o[xxh3.HashString(s.URI)] = s.URI != ""
	if s.Content != "" && s.URI != "" {
		o[fileHash(s)] = true
	}
}

func fileHash(s *placement.Segment) uint64 {
	return xxh3.HashStringSeed(s.URI, xxh3.HashString(s.Content))
}

// hasFile reports whether one segment had both the content and the uri of s.
func (o originSet) hasFile(s *placement.Segment) bool { return o[fileHash(s)] }

func (o originSet) has(s *placement.Segment) bool {
	return o[xxh3.HashString(s.Content)] || o[xxh3.HashString(s.URI)]
}
