package scan

// This file carries a server's groups to the gateway. One group may come several times.
//
//	groups = count, record*
//	record = length, keys, total*
//	total  = count of values, and unless that is all, or 0: a sum in two varints, or else 8 bytes

import (
	"encoding/binary"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/varint"
)

// Append writes the groups for [Plan.Merge].
func (g *Groups) Append(b []byte) []byte {
	b = slices.Grow(b, binary.MaxVarintLen64+len(g.spilt)+len(g.keys)+g.Len()+6*len(g.totals))
	b = binary.AppendUvarint(b, uint64(g.spiltGroups+g.Len()))
	return g.appendRecords(append(b, g.spilt...))
}

// mostSpilt bounds what is wasted if groups that were spilt come again.
const mostSpilt = 8 << 20

// spill writes the groups out and begins afresh, once they fill a core's cache and hardly any has had two rows.
// To go on would cost a miss of the cache for each row, and save the gateway nothing.
func (g *Groups) spill() {
	if g.Len() != groupsInCache || g.rows > groupsInCache+groupsInCache/100 || len(g.spilt) > mostSpilt {
		return
	}
	if cap(g.spilt)-len(g.spilt) < 2*len(g.keys) {
		g.spilt = slices.Grow(g.spilt, 2*len(g.keys)+len(g.spilt))
	}
	g.spilt = g.appendRecords(g.spilt)
	g.spiltGroups += g.Len()
	g.clear()
}

func (g *Groups) appendRecords(b []byte) []byte {
	for group := range g.Len() {
		keys := g.keysOf(group)
		b = append(binary.AppendUvarint(b, uint64(len(keys))), keys...)
		for i, t := range g.Totals(group) {
			switch b = binary.AppendUvarint(b, t.Count); {
			case t.Count == 0 || g.ways[i] == onlyCounts:
			case g.ways[i] == addsIntegers:
				low := int64(t.Low)
				b = binary.AppendVarint(binary.AppendVarint(b, low), int64(t.Sub(Widen(low)).High))
			default:
				b = binary.LittleEndian.AppendUint64(b, t.Low)
			}
		}
	}
	return b
}

func readTotal(in *varint.Cursor, w way) (t Total) {
	switch t.Count = in.Uint(); {
	case t.Count == 0 || w == onlyCounts:
	case w == addsIntegers:
		t.Int128 = Widen(in.Int())
		t.High += uint64(in.Int())
	default:
		if b := in.Take(8); b != nil {
			t.Low = binary.LittleEndian.Uint64(b)
		}
	}
	return t
}
