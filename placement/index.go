package placement

import (
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

// An index is a tree like the table's own, whose rows have no name or replicas
// and lead back to the table's keys.
type indexKind int

const (
	// byName rows are ordered by a hash of the name.
	byName indexKind = iota
	// byTime rows are ordered by start, across all partitions.
	byTime
	indexKinds
)

func hashName(name []byte) int32 { return int32(xxh3.Hash(name) >> 33) }

// entry returns the index row for a table row. Its rows is the partition.
func (kind indexKind) entry(r *row) edit {
	if kind == byName {
		return edit{key: key{r.start, r.id, hashName(r.name)}, end: NoEnd, rows: int64(r.partition)}
	}
	return edit{key: key{start: r.start, id: r.id}, end: r.end, rows: int64(r.partition)}
}

// indexRow is an index's edit in half the space.
type indexRow struct {
	start, end      int64
	id              SegmentID
	order, location int32 // the index's partition, and the table's
}

func (r *indexRow) key() key { return key{r.start, r.id, r.order} }

// index builds an index of rows from nothing.
func (e *editor) index(kind indexKind, rows *tree) (index tree) {
	each := func(visit func(edit)) {
		rows.root.eachLeaf(func(l *leaf) bool {
			c := l.cursor()
			for i := range int(l.n) {
				e.check.reset()
				c.read(i, &e.checked, &e.check)
				visit(kind.entry(&e.checked))
			}
			e.worked(int(l.n) / 2)
			return true
		})
	}
	// Hashes are uniform, so counting them sorts all but a few rows at a time.
	// Reading the names twice costs less than a comparison sort would.
	shift := max(0, 31+2-bits.Len(uint(rows.count)))
	ends, sorted := make([]int32, math.MaxInt32>>shift+2), make([]indexRow, rows.count)
	if kind == byName {
		each(func(ed edit) { ends[ed.partition>>shift+1]++ })
		for i := range len(ends) - 1 {
			ends[i+1] += ends[i]
		}
	}
	each(func(ed edit) {
		next := &ends[ed.partition>>shift]
		sorted[*next] = indexRow{ed.start, ed.end, ed.id, ed.partition, int32(ed.rows)}
		*next++
	})
	from := int32(0)
	for _, end := range ends {
		if end > from {
			slices.SortFunc(sorted[from:end], func(a, b indexRow) int { return e.order(a.key(), b.key()) })
			from = end
		}
	}
	sorted = slices.CompactFunc(sorted, func(a, b indexRow) bool { return a.key() == b.key() })
	for piece := range slices.Chunk(sorted, 1<<14) {
		e.edits = e.edits[:0]
		for _, r := range piece {
			e.edits = append(e.edits, edit{key: r.key(), end: r.end, rows: int64(r.location)})
		}
		index = e.edit(&index, e.edits)
	}
	return index
}

// named calls visit with the table key of each row whose name has the given
// hash, until it returns false.
func (n node) named(hash int32, visit func(key) bool) bool {
	if l := n.leaf; l != nil {
		l.touchKeys()
		for i, end := l.partition(hash); i < end; i++ {
			k := l.key(i)
			if k.partition = int32(l.value(colRows, i)); !visit(k) {
				return false
			}
		}
		return true
	}
	for i, end := n.branch.holding(hash); i < end; i++ {
		if !n.branch.kid(i).named(hash, visit) {
			return false
		}
	}
	return true
}
