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
				b = g.appendBag(b, g.bags.of(&t, g.ways[i]), g.ways[i])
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
		runs = g.bags.runsOf(of.loose, w)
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
	written, of := takeBag(in), g.bags.of(to, w)
	if !isBag(written, w, count) {
		in.Fail(ErrDamaged)
		return
	}
	if words == nil {
		of.unread = append(of.unread, written)
		return
	}
	runs := readRuns(g.bags.runs[:0], written, w)
	for i, run := range runs {
		if run.Value >= uint64(len(words)) {
			in.Fail(ErrDamaged)
			return
		}
		runs[i].Value = words[run.Value]
	}
	sortRuns(runs)
	g.bags.runs = runs
	g.bags.unite(of, runs)
}

// isBag reports whether some bytes are whole runs. Under Values, they must be of so many values.
func isBag(written []byte, w way, count uint64) bool {
	if len(written) == 0 || written[len(written)-1] >= 0x80 {
		return false
	}
	for at := 0; w == keepsValues && at < len(written); {
		if _, at = numberAt(written, at); at == len(written) {
			return false
		}
		var rows uint64
		rows, at = numberAt(written, at)
		count -= rows
	}
	return w != keepsValues || count == 0
}

// readRuns takes bytes that [isBag] has passed.
func readRuns(runs []Run, written []byte, w way) []Run {
	runs = slices.Grow(runs, len(written))
	for at, run := 0, (Run{Count: 1}); at < len(written); runs = append(runs, run) {
		var step uint64
		step, at = numberAt(written, at)
		if run.Value += step; w == keepsValues {
			run.Count, at = numberAt(written, at)
		}
	}
	return runs
}

// readValues is [readRuns] under Distinct, with no counts.
func readValues(values []uint64, written []byte) []uint64 {
	values = slices.Grow(values, len(written))
	for at, value := 0, uint64(0); at < len(written); values = append(values, value) {
		var step uint64
		step, at = numberAt(written, at)
		value += step
	}
	return values
}

// numberAt reads a varint of bytes whose last ends one. A cursor would store a pointer for each number.
func numberAt(b []byte, at int) (n uint64, next int) {
	for shift := 0; ; shift += 7 {
		n |= uint64(b[at]&0x7f) << shift
		if at++; b[at-1] < 0x80 {
			return n, at
		}
	}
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
