package scan

import (
	"math"
	"math/bits"
	"slices"
)

// tally is a [Measure] of one piece, by slot. It works on codes, so that NULL, which is 0, changes nothing.
type tally struct {
	function Function
	column   *Column
	filter   *filter
	// counts is in use only if the measure can pass over some of a slot's rows.
	counting bool
	counts   []uint64
	// low is a sum, the bits of a sum of floats, the highest code, or the least code negated. high counts a sum's carries.
	low, high []uint64

	// A measure that keeps values lists their slots and codes until the slots' groups are known.
	keeps        bool
	slots, codes []uint64
	bagOf        []uint64 // by slot
	words        []uint64 // by code, a text's number plus 1, or 0 until it is looked up
	census       census
	counted      []uint64 // the slots that have values, while the census is in use
}

func (t *tally) prepare(m Measure, columns []*Column, slots int) {
	t.function, t.column, t.filter, t.keeps, t.words = m.Function, nil, nil, m.keepsValues(), nil
	t.census.span = 0
	if m.Function != Rows {
		t.column = columns[m.Column]
	}
	if m.Filter != nil {
		t.filter = new(m.Filter.on(columns))
	}
	t.counting = t.filter != nil || t.column != nil && t.column.HasNull()
	t.counts, t.low, t.high = zeros(t.counts, slots), zeros(t.low, slots), zeros(t.high, slots)
	if t.keeps {
		t.bagOf = slices.Grow(t.bagOf[:0], slots)[:slots]
	}
}

// zeros returns so many, given a slice that has only zeros.
func zeros(old []uint64, count int) []uint64 {
	if count <= cap(old) {
		return old[:count]
	}
	return make([]uint64, count)
}

// readsCodes reports whether it depends on more than which rows there are.
func (t *tally) readsCodes() bool {
	return t.column != nil && (t.function != Count || t.column.HasNull())
}

// add takes rows that each have their own slot.
func (t *tally) add(slots, codes []uint64) {
	codes = codes[:len(slots)]
	if t.counting {
		counts := t.counts
		for i, slot := range slots {
			counts[slot] += min(codes[i], 1)
		}
	}
	switch low := t.low; {
	case t.function == Count:
	case t.keeps:
		t.keep(slots, codes)
	case t.function == Squares:
		for i, slot := range slots {
			var carry uint64
			low[slot], carry = bits.Add64(low[slot], t.column.square(codes[i]), 0)
			t.high[slot] += carry
		}
	case t.function == Max:
		for i, slot := range slots {
			low[slot] = max(low[slot], codes[i])
		}
	case t.function == Min:
		for i, slot := range slots {
			low[slot] = max(low[slot], -codes[i])
		}
	case t.column.kind.Class == Double:
		for i, slot := range slots {
			if codes[i] != null {
				low[slot] = math.Float64bits(math.Float64frombits(low[slot]) + ToFloat(t.column.ordinal(codes[i])))
			}
		}
	case t.column.most <= math.MaxUint32: // A piece has too few rows for these to carry.
		sum(low, slots, codes)
	default:
		for i, slot := range slots {
			var carry uint64
			low[slot], carry = bits.Add64(low[slot], codes[i], 0)
			t.high[slot] += carry
		}
	}
}

func (t *tally) keep(slots, codes []uint64) {
	if t.census.span > 0 {
		t.census.add(t, slots, codes)
	} else {
		t.slots, t.codes = append(t.slots, slots...), append(t.codes, codes...)
	}
}

func count(counts, slots []uint64) {
	for _, slot := range slots {
		counts[slot]++
	}
}

func sum(sums, slots, codes []uint64) {
	for i, code := range codes[:len(slots)] {
		sums[slots[i]] += code
	}
}

// known counts those of a block's rows that the measure does not pass over, if it is counting.
func (t *tally) known(block int, rows *selection) (known int) {
	switch {
	case !t.counting:
		return 0
	case t.column != nil && rows.count == blockRows:
		return blockRows - int(t.column.levels[0][block].nulls)
	}
	var nulls mask
	if t.column != nil && t.column.levels[0][block].hasNull {
		nulls = t.column.codes.match(block, onlyNull)
	}
	for word, set := range &rows.mask {
		known += bits.OnesCount64(set &^ nulls[word])
	}
	return known
}

// addTo takes rows that all have one slot. Its totals stay in registers, so no row waits for the last one's store.
func (t *tally) addTo(slot uint64, known int, codes []uint64) {
	t.counts[slot] += uint64(known)
	low, high := t.low[slot], t.high[slot]
	switch {
	case t.function == Rows, t.function == Count:
	case t.keeps:
		var slots [blockRows]uint64
		for i := range codes {
			slots[i] = slot
		}
		t.keep(slots[:len(codes)], codes)
	case t.function == Squares:
		for _, code := range codes {
			var carry uint64
			low, carry = bits.Add64(low, t.column.square(code), 0)
			high += carry
		}
	case t.function == Max:
		for _, code := range codes {
			low = max(low, code)
		}
	case t.function == Min:
		for _, code := range codes {
			low = max(low, -code)
		}
	case t.column.kind.Class == Double:
		total := math.Float64frombits(low)
		for _, code := range codes {
			if code != null {
				total += ToFloat(t.column.ordinal(code))
			}
		}
		low = math.Float64bits(total)
	case t.column.most <= math.MaxUint32:
		for ; len(codes) >= 4; codes = codes[4:] {
			low += codes[0] + codes[1] + codes[2] + codes[3]
		}
		for _, code := range codes {
			low += code
		}
	default:
		for _, code := range codes {
			var carry uint64
			low, carry = bits.Add64(low, code, 0)
			high += carry
		}
	}
	t.low[slot], t.high[slot] = low, high
}

// take empties a slot that has had so many rows.
func (t *tally) take(slot, rows uint64) Total {
	if t.counting {
		rows, t.counts[slot] = t.counts[slot], 0
	}
	total := Total{Count: rows}
	if t.function == Rows || t.function == Count || t.keeps || rows == 0 {
		return total
	}
	low, c := t.low[slot], t.column
	t.low[slot] = 0
	switch {
	case t.function == Max:
		total.Low = c.ordinal(low)
	case t.function == Min:
		total.Low = c.ordinal(-low)
	case t.function == Squares:
		total.Int128, t.high[slot] = Int128{High: t.high[slot], Low: low}, 0
	case c.kind.Class == Double:
		total.Low = low
	default:
		// Each value is its code, less 1, plus the least value.
		least := Int128{Low: c.ordinal(1)}.Sub(Int128{Low: c.kind.Zero()})
		total.Int128 = Int128{High: t.high[slot], Low: low}.Add(least.Sub(Int128{Low: 1}).Times(rows))
		t.high[slot] = 0
	}
	return total
}

// expect notes the bag that is to have so many values of a slot.
func (t *tally) expect(g *Groups, slot uint64, to *Total, w way, values uint64) {
	if t.census.span > 0 {
		t.counted, values = append(t.counted, slot), 0
	}
	t.bagOf[slot] = g.bags.expect(to, w, values)
}

// pour empties the listed values and the census into the bags of their slots.
func (t *tally) pour(g *Groups) {
	if t.words == nil && t.column.kind.Class == Text {
		t.words = make([]uint64, len(t.column.texts)+1)
	}
	var listed int64
	for i, code := range t.codes {
		if code != null {
			listed++
			to := &g.bags.all[t.bagOf[t.slots[i]]]
			to.loose = append(to.loose, t.valueOf(g, code))
		}
	}
	if t.census.span > 0 { // Otherwise they were expected.
		g.bags.bytes += looseBytes * listed
	}
	for _, slot := range t.counted {
		runs := t.census.take(slot, g.bags.runs[:0])
		for i := range runs {
			runs[i].Value = t.valueOf(g, runs[i].Value)
		}
		if t.words != nil {
			sortRuns(runs)
		}
		g.bags.runs = runs
		g.bags.addRuns(&g.bags.all[t.bagOf[slot]], runs)
	}
	t.slots, t.codes, t.counted = t.slots[:0], t.codes[:0], t.counted[:0]
}

// valueOf returns what a bag has for a code.
func (t *tally) valueOf(g *Groups, code uint64) uint64 {
	if t.words == nil {
		return t.column.ordinal(code)
	}
	return t.wordOf(g, code)
}

func (t *tally) wordOf(g *Groups, code uint64) uint64 {
	if t.words[code] == 0 {
		t.words[code] = g.bags.numberOf(t.column.texts[code-1]) + 1
	}
	return t.words[code] - 1
}
