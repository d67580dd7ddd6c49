package gen

import (
	"iter"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/stub/stream"
)

// recentSlots is how far back data counts as recent, and so as much queried.
const recentSlots = 6

// pool holds the segments of a table that changes may touch. A segment is in
// one list at most, and in none while a later change is due to undo something.
type pool struct {
	*table
	recent, old bag // A sample of the starting placement.
	young       bag // Added by these changes, and sealed.
	growing     bag // Added by these changes, with no end yet.
	droppable   int // How many more old segments may go.
	sequence    int // Above every sequence number in use.
}

type bag []client.Segment

// take removes a random segment.
func (b *bag) take(r *rand.Rand) (client.Segment, bool) {
	if len(*b) == 0 {
		return client.Segment{}, false
	}
	return b.takeAt(r.IntN(len(*b))), true
}

func (b *bag) takeAt(i int) client.Segment {
	s, last := (*b)[i], len(*b)-1
	(*b)[i], *b = (*b)[last], (*b)[:last]
	return s
}

func (b *bag) add(s ...client.Segment) { *b = append(*b, s...) }

// samplePools keeps the recent segments of a placement and about want others.
// The salt it returns differs between placements, so random names made from it are new.
func (f *Fleet) samplePools(placement iter.Seq[client.Segment], seed uint64, want int) (pools []pool, salt uint64) {
	pools = make([]pool, len(f.tables))
	byName := map[string]*pool{}
	for i := range pools {
		pools[i].table = &f.tables[i]
		byName[f.tables[i].name] = &pools[i]
	}
	share := float64(want) / float64(f.Spec.Segments)
	for s := range placement {
		p := byName[s.Table]
		if _, ofStream := stream.Parse(s.Name); p == nil || ofStream {
			continue
		}
		h := xxh3.HashString(s.Name)
		salt += h
		p.sequence = max(p.sequence, sequenceOf(s.Name)+1)
		switch {
		case len(s.Offline) > 0 || len(s.Replicas) == 0:
		case s.Start != nil && *s.Start >= Now-recentSlots*p.span:
			p.recent.add(s)
		case unit(mix(h, seed)) <= share:
			p.old.add(s)
		}
	}
	for i := range pools {
		pools[i].droppable = min(len(pools[i].old)/2, pools[i].size/20)
	}
	return pools, salt
}

// sequenceOf reads the third part of a Pinot-style name, or gives 0.
func sequenceOf(name string) int {
	_, rest, _ := strings.Cut(name, "__")
	_, rest, _ = strings.Cut(rest, "__")
	digits, _, _ := strings.Cut(rest, "__")
	n, _ := strconv.Atoi(digits)
	return n
}

// any picks the list to change: recent data half of the time, so that changes
// land where queries read.
func (p *pool) any(r *rand.Rand) *bag {
	switch n := r.IntN(8); {
	case n == 0 && len(p.young) > 0:
		return &p.young
	case n < 4 && len(p.recent) > 0 || len(p.old) == 0:
		return &p.recent
	}
	return &p.old
}

// crowded reports whether new segments have begun to distort the mix.
func (p *pool) crowded() bool { return len(p.young)+len(p.growing) >= max(8, min(p.partitions, 32)/2) }
