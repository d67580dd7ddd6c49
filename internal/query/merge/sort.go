package merge

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"
)

// A sorter puts groups in the order of their keys. Comparing two keys costs cache misses and a
// branch that cannot be predicted. So it sorts by radix, on eight bytes of each key at a time.
type sorter struct {
	heads, spare []head
	order        []uint32
}

// A head is the bytes of a group's key that are being sorted by.
type head struct {
	bytes [8]byte
	group uint32
}

// sortBytes is a sorter's memory for each group.
const sortBytes = 2*int(unsafe.Sizeof(head{})) + 4

var le = binary.LittleEndian

// sorted returns all the groups.
func (s *sorter) sorted(g *groups, p *pacer) []uint32 {
	s.heads, s.spare = resize(s.heads, g.count, p), resize(s.spare, g.count, p)
	for i := range s.heads {
		s.heads[i].group = uint32(i * g.width)
		p.did(1)
	}
	s.sort(s.heads, 0, g, p)
	s.order = resize(s.order, g.count, p)
	for i := range s.order {
		s.order[i] = s.heads[i].group
		p.did(1)
	}
	return s.order
}

// sort takes groups whose keys agree in their first depth bytes. No key is the start of another.
func (s *sorter) sort(heads []head, depth int, g *groups, p *pacer) {
	const fewest = 48 // for which counting pays
	if len(heads) < fewest {
		slices.SortFunc(heads, func(a, b head) int {
			p.did(lookupCost)
			return bytes.Compare(g.key(a.group)[depth:], g.key(b.group)[depth:])
		})
		return
	}
	shared := g.key(heads[0].group)[depth:]
	for _, h := range heads {
		shared = shared[:sharedLength(shared, g.key(h.group)[depth:])]
		p.did(4 + len(shared)/8)
	}
	depth += len(shared)
	var differ uint64
	for i := range heads {
		// Bytes from past a key's end decide nothing, since it differs from every other before that.
		w := word(g.values, g.cells[heads[i].group].start()+depth)
		le.PutUint64(heads[i].bytes[:], w)
		differ |= w ^ le.Uint64(heads[0].bytes[:])
		p.did(4)
	}
	s.byHeads(heads, differ, p)
	for len(heads) > 0 {
		same := 1
		for same < len(heads) && heads[same].bytes == heads[0].bytes {
			same++
		}
		if p.did(1); same > 1 {
			s.sort(heads[:same], depth+8, g, p)
		}
		heads = heads[same:]
	}
}

func sharedLength(a, b []byte) int {
	most := min(len(a), len(b))
	for i := 0; i < most; i += 8 {
		if differ := word(a[:cap(a)], i) ^ word(b[:cap(b)], i); differ != 0 {
			return min(i+bits.TrailingZeros64(differ)/8, most)
		}
	}
	return most
}

// byHeads sorts by the last byte and then by each before it, leaving out those in which no heads differ.
func (s *sorter) byHeads(heads []head, differ uint64, p *pacer) {
	from, to := heads, s.spare[:len(heads)]
	for at := 7; at >= 0; at-- {
		if byte(differ>>(8*at)) == 0 {
			continue
		}
		var next [256]uint32
		for i := range from {
			next[from[i].bytes[at]]++
		}
		var before uint32
		for b, count := range next {
			next[b], before = before, before+count
		}
		for piece := range slices.Chunk(from, yieldEvery/2) {
			for i := range piece {
				b := piece[i].bytes[at]
				to[next[b]] = piece[i]
				next[b]++
			}
			p.did(2 * len(piece))
		}
		from, to = to, from
	}
	copy(heads, from)
}
