package placement

import (
	"bytes"
	"sync/atomic"
)

// The columns of a leaf, in the order that they are laid out.
const (
	colPartition = iota
	colStart
	colID
	colLength   // end minus start, or 0 for NoEnd, which would widen the column
	colRows     // negative if growing
	colTemplate // where the name's template starts in schema.templates
	colNameSize // bytes of the name's own record
	colBytes    // last, as it has no base and only formatSizes stores it
	columns
)

// padding follows a leaf's bytes so that any value can be read with one
// 8-byte load.
const padding = 8

// schema says how a leaf is packed. A change that fits keeps it.
type schema struct {
	base      [colBytes]uint64
	templates []byte
}

// baseOf is the base of any column. Sizes vary too much to gain from one, and it
// would take every leaf, with sizes or without, into a fourth cache line.
func (s *schema) baseOf(c int) uint64 {
	if c == colBytes {
		return 0
	}
	return s.base[c]
}

// frame gives column c a base for values from lo to hi, and returns its width. It
// leaves some of the spare range below lo, so that later rows fit on either side.
func (s *schema) frame(c int, lo, hi int64) (width int) {
	if c == colBytes {
		return widthOf(uint64(hi))
	}
	width = widthOf(uint64(hi - lo))
	s.base[c] = uint64(lo) - (maskOf(width)-uint64(hi-lo))/4
	return width
}

func (s *schema) equal(o *schema) bool {
	return s.base == o.base && bytes.Equal(s.templates, o.templates)
}

// offsets has, for each column, the bytes that a row takes in those before it.
type offsets [columns + 1]uint8

func (o *offsets) width(c int) int { return int(o[c+1] - o[c]) }

// leaf holds a run of rows as pointer-free columns.
//
//	data:     partition×n | start×n | id×n | length×n | rows×n | template×n | size×n | bytes×n | name records
//	replicas: n × (stride slots) | any bounds
//
// A value is stored as its distance from the column's base, in the 0 to 8 bytes
// that the column needs. Replicas are apart so that a move copies only them.
type leaf struct {
	shape
	data     []byte
	replicas []byte
	sum      uint64 // of the rows' hashes

	// Derived data, as in a branch.
	start       atomic.Int64
	end         atomic.Int64  // with the sign bit flipped, so that zero means unknown
	reach       atomic.Uint64 // known once end is
	knownLayout atomic.Uint64
	knownHomes  atomic.Pointer[homes]
}

// shape says where a leaf's values are. It holds the schema by value, which makes
// a leaf three whole cache lines and spares each visit another page.
type shape struct {
	schema    schema
	offset    offsets
	slotWidth uint8 // 2 or 4 bytes
	n         int16
	capacity  int16  // how many such rows a leaf should hold at most
	stride    uint16 // slots in a row
}

// value reads any column but colBytes.
func (l *leaf) value(c, i int) uint64 {
	width := l.offset.width(c)
	return load(l.data, int(l.n)*int(l.offset[c])+i*width)&maskOf(width) + l.schema.base[c]
}

func (l *leaf) key(i int) key {
	return key{int64(l.value(colStart, i)), l.value(colID, i), int32(l.value(colPartition, i))}
}

// partition returns the rows [lo, hi) of one partition.
func (l *leaf) partition(p int32) (lo, hi int) {
	c := l.column(colPartition)
	lo = c.search(0, int(l.n), int64(p))
	if lo == int(l.n) || int32(c.at(lo)) != p {
		return lo, lo
	}
	if lo+1 == int(l.n) || int32(c.at(lo+1)) != p { // as in the name index
		return lo, lo + 1
	}
	return lo, c.search(lo+1, int(l.n), int64(p)+1)
}

// find returns the row that has k, or that k would be inserted before.
func (l *leaf) find(k key) (int, bool) {
	l.touchKeys()
	lo, hi := l.partition(k.partition)
	starts, ids := l.column(colStart), l.column(colID)
	lo = starts.search(lo, hi, k.start)
	// Few rows share a start as a rule, so the first comes before any halving.
	for mid := lo; lo < hi; mid = int(uint(lo+hi) >> 1) {
		switch id := ids.at(mid); {
		case int64(starts.at(mid)) != k.start || id > k.id:
			hi = mid
		case id < k.id:
			lo = mid + 1
		default:
			l.touchRow(mid)
			return mid, true
		}
	}
	return lo, false
}

func lengthOf(start, end int64) uint64 {
	if end == NoEnd {
		return 0
	}
	return uint64(end - start)
}

func endOf(start int64, length uint64) int64 {
	if length == 0 {
		return NoEnd
	}
	return start + int64(length)
}

func (l *leaf) namesAt() int      { return int(l.n) * int(l.offset[columns]) }
func (l *leaf) replicaBytes() int { return int(l.stride) * int(l.slotWidth) }

func (l *leaf) appendSlots(dst []slot, i int) []slot {
	from, width := len(dst), int(l.slotWidth)
	b, mask := l.replicas[i*l.replicaBytes():], slot(maskOf(width))
	for j := range int(l.stride) {
		dst = append(dst, slot(le.Uint32(b[j*width:]))&mask)
	}
	for len(dst) > from && dst[len(dst)-1] == 0 {
		dst = dst[:len(dst)-1]
	}
	return dst
}
