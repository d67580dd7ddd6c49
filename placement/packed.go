package placement

import (
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/idlist"
)

// packedIDs has the ids of each of a fragment's groups as a request carries them. A
// query of a whole table can then be sent without reading a leaf or touching an id.
type packedIDs struct {
	blocks []byte
	ends   []int32 // in blocks, of each group; none if the ids pack too poorly
}

// mostPackedBytes is what an id may take on average. With it, a fragment that keeps its
// ids is no larger than one that picks replicas.
const mostPackedBytes = 3

// Packed returns the blocks (see package idlist) of the n ids from a place on, if those
// are just a group of a fragment. Otherwise it returns nil, and CopyIDs must fetch them.
//
// Internal use only.
func (b *Batch) Packed(from, n int) []byte {
	r, _ := b.runOf(from)
	f := r.fragment
	if f == nil || f.order != nil {
		return nil
	}
	packed := f.packed.Load()
	if packed == nil {
		packed = f.pack()
		f.packed.Store(packed)
	}
	i, found := slices.BinarySearchFunc(f.groups, int32(from)-r.from, func(g Group, row int32) int { return int(g.From - row) })
	if !found || int(f.groups[i].To-f.groups[i].From) != n || packed.ends == nil {
		return nil
	}
	if i == 0 {
		return packed.blocks[:packed.ends[0]]
	}
	return packed.blocks[packed.ends[i-1]:packed.ends[i]]
}

func (f *fragment) pack() *packedIDs {
	ids, ends := make([]SegmentID, f.rows()), make([]int32, len(f.groups))
	f.touchIDs()
	f.unpack(ids, 0)
	var blocks []byte
	for i, g := range f.groups {
		blocks = idlist.Append(blocks, ids[g.From:g.To])
		ends[i] = int32(len(blocks))
	}
	if len(blocks) > mostPackedBytes*len(ids) {
		return &packedIDs{}
	}
	return &packedIDs{slices.Clone(blocks), ends}
}
