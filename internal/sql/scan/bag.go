package scan

// This file keeps every value of a group, for exact distinct counts and percentiles.

import (
	"cmp"
	"math/bits"
	"slices"
)

// Run is an ordinal, or the number of a text for [Groups.Word], and how many rows have it. Under Distinct that count means nothing.
type Run struct{ Value, Count uint64 }

// bag is a group's values for one measure.
type bag struct {
	runs  []Run    // in order, each value once
	loose []uint64 // more values, in no order
	way   way
	// unread has more runs of numbers, as servers wrote them. A gateway reads only those of the groups that it shows or sorts.
	unread [][]byte
	// distinct is their count of different values, once that is known.
	distinct uint64
}

// With their room to grow and to be merged, a bag's parts take so many bytes.
const bagBytes, runBytes, looseBytes, wordBytes = 256, 48, 40, 96

// bags belongs to a [Groups].
type bags struct {
	all []bag
	// words has the texts of all bags, since each piece codes its own in another way.
	words   []string
	numbers map[string]uint64
	bytes   int64

	filling []uint64 // the bags that expect values
	spare   []uint64
	places  []uint64 // only zeros between calls
	values  []uint64
	runs    []Run
}

// of returns a total's bag, which it makes if need be. The next call may move it.
func (b *bags) of(t *Total, w way) *bag {
	if t.Low == 0 {
		b.all = append(b.all, bag{way: w})
		b.bytes += bagBytes
		t.Low = uint64(len(b.all))
	}
	return &b.all[t.Low-1]
}

func (b *bags) numberOf(word string) uint64 {
	n, known := b.numbers[word]
	if !known {
		if b.numbers == nil {
			b.numbers = map[string]uint64{}
		}
		n = uint64(len(b.words))
		b.numbers[word], b.words = n, append(b.words, word)
		b.bytes += wordBytes + int64(len(word))
	}
	return n
}

// Runs returns the values of a merged group's total by Distinct or Values, in order unless they are texts.
func (g *Groups) Runs(t *Total) []Run {
	if t.Low == 0 {
		return nil
	}
	of := &g.bags.all[t.Low-1]
	for _, written := range of.unread {
		g.bags.runs = readRuns(g.bags.runs[:0], written, of.way)
		g.bags.unite(of, g.bags.runs)
	}
	of.unread = nil
	return of.runs
}

// CountDistinct is the length of [Groups.Runs] under Distinct, and mostly does not make them.
func (g *Groups) CountDistinct(t *Total) uint64 {
	if t.Low == 0 {
		return 0
	}
	switch of := &g.bags.all[t.Low-1]; {
	case len(of.unread) == 0:
		return uint64(len(of.runs))
	case of.distinct == 0:
		of.distinct = g.bags.countWritten(of.unread)
		fallthrough
	default:
		return of.distinct
	}
}

// countWritten counts the different values in some bags that were written under Distinct.
func (b *bags) countWritten(written [][]byte) (count uint64) {
	if len(written) == 1 {
		for _, c := range written[0] {
			count += uint64(^c >> 7) // That byte ends a number.
		}
		return count
	}
	values := b.values[:0]
	for _, one := range written {
		values = readValues(values, one)
	}
	b.values = values
	if least, span := spanOf(values); span/64 <= uint64(2*len(values)) {
		places := b.mark(values, least, span)
		for _, set := range places {
			count += uint64(bits.OnesCount64(set))
		}
		clear(places)
		return count
	}
	return uint64(len(b.runsOf(values, keepsDistinct)))
}

// spanOf returns the least of some values, and how far the greatest is from that.
func spanOf(values []uint64) (least, span uint64) {
	least, most := values[0], values[0]
	for _, value := range values {
		least, most = min(least, value), max(most, value)
	}
	return least, most - least
}

// mark returns a bit for each number of a span, which the caller must clear.
func (b *bags) mark(values []uint64, least, span uint64) []uint64 {
	b.places = zeros(b.places, int(span/64+1))
	places := b.places
	for _, value := range values {
		places[(value-least)/64] |= 1 << ((value - least) % 64)
	}
	return places
}

// Word returns the text that a [Run] has the number of.
func (g *Groups) Word(number uint64) string { return g.bags.words[number] }

// leastLoose are worth sorting. A bag waits for more if it has many runs, since each time it copies them all.
const leastLoose = 1 << 14

// expect makes room for so many more values, and returns the bag's place.
func (b *bags) expect(t *Total, w way, values uint64) uint64 {
	to := b.of(t, w)
	to.loose = slices.Grow(to.loose, int(values))
	b.bytes += looseBytes * int64(values)
	b.filling = append(b.filling, t.Low-1)
	return t.Low - 1
}

// filled follows the values that were expected.
func (b *bags) filled() {
	for _, at := range b.filling {
		if of := &b.all[at]; len(of.loose) >= leastLoose && len(of.loose) >= 2*len(of.runs) {
			b.settle(of)
		}
	}
	b.filling = b.filling[:0]
}

// runsOf returns those of some values, until the next call. It sorts only those that lie far apart.
func (b *bags) runsOf(values []uint64, w way) []Run {
	if len(values) == 0 {
		return nil
	}
	b.runs = slices.Grow(b.runs[:0], len(values))
	least, span := spanOf(values)
	switch room := 2 * uint64(len(values)); {
	case w == keepsDistinct && span/64 <= room:
		return takeBits(b.runs, b.mark(values, least, span), least)
	case span <= room:
		b.places = zeros(b.places, int(span+1))
		for _, value := range values {
			b.places[value-least]++
		}
		return takeCounts(b.runs, b.places, least)
	}
	values = b.sort(values, least, span)
	runs, at, last := b.runs[:len(values)], 0, Run{Value: values[0]}
	for _, value := range values { // No branch depends on a value, since that could not be predicted.
		differs := min(value-last.Value, 1)
		at += int(differs)
		last = Run{value, last.Count&(differs-1) + 1}
		runs[at] = last
	}
	return runs[:at+1]
}

// settle makes runs of a bag's loose values.
func (b *bags) settle(of *bag) {
	b.unite(of, b.runsOf(of.loose, of.way))
	b.bytes -= looseBytes * int64(len(of.loose))
	of.loose = nil
}

// addRuns takes runs that are in order. A bag with far more leaves them loose, since it would copy all its own for each few.
func (b *bags) addRuns(to *bag, more []Run) {
	var values uint64
	for _, run := range more {
		values += run.Count
	}
	if uint64(len(to.runs)) <= 8*values {
		b.unite(to, more)
		return
	}
	for _, run := range more {
		for range run.Count {
			to.loose = append(to.loose, run.Value)
		}
	}
	b.bytes += looseBytes * int64(values)
}

func sortRuns(runs []Run) {
	slices.SortFunc(runs, func(a, b Run) int { return cmp.Compare(a.Value, b.Value) })
}

// unite adds runs that are in order.
func (b *bags) unite(to *bag, more []Run) {
	if len(more) == 0 {
		return
	}
	old, all := to.runs, make([]Run, len(to.runs)+len(more))
	i, j, at := 0, 0, 0
	for ; i < len(old) && j < len(more); at++ { // As in runsOf, no branch depends on a value.
		x, y := old[i], more[j]
		_, below := bits.Sub64(x.Value, y.Value, 0)
		_, above := bits.Sub64(y.Value, x.Value, 0)
		all[at] = Run{min(x.Value, y.Value), x.Count&(above-1) + y.Count&(below-1)}
		i, j = i+1-int(above), j+1-int(below)
	}
	all = append(append(all[:at], old[i:]...), more[j:]...)
	b.bytes += runBytes * int64(len(all)-len(to.runs))
	to.runs = all
}

// sort goes by bytes, from the lowest up to the highest in which the values differ. That is several times as fast as to compare them.
func (b *bags) sort(values []uint64, least, span uint64) []uint64 {
	if len(values) < 24 {
		slices.Sort(values)
		return values
	}
	b.spare = slices.Grow(b.spare[:0], len(values))
	from, to := values, b.spare[:len(values)]
	for shift, width := 0, bits.Len64(span); shift < width; shift += 8 {
		var places [256]uint32
		for _, value := range from {
			places[uint8((value-least)>>shift)]++
		}
		next := uint32(0)
		for digit, count := range &places {
			places[digit], next = next, next+count
		}
		for _, value := range from {
			place := &places[uint8((value-least)>>shift)]
			to[*place] = value
			*place++
		}
		from, to = to, from
	}
	return from
}
