package placement

import (
	"math"
	"math/bits"
)

// span is a half-open range of time.
type span struct{ start, end int64 }

var allTime = span{NoStart, NoEnd}

// span returns the least range that covers every row.
func (l *leaf) span() span {
	if end := l.end.Load(); end != 0 {
		return span{l.start.Load(), end ^ math.MinInt64}
	}
	s, r := l.measure()
	l.reach.Store(uint64(r))
	l.start.Store(s.start)
	l.end.Store(s.end ^ math.MinInt64)
	return s
}

// inheritSpan is for a copy in which only replicas changed.
func (l *leaf) inheritSpan(old *leaf) {
	if end := old.end.Load(); end != 0 {
		l.start.Store(old.start.Load())
		l.reach.Store(old.reach.Load())
		l.end.Store(end)
	}
}

// reach bounds how far the rows of a leaf extend past their starts, so that a
// search by start finds the first row that can overlap a range. It packs
//
//	longest closed range (40 bits) | first open row (12) | last open row + 1 (12)
//
// A row is open if it has no end, or is too long for those bits.
type reach uint64

const (
	rowBits     = 12
	mostRows    = 1<<rowBits - 1 // in a leaf, whatever another build sets maxLeafRows to
	longestKept = 1<<(64-2*rowBits) - 1
)

func (l *leaf) measure() (span, reach) {
	s := span{NoEnd, NoStart}
	starts, lengths := l.column(colStart), l.column(colLength)
	var longest, firstOpen, pastOpen uint64
	for i := range int(l.n) {
		start, length := int64(starts.at(i)), lengths.at(i)
		s = span{min(s.start, start), max(s.end, endOf(start, length))}
		if length > 0 && length <= longestKept {
			longest = max(longest, length)
			continue
		}
		if pastOpen == 0 {
			firstOpen = uint64(i)
		}
		pastOpen = uint64(i) + 1
	}
	return s, reach(longest<<(2*rowBits) | firstOpen<<rowBits | pastOpen)
}

// reaching narrows down which rows of [lo, hi), all of one partition and starting
// before t, may end after t: those from near on, and before them [openFrom, openTo).
func (l *leaf) reaching(lo, hi int, t int64) (openFrom, openTo, near int) {
	if l.end.Load() == 0 {
		l.span()
	}
	r := l.reach.Load()
	longest, firstOpen, pastOpen := r>>(2*rowBits), int(r>>rowBits&mostRows), int(r&mostRows)
	starts := l.column(colStart)
	// With ranges end to end only a row or two are near, so those come first.
	for near = hi; near > lo && uint64(t)-starts.at(near-1) < longest; near-- {
		if hi-near == 2 {
			near = starts.search(lo, near, max(t, NoStart+int64(longest))-int64(longest))
			break
		}
	}
	return max(lo, firstOpen), min(near, pastOpen), near
}

// endingAfter has a bit for each of up to 64 rows from lo on, which all start
// before t, that is set if the row ends after t. It does not branch on the rows.
func (l *leaf) endingAfter(lo, rows int, t int64) (set uint64) {
	starts, lengths := l.column(colStart), l.column(colLength)
	data, startMask, lengthMask := l.data, maskOf(starts.width), maskOf(lengths.width)
	gap, least := uint64(t)-starts.base, lengths.base-1 // less one, an open range is the longest
	startAt, lengthAt := starts.from+(lo+rows)*starts.width, lengths.from+(lo+rows)*lengths.width
	for range rows {
		startAt, lengthAt = startAt-starts.width, lengthAt-lengths.width
		_, short := bits.Sub64(load(data, lengthAt)&lengthMask+least, gap-load(data, startAt)&startMask, 0)
		set = 2*set + 1 - short
	}
	return set
}
