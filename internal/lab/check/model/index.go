package model

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
)

// Match is a segment over the versions in which its content did not change.
type Match struct {
	Content
	Checksum uint64
	Segment  *Segment
	// Fragile is false if the segment surely had an online replica throughout.
	Fragile    bool
	born, died uint64
	reach      int64 // The greatest End in the subtree rooted here.
}

type table struct {
	segments map[string]*Segment
	// lasting holds what was there at the base or is at the head, so it is at
	// most twice the table's size. What came and went in between is in passing,
	// under each era that it lived in: otherwise every query of a busy hour
	// would wade through all that hour's dead segments.
	lasting index
	passing map[uint64]index

	wholeness func() *wholeness
}

// index holds a tree for each partition.
type index map[int64]tree

// tree is sorted by Start and read as a balanced tree whose root is the middle.
type tree []Match

const scanBelow = 16

// Index readies the model for [Model.Select].
func (m *Model) Index() {
	m.era = max(1024, (m.Head-m.Base)/256)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, t := range m.tables {
		group.Go(func() error { m.indexTable(t); return nil })
	}
	_ = group.Wait() // Nothing fails.
}

func (m *Model) indexTable(t *table) {
	t.lasting, t.passing = index{}, map[uint64]index{}
	t.wholeness = sync.OnceValue(func() *wholeness { return wholenessOf(t) })
	for _, s := range t.segments {
		for rest := s.States; len(rest) > 0; {
			first := rest[0]
			match := Match{Content: first.Content, Checksum: Checksum(s.Name), Segment: s, born: first.Since, died: Forever}
			for ; len(rest) > 0 && rest[0].Gone == first.Gone && rest[0].Content == first.Content; rest = rest[1:] {
				match.Fragile = match.Fragile || !slices.ContainsFunc(rest[0].Replicas, func(r *Server) bool { return !r.everDown })
			}
			if len(rest) > 0 {
				match.died = rest[0].Since
			}
			if !first.Gone {
				m.file(t, match)
			}
		}
	}
	t.lasting.build()
	for _, era := range t.passing {
		era.build()
	}
}

func (m *Model) file(t *table, match Match) {
	if match.born == m.Base || match.died == Forever {
		t.lasting[match.Partition] = append(t.lasting[match.Partition], match)
		return
	}
	for era := match.born / m.era; era <= match.died/m.era; era++ {
		if t.passing[era] == nil {
			t.passing[era] = index{}
		}
		t.passing[era][match.Partition] = append(t.passing[era][match.Partition], match)
	}
}

func (x index) build() {
	for _, t := range x {
		slices.SortFunc(t, func(a, b Match) int { return cmp.Compare(a.Start, b.Start) })
		t.measure()
	}
}

func (t tree) measure() int64 {
	if len(t) == 0 {
		return math.MinInt64
	}
	mid := len(t) / 2
	t[mid].reach = max(t[mid].End, t[:mid].measure(), t[mid+1:].measure())
	return t[mid].reach
}

type search struct {
	start, end int64
	version    uint64
	found      []*Match
}

// Select appends the segments that q matches at a version to found.
func (m *Model) Select(found []*Match, q client.Query, version uint64) []*Match {
	t := m.tables[q.Table]
	if t == nil {
		return found
	}
	s := search{version: version, found: found}
	s.start, s.end = bounds(q.Start, q.End)
	partitions := slices.Compact(slices.Sorted(slices.Values(q.Partitions)))
	for _, x := range []index{t.lasting, t.passing[version/m.era]} {
		if len(partitions) == 0 {
			for _, t := range x {
				s.walk(t)
			}
			continue
		}
		s.walk(x[NoPartition])
		for _, p := range partitions {
			s.walk(x[int64(p)])
		}
	}
	return s.found
}

func (s *search) walk(t tree) {
	mid := len(t) / 2
	switch {
	case len(t) == 0 || t[mid].reach <= s.start || t[0].Start >= s.end:
	case len(t) < scanBelow:
		s.scan(t)
	default:
		s.walk(t[:mid])
		s.scan(t[mid : mid+1])
		s.walk(t[mid+1:])
	}
}

func (s *search) scan(t tree) {
	for i := range t {
		if m := &t[i]; m.Start < s.end && s.start < m.End && m.born <= s.version && s.version < m.died {
			s.found = append(s.found, m)
		}
	}
}
