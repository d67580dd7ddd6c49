package scan

import (
	"math"
	"math/bits"
)

// census keeps many values of one piece with no list and no sort: for each slot it has a place for every code in some range.
// A place is a bit under Distinct, and a word that counts under Values.
type census struct {
	// span is the number of places in a slot, and is 0 while the census is not in use.
	least, span uint64
	isOfBits    bool
	words       []uint64 // only zeros between moves
}

// mostCensusWords bounds what each scanner keeps for a measure.
const mostCensusWords = 1 << 17

// begin puts the census in use for some blocks of a column, if it then has no more words than rows are expected.
func (c *census) begin(t *tally, blocks []candidate, slots, rows, room uint64) {
	least, most := uint64(math.MaxUint64), uint64(0)
	for _, b := range blocks {
		of := &t.column.levels[0][b.block]
		least, most = min(least, of.least), max(most, of.most)
	}
	if least > most || most > math.MaxInt64 || most-least >= 64*mostCensusWords { // A range that wrapped round would take in NULL.
		return
	}
	span, isOfBits := (most-least)/64*64+64, t.function == Distinct
	words := slots * span
	if isOfBits {
		words /= 64
	}
	if words <= min(rows, room, mostCensusWords) {
		*c = census{least, span, isOfBits, zeros(c.words, int(words))}
	}
}

// add takes the rows whose codes have places, and leaves the others to the tally's lists.
func (c *census) add(t *tally, slots, codes []uint64) {
	least, span, words := c.least, c.span, c.words
	for i, code := range codes[:len(slots)] {
		switch at := slots[i]*span + code - least; {
		case code-least >= span:
			if code != null {
				t.slots, t.codes = append(t.slots, slots[i]), append(t.codes, code)
			}
		case c.isOfBits:
			words[at/64] |= 1 << (at % 64)
		default:
			words[at]++
		}
	}
}

// take empties a slot. The runs have codes as their values.
func (c *census) take(slot uint64, runs []Run) []Run {
	if c.isOfBits {
		return takeBits(runs, c.words[slot*c.span/64:][:c.span/64], c.least)
	}
	return takeCounts(runs, c.words[slot*c.span:][:c.span], c.least)
}

// takeCounts appends a run for each place that counts some, and clears them. The first is that of some value.
func takeCounts(runs []Run, places []uint64, first uint64) []Run {
	for at, count := range places {
		if count > 0 {
			runs = append(runs, Run{first + uint64(at), count})
		}
	}
	clear(places)
	return runs
}

// takeBits is [takeCounts] for places of one bit.
func takeBits(runs []Run, places []uint64, first uint64) []Run {
	for at, set := range places {
		for ; set != 0; set &= set - 1 {
			runs = append(runs, Run{first + uint64(at*64+bits.TrailingZeros64(set)), 1})
		}
	}
	clear(places)
	return runs
}
