package scatter

import (
	"math/bits"
	"sync"

	"github.com/tidemark/tidemark/placement"
)

// spareBlocks[i] has blocks of 1<<i ids. If each Run kept its own, every one would
// sooner or later meet a large query, and keep room for that from then on.
var spareBlocks [bits.UintSize]sync.Pool

// blocks is the memory of one query's ids, a block for each of its plans.
type blocks []*[]placement.SegmentID

// take returns an empty block with room for n ids.
func (b *blocks) take(n int) []placement.SegmentID {
	size := bits.Len(uint(max(n, 16) - 1))
	block, _ := spareBlocks[size].Get().(*[]placement.SegmentID)
	if block == nil {
		block = new(make([]placement.SegmentID, 0, 1<<size))
	}
	*b = append(*b, block)
	return *block
}

// release lets other queries have the blocks.
func (b *blocks) release() {
	for _, block := range *b {
		spareBlocks[bits.Len(uint(cap(*block)-1))].Put(block)
	}
	clear(*b)
	*b = (*b)[:0]
}
