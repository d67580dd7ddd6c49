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

	spare []uint64
	runs  []Run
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

func (b *bags) add(to *bag, value uint64) {
	to.loose = append(to.loose, value)
	if b.bytes += looseBytes; len(to.loose) >= leastLoose && len(to.loose) >= 2*len(to.runs) {
		b.settle(to)
	}
}

// settle makes runs of a bag's loose values.
func (b *bags) settle(of *bag) {
	b.runs = b.runs[:0]
	for _, value := range b.sort(of.loose) {
		if last := len(b.runs) - 1; last >= 0 && b.runs[last].Value == value {
			b.runs[last].Count++
		} else {
			b.runs = append(b.runs, Run{value, 1})
		}
	}
	b.bytes -= looseBytes * int64(len(of.loose))
	of.loose = nil
	b.unite(of, b.runs)
}

// unite adds runs that are in order.
func (b *bags) unite(to *bag, more []Run) {
	if len(more) == 0 {
		return
	}
	old, all := to.runs, make([]Run, 0, len(to.runs)+len(more))
	for len(old) > 0 && len(more) > 0 {
		switch cmp.Compare(old[0].Value, more[0].Value) {
		case -1:
			all, old = append(all, old[0]), old[1:]
		case 1:
			all, more = append(all, more[0]), more[1:]
		default:
			all, old, more = append(all, Run{old[0].Value, old[0].Count + more[0].Count}), old[1:], more[1:]
		}
	}
	all = append(append(all, old...), more...)
	b.bytes += runBytes * int64(len(all)-len(to.runs))
	to.runs = all
}

// sort goes by bytes, from the lowest up to the highest in which the values differ. That is several times as fast as to compare them.
func (b *bags) sort(values []uint64) []uint64 {
	if len(values) < 48 {
		slices.Sort(values)
		return values
	}
	least := slices.Min(values)
	b.spare = slices.Grow(b.spare[:0], len(values))
	from, to := values, b.spare[:len(values)]
	for shift, width := 0, bits.Len64(slices.Max(values)-least); shift < width; shift += 8 {
		var places [256]int
		for _, value := range from {
			places[uint8((value-least)>>shift)]++
		}
		next := 0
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
