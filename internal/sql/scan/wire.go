package scan

// This file carries a server's groups to the gateway. One group may come several times.
//
//	groups = count, if any bag is of texts: their count and each with its length, record*
//	record = length, keys, total*
//	total  = count of values, and unless that is all, or 0: a sum in two varints, a bag, or else 8 bytes
//	bag    = length, and for each run: its distance from the last, and under Values its count

import (
	"encoding/binary"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/varint"
)

// Append writes the groups for [Plan.Merge].
func (g *Groups) Append(b []byte) []byte {
	b = slices.Grow(b, binary.MaxVarintLen64+len(g.spilt)+len(g.keys)+g.Len()+6*len(g.totals))
	b = binary.AppendUvarint(b, uint64(g.spiltGroups+g.Len()))
	if g.hasWords {
		b = binary.AppendUvarint(b, uint64(len(g.bags.words)))
		for _, word := range g.bags.words {
			b = append(binary.AppendUvarint(b, uint64(len(word))), word...)
		}
	}
	return g.appendRecords(append(b, g.spilt...))
}

// mostSpilt bounds what is wasted if groups that were spilt come again.
const mostSpilt = 8 << 20

// spill writes the groups out and begins afresh, once they fill a core's cache and hardly any has had two rows.
// To go on would cost a miss of the cache for each row, and save the gateway nothing.
func (g *Groups) spill() {
	if g.Len() != groupsInCache || g.rows > groupsInCache+groupsInCache/100 || len(g.spilt) > mostSpilt || g.hasBags {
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
			if b = appendTotal(b, &t, g.ways[i]); g.ways[i] >= keepsDistinct && t.Count > 0 {
				b = g.appendBag(b, g.bags.of(&t), g.ways[i])
			}
		}
	}
	return b
}

// appendTotal stops before a bag.
func appendTotal(b []byte, t *Total, w way) []byte {
	switch b = binary.AppendUvarint(b, t.Count); {
	case t.Count == 0 || w == onlyCounts || w >= keepsDistinct:
		return b
	case w == addsIntegers:
		low := int64(t.Low)
		return binary.AppendVarint(binary.AppendVarint(b, low), int64(t.Sub(Widen(low)).High))
	}
	return binary.LittleEndian.AppendUint64(b, t.Low)
}

func (g *Groups) appendBag(b []byte, of *bag, w way) []byte {
	var runs []Run
	if len(of.runs) == 0 {
		runs = g.bags.runsOf(of.loose)
	} else {
		g.bags.settle(of)
		runs = of.runs
	}
	start, last := len(b), uint64(0)
	b = append(slices.Grow(b, 4+2*len(runs)), 0, 0, 0, 0)
	for _, run := range runs {
		if b, last = binary.AppendUvarint(b, run.Value-last), run.Value; w == keepsValues {
			b = binary.AppendUvarint(b, run.Count)
		}
	}
	binary.LittleEndian.PutUint32(b[start:], uint32(len(b)-start-4))
	return b
}

func takeBag(in *varint.Cursor) []byte {
	if length := in.Take(4); length != nil {
		return in.Take(int(binary.LittleEndian.Uint32(length)))
	}
	return nil
}

// readBag adds so many values to a total's bag. For texts, words has what each number of the result is here.
func (g *Groups) readBag(in *varint.Cursor, to *Total, w way, count uint64, words []uint64) {
	own, value, counted := takeBag(in), uint64(0), uint64(0)
	runs, whole := slices.Grow(g.bags.runs[:0], len(own)), len(own) > 0
	for at := 0; at < len(own) && whole; { // A cursor would store a pointer for each number.
		step, size := uvarint(own[at:])
		value, at, whole = value+step, at+size, size > 0 && (words == nil || value+step < uint64(len(words)))
		run := Run{value, 1}
		if whole && words != nil {
			run.Value = words[value]
		}
		if whole && w == keepsValues {
			run.Count, size = uvarint(own[at:])
			at, whole = at+size, size > 0
		}
		runs, counted = append(runs, run), counted+run.Count
	}
	if !whole || w == keepsValues && counted != count {
		in.Fail(ErrDamaged)
	}
	if words != nil {
		sortRuns(runs)
	}
	g.bags.runs = runs
	g.bags.unite(g.bags.of(to), runs)
}

func uvarint(b []byte) (n uint64, size int) {
	if len(b) > 0 && b[0] < 0x80 {
		return uint64(b[0]), 1
	}
	return binary.Uvarint(b)
}

func (g *Groups) readWords(in *varint.Cursor, each func(word []byte)) {
	if g.hasWords {
		for range in.Count() {
			each(in.Bytes())
		}
	}
}

// skipTotals returns those of one record, as they are written.
func (g *Groups) skipTotals(in *varint.Cursor) []byte {
	start := in.Rest()
	for _, w := range g.ways {
		if t := readTotal(in, w); w >= keepsDistinct && t.Count > 0 {
			takeBag(in)
		}
	}
	return start[:len(start)-in.Len()]
}

// readTotal stops before a bag.
func readTotal(in *varint.Cursor, w way) (t Total) {
	switch t.Count = in.Uint(); {
	case t.Count == 0 || w == onlyCounts || w >= keepsDistinct:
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
