package placement

import (
	"bytes"
	"math"
)

// Limits on a node. They are variables so that tests can grow deep trees from
// few segments, and so that benchmarks can race other sizes.
var (
	maxLeafRows = 128
	maxKids     = mostKids
)

// A leaf of long names or many replicas holds fewer rows, which keeps the cost
// of copying it bounded.
const (
	maxLeafNameBytes = 6 << 10
	maxLeafSlots     = 768
)

// afterBuild lets a test damage a leaf between its building and its check.
var afterBuild func(*leaf)

// rowValues is a row's value in each column.
type rowValues [columns]uint64

func (v *rowValues) setNumbers(r *row) {
	v[colPartition], v[colStart], v[colID], v[colRows] = uint64(r.partition), uint64(r.start), r.id, uint64(r.rows)
	v[colLength], v[colBytes] = lengthOf(r.start, r.end), uint64(r.bytes)
}

// capacityFor is how many rows like these a leaf should hold.
func capacityFor(rows []row) int {
	names, stride := 1, 1
	for i := range rows {
		names += len(rows[i].name)
		stride = max(stride, len(rows[i].slots))
	}
	return max(1, min(maxLeafRows, maxLeafNameBytes*len(rows)/names, maxLeafSlots/stride))
}

// pack builds leaves of rows, and appends them to e.built.
func (e *editor) pack(rows []row) {
	if len(rows) == 0 {
		return
	}
	capacity := capacityFor(rows)
	if len(rows) > capacity {
		e.pack(rows[:len(rows)/2])
		e.pack(rows[len(rows)/2:])
		return
	}
	l := &leaf{shape: shape{capacity: int16(capacity), n: int16(len(rows))}}
	e.packData(l, rows)
	packReplicas(l, rows)
	e.packBounds(l, rows)
	if afterBuild != nil {
		afterBuild(l)
	}
	// The sum comes from the bytes as built, never from rows.
	sum, ok := l.rehash(&e.check, &e.checked, nil)
	l.sum, e.damaged = sum, e.damaged || !ok
	e.builtSum += sum
	e.built = append(e.built, child{rows[0].key, node{leaf: l}})
	e.worked(len(rows))
}

func (e *editor) packData(l *leaf, rows []row) {
	e.values = resize(e.values, len(rows))
	e.records = chooseTemplates(e.records[:0], rows, e.values)
	s := &l.schema
	s.templates = bytes.Clone(e.records)
	e.records = e.records[:0]
	for i := range rows {
		v := &e.values[i]
		v.setNumbers(&rows[i])
		t, _ := templateAt(s.templates, v[colTemplate])
		v[colNameSize] = uint64(t.recordSize(rows[i].name))
		e.records = t.appendRecord(e.records, rows[i].name)
	}
	for c := range columns {
		lo, hi := rangeOfColumn(e.values, c)
		l.offset[c+1] = l.offset[c] + uint8(s.frame(c, lo, hi))
	}
	l.data = make([]byte, l.namesAt()+len(e.records)+padding)
	at := 0
	for c := range columns {
		if width := l.offset.width(c); width > 0 {
			for i := range e.values {
				le.PutUint64(l.data[at:], e.values[i][c]-s.baseOf(c)) // the next value overwrites the zeros
				at += width
			}
		}
	}
	copy(l.data[at:], e.records)
}

func rangeOfColumn(values []rowValues, c int) (lo, hi int64) {
	lo, hi = math.MaxInt64, math.MinInt64
	for i := range values {
		lo, hi = min(lo, int64(values[i][c])), max(hi, int64(values[i][c]))
	}
	return lo, hi
}

func slotWidthFor(slots []slot) uint8 {
	for _, v := range slots {
		if v > math.MaxUint16 {
			return 4
		}
	}
	return 2
}

// noReplicas is shared by the leaves of indexes.
var noReplicas = make([]byte, padding)

func (l *leaf) allocateReplicas() {
	if l.replicas = noReplicas; l.stride > 0 {
		l.replicas = make([]byte, int(l.n)*l.replicaBytes()+padding)
	}
}

func packReplicas(l *leaf, rows []row) {
	for i := range rows {
		l.stride = max(l.stride, uint16(len(rows[i].slots)))
		l.slotWidth = max(l.slotWidth, slotWidthFor(rows[i].slots))
	}
	l.allocateReplicas()
	for i := range rows {
		putSlots(l.replicas[i*l.replicaBytes():], rows[i].slots, l.slotWidth)
	}
}

func putSlots(dst []byte, slots []slot, width uint8) {
	for j, v := range slots {
		if width == 2 {
			le.PutUint16(dst[2*j:], uint16(v))
		} else {
			le.PutUint32(dst[4*j:], uint32(v))
		}
	}
}

// resize returns a slice of n elements, of any value, reusing s if it can.
func resize[T any](s []T, n int) []T {
	if n > cap(s) {
		return make([]T, n, n+n/4)
	}
	return s[:n]
}
