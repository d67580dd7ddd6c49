package scan

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
)

// Total is a [Measure] of one group.
type Total struct {
	// Count is the number of values. With none, the rest is zero.
	Count uint64
	// Int128 is a sum. Otherwise its Low is the bits of a sum of floats, the least or highest ordinal, or the number of a bag.
	Int128
}

// way is how two totals of a measure become one.
type way uint8

const (
	onlyCounts way = iota
	addsIntegers
	addsFloats
	keepsLeast
	keepsMost
	keepsDistinct
	keepsValues
)

func (m Measure) way(types []Type) way {
	switch {
	case m.Function == Min:
		return keepsLeast
	case m.Function == Max:
		return keepsMost
	case m.Function == Distinct:
		return keepsDistinct
	case m.Function == Values:
		return keepsValues
	case m.Function != Sum && m.Function != Squares:
		return onlyCounts
	case types[m.Column].Class == Double:
		return addsFloats
	}
	return addsIntegers
}

func (t *Total) add(w way, other Total) {
	switch {
	case other.Count == 0, w >= keepsDistinct:
	case t.Count == 0:
		t.Int128 = other.Int128
	case w == addsIntegers:
		t.Int128 = t.Add(other.Int128)
	case w == addsFloats:
		t.Low = math.Float64bits(math.Float64frombits(t.Low) + math.Float64frombits(other.Low))
	case w == keepsLeast:
		t.Low = min(t.Low, other.Low)
	case w == keepsMost:
		t.Low = max(t.Low, other.Low)
	}
	t.Count += other.Count
}

// Groups has the totals of a plan so far. A server adds its pieces to one, and a gateway the servers' results to others.
//
// It is not a Go map, which would take an allocation for each key, and be several times as slow for a million.
type Groups struct {
	plan  *Plan
	types []Type
	ways  []way
	limit int64

	keys   []byte   // end to end
	ends   []uint32 // of each group's, after a zero
	totals []Total  // each group's, end to end
	// table is open-addressed by the top bits of a key's hash. An entry has the top half of that, and the group's number plus 1.
	table []uint64

	bags    bags
	hasBags bool
	// hasWords says that some bag is of texts.
	hasWords bool
	ranks    []uint64 // of the first rows so far, and in order if there are enough

	rows        uint64 // that a server has added to those groups
	spilt       []byte // the records of earlier ones
	spiltGroups int
}

// groupsInCache is about how many fit in a core's own cache.
const groupsInCache = 8192

// MostBytes is the highest limit of a [Groups].
const MostBytes = math.MaxInt32

var errTooMany = fmt.Errorf("%w: there are too many groups", ErrDeclined)

// NewGroups takes a plan that has been checked. It declines to take over limit bytes.
func NewGroups(plan *Plan, types []Type, limit int64) *Groups {
	g := &Groups{plan: plan, types: types, limit: min(limit, MostBytes), ends: []uint32{0}}
	for _, m := range plan.Measures {
		g.ways = append(g.ways, m.way(types))
		g.hasBags = g.hasBags || m.keepsValues()
		g.hasWords = g.hasWords || m.keepsValues() && types[m.Column].Class == Text
	}
	if len(plan.Keys) == 0 { // That is one group, even of no rows.
		g.reserve(1)
		g.find(nil)
	}
	return g
}

// Len counts the groups, which are numbered from 0.
func (g *Groups) Len() int { return len(g.ends) - 1 }

// Bytes is about the most memory that the groups may have taken, with their room to grow.
func (g *Groups) Bytes() int64 {
	return g.plan.bytesFor(g.Len(), len(g.keys)+len(g.spilt)) + g.bags.bytes
}

// fewGroups bounds a plan that wants few. See journal/large-statements.md.
const fewGroups = 1 << 17

func (g *Groups) areTooMany() bool {
	return g.Bytes() > g.limit || g.plan.WantsFew && g.Len()+g.spiltGroups > fewGroups
}

// endGroup follows the totals of so many rows of one group.
func (g *Groups) endGroup(rows uint64) error {
	g.rows += rows
	if g.spill(); g.areTooMany() {
		return errTooMany
	}
	return nil
}

// endMove follows the values that some groups' bags expected.
func (g *Groups) endMove() error {
	if g.bags.filled(); g.areTooMany() {
		return errTooMany
	}
	return nil
}

func (p *Plan) bytesFor(groups, keyBytes int) int64 {
	const total, entry = 24, 4 + 2*8
	return 2 * (int64(keyBytes) + int64(groups)*int64(entry+total*len(p.Measures)))
}

// Totals returns a group's, in the order of the plan's measures.
func (g *Groups) Totals(group int) []Total { return g.totals[group*len(g.ways):][:len(g.ways)] }

// Key returns one of a group's keys: nil for NULL, a text, or an ordinal in 8 bytes, highest first. So keys sort as bytes.
func (g *Groups) Key(group, key int) (value []byte) {
	rest := g.keysOf(group)
	for range key + 1 {
		value, rest, _ = cutKey(rest)
	}
	return value
}

// Touch reads a little of a group. A loop that does only this waits for many groups' memory at once.
func (g *Groups) Touch(group int) (sum uint64) {
	if len(g.keys) > 0 {
		sum = uint64(g.keys[g.ends[group]])
	}
	if len(g.totals) > 0 {
		sum += g.totals[group*len(g.ways)].Count
	}
	return sum
}

// cutKey reads a key, which is 0 for NULL, or else its length plus 1 and its bytes.
func cutKey(keys []byte) (value, rest []byte, ok bool) {
	length, at := binary.Uvarint(keys)
	switch {
	case at <= 0 || length > uint64(len(keys)-at)+1:
		return nil, nil, false
	case length == 0:
		return nil, keys[at:], true
	}
	end := at + int(length) - 1
	return keys[at:end], keys[end:], true
}

func (g *Groups) keysOf(group int) []byte { return g.keys[g.ends[group]:g.ends[group+1]] }

func (g *Groups) clear() {
	clear(g.table)
	clear(g.totals)
	g.keys, g.ends, g.totals, g.rows = g.keys[:0], g.ends[:1], g.totals[:0], 0
}

var seed = maphash.MakeSeed()

const lowHalf = math.MaxUint32

// find returns the number of the group that has some keys, which it adds if need be.
func (g *Groups) find(keys []byte) int {
	if 2*g.Len() >= len(g.table) {
		g.reserve(max(64, 2*g.Len()))
	}
	hash := maphash.Bytes(seed, keys) &^ lowHalf
	at := g.home(hash)
	for ; g.table[at] != 0; at = (at + 1) & (len(g.table) - 1) {
		if group := int(g.table[at]&lowHalf) - 1; g.table[at]&^lowHalf == hash && bytes.Equal(g.keysOf(group), keys) {
			return group
		}
	}
	if len(keys) > cap(g.keys)-len(g.keys) {
		g.keys = slices.Grow(g.keys, max(512, len(g.keys)+len(keys)))
	}
	g.keys = append(g.keys, keys...)
	g.ends = append(g.ends, uint32(len(g.keys)))
	g.totals = g.totals[:len(g.totals)+len(g.ways)]
	g.table[at] = hash | uint64(g.Len())
	return g.Len() - 1
}

func (g *Groups) home(entry uint64) int { return int(entry >> 32 * uint64(len(g.table)) >> 32) }

// reserve makes room for at least so many groups in all.
func (g *Groups) reserve(groups int) {
	if 2*groups <= len(g.table) {
		return
	}
	groups = 1 << bits.Len(uint(groups-1))
	old := g.table
	g.table = make([]uint64, 2*groups)
	for _, entry := range old {
		if entry == 0 {
			continue
		}
		at := g.home(entry)
		for g.table[at] != 0 {
			at = (at + 1) & (len(g.table) - 1)
		}
		g.table[at] = entry
	}
	g.ends = slices.Grow(g.ends, groups-g.Len())
	g.totals = slices.Grow(g.totals, (groups-g.Len())*len(g.ways))
}
