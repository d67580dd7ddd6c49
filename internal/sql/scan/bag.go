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
}

// With their room to grow and to be merged, a bag's parts take so many bytes.
const bagBytes, runBytes, looseBytes, wordBytes = 128, 48, 24, 96

// bags belongs to a [Groups].
type bags struct {
	all []bag
	// words has the texts of all bags, since each piece codes its own in another way.
	words   []string
	numbers map[string]uint64
	bytes   int64

	filling []uint64 // the bags that expect values
	spare   []uint64
	runs    []Run
}

// of returns a total's bag, which it makes if need be. The next call may move it.
func (b *bags) of(t *Total) *bag {
	if t.Low == 0 {
		b.all = append(b.all, bag{})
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
	return g.bags.all[t.Low-1].runs
}

// Word returns the text that a [Run] has the number of.
func (g *Groups) Word(number uint64) string { return g.bags.words[number] }

// leastLoose are worth sorting. A bag waits for more if it has many runs, since each time it copies them all.
const leastLoose = 1 << 14

// expect makes room for so many more values, and returns the bag's place.
func (b *bags) expect(t *Total, values uint64) uint64 {
	to := b.of(t)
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

// runsOf returns those of some values, until the next call. It has no branch that depends on a value, since that could not be predicted.
func (b *bags) runsOf(values []uint64) []Run {
	if len(values) == 0 {
		return nil
	}
	b.runs = slices.Grow(b.runs[:0], len(values))
	values = b.sort(values)
	runs, at, last := b.runs[:len(values)], 0, Run{Value: values[0]}
	for _, value := range values {
		differs := min(value-last.Value, 1)
		at += int(differs)
		last = Run{value, last.Count&(differs-1) + 1}
		runs[at] = last
	}
	return runs[:at+1]
}

// settle makes runs of a bag's loose values.
func (b *bags) settle(of *bag) {
	b.unite(of, b.runsOf(of.loose))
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
func (b *bags) sort(values []uint64) []uint64 {
	if len(values) < 24 {
		slices.Sort(values)
		return values
	}
	least := slices.Min(values)
	b.spare = slices.Grow(b.spare[:0], len(values))
	from, to := values, b.spare[:len(values)]
	for shift, width := 0, bits.Len64(slices.Max(values)-least); shift < width; shift += 8 {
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
