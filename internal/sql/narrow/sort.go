package narrow

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/scan"
)

type ordering struct {
	output
	descends, nullsFirst bool
	// byKey says that equal quotients are told apart by all of their digits.
	byKey bool
}

// ranked is a group, with a number that settles most comparisons of it without a look at its values.
type ranked struct {
	rank  uint64
	lot   *scan.Groups
	group int
}

func (o *ordering) compare(first, second ranked) int {
	var a, b cell
	o.read(&a, first.lot, first.group)
	o.read(&b, second.lot, second.group)
	switch {
	case a.isNull && b.isNull:
		return 0
	case a.isNull && o.nullsFirst, b.isNull && !o.nullsFirst:
		return -1
	case a.isNull, b.isNull:
		return 1
	}
	order := a.compare(&b)
	if order == 0 && o.byKey {
		order = o.divides.compareKeys(first, second)
	}
	if o.descends {
		return -order
	}
	return order
}

// rank is never lower for a group that comes later, and is the same for those that tie.
func (o *ordering) rank(groups *scan.Groups, group int) (rank uint64) {
	var value cell
	if o.read(&value, groups, group); o.divides != nil { // With all of its places, one over 9 would not fit.
		value.n = scan.Int128{High: uint64(int64(value.n.High) >> 40), Low: value.n.High<<24 | value.n.Low>>40}
	}
	switch n, fits := value.n.Int64(); {
	case value.isNull && o.nullsFirst:
		return 0
	case value.isNull:
		return math.MaxUint64
	case o.kind.Class == scan.Text:
		var start [8]byte
		copy(start[:], value.text)
		rank = binary.BigEndian.Uint64(start[:])
	case math.IsNaN(value.float), !fits && int64(value.n.High) >= 0:
		rank = math.MaxUint64
	case o.kind.Class == scan.Double && value.float == 0: // of either sign
		rank = scan.OfFloat(0)
	case o.kind.Class == scan.Double:
		rank = scan.OfFloat(value.float)
	case fits:
		rank = scan.OfInt(n)
	}
	if o.descends {
		return ^rank
	}
	return rank
}

func (q *Query) compare(a, b ranked) int {
	result := cmp.Compare(a.rank, b.rank)
	for i := 0; result == 0 && i < len(q.shape.order); i++ {
		result = q.shape.order[i].compare(a, b)
	}
	return result
}

// sort deals many groups by the highest eight bits in which their ranks differ, and compares only within small piles.
// spare is room for as many, or nil.
func (q *Query) sort(groups, spare []ranked) {
	var differing uint64
	for _, r := range groups {
		differing |= r.rank ^ groups[0].rank
	}
	if differing == 0 || len(groups) < 128 {
		slices.SortFunc(groups, q.compare)
		return
	}
	shift := max(0, bits.Len64(differing)-8)
	var sizes, ends [256]int
	for _, r := range groups {
		sizes[uint8(r.rank>>shift)]++
	}
	for pile := 1; pile < len(ends); pile++ {
		ends[pile] = ends[pile-1] + sizes[pile-1]
	}
	spare = append(spare[:0], groups...)
	for _, r := range spare {
		groups[ends[uint8(r.rank>>shift)]] = r
		ends[uint8(r.rank>>shift)]++
	}
	for pile, end := range ends {
		q.sort(groups[end-sizes[pile]:end], spare)
	}
}
