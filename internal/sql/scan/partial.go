package scan

// This file records what a piece adds to the groups, and adds it again without the piece.
//
// A partial has the scan's own steps, in their order, and not the piece's finished totals. Floats are then added just as the scan
// adds them, so no bit of an answer depends on which pieces were scanned.
//
//	partial = move*
//	move    = (length + 1, keys, rows, total*)*, 0, the values of each total that has a bag, from the last to the first
//	value   = an ordinal in 8 bytes, or a text with its length

import (
	"context"
	"encoding/binary"

	"github.com/tidemark/tidemark/internal/protocol/varint"
)

// Partial is one piece's part of a result.
type Partial []byte

// A partial is made only where it is far less work than the scan: of at least leastBlocks, and with rowsForByte for each of its bytes.
// That also bounds what a statement that never comes again pays for it. See journal/partial-results.md.
const leastBlocks, rowsForByte = 4, 2

// Record is [Groups.Scan] that also returns the piece's partial, or nil if that is not worth keeping.
// There is none under [First], where the rows that a piece gives depend on the pieces before it.
func (g *Groups) Record(ctx context.Context, columns []*Column, rows int) (Partial, error) {
	return g.scan(ctx, columns, rows, g.plan.First == nil)
}

// recorder writes a partial, and gives up once that is too long.
type recorder struct {
	isOn bool
	room int
	out  []byte
	owed []owed
}

// owed is a number of values that a move has for a bag.
type owed struct {
	bag, count uint64
	areTexts   bool
}

func (r *recorder) begin(isWanted bool, blocks int) {
	r.isOn, r.room = isWanted && blocks >= leastBlocks, min(blocks*blockRows/rowsForByte, mostPartial)
	r.out, r.owed = r.out[:0], r.owed[:0]
}

// mostPartial bounds the bytes that each scanner keeps for recording.
const mostPartial = 1 << 20

// fits reports whether the recording goes on, with so many more bytes.
func (r *recorder) fits(bytes int) bool {
	r.isOn = r.isOn && len(r.out)+bytes <= r.room
	return r.isOn
}

func (r *recorder) group(keys []byte, rows uint64) {
	if r.fits(len(keys)) {
		r.out = append(binary.AppendUvarint(r.out, uint64(len(keys))+1), keys...)
		r.out = binary.AppendUvarint(r.out, rows)
	}
}

// endMove follows the pouring of a move's values, which are then the last in their bags.
func (r *recorder) endMove(b *bags) {
	r.out = append(r.out, 0)
	at := len(r.owed)
	for ; at > 0 && r.fits(8*int(r.owed[at-1].count)); at-- {
		o := r.owed[at-1]
		from := &b.all[o.bag]
		rest := len(from.loose) - int(o.count)
		for _, value := range from.loose[rest:] {
			if !o.areTexts {
				r.out = binary.LittleEndian.AppendUint64(r.out, value)
			} else if word := b.words[value]; r.fits(len(word)) {
				r.out = append(binary.AppendUvarint(r.out, uint64(len(word))), word...)
			}
		}
		from.loose = from.loose[:rest] // Several slots may have one bag. The next loop puts these back.
	}
	for _, o := range r.owed[at:] {
		to := &b.all[o.bag]
		to.loose = to.loose[:len(to.loose)+int(o.count)]
	}
	r.owed = r.owed[:0]
}

func (r *recorder) end() Partial {
	if !r.fits(0) {
		return nil
	}
	return append(Partial{}, r.out...)
}

// Replay does what [Groups.Record] did for a piece. The plan, the types and the limit must be the same, but for tests that all its rows pass.
func (g *Groups) Replay(p Partial) error {
	var owing []owed
	for in := varint.NewCursor(p); in.Len() > 0; {
		length := in.Uint()
		if length == 0 {
			g.fill(&in, owing)
			if owing = owing[:0]; g.endMove() != nil {
				return errTooMany
			}
			continue
		}
		totals, rows := g.Totals(g.find(in.Take(int(length-1)))), in.Uint()
		for i, w := range g.ways {
			own := readTotal(&in, w)
			if totals[i].add(w, own); w >= keepsDistinct && own.Count > 0 {
				owing = append(owing, owed{g.bags.expect(&totals[i], w, own.Count), own.Count, g.types[g.plan.Measures[i].Column].Class == Text})
			}
		}
		if err := g.endGroup(rows); err != nil {
			return err
		}
	}
	return nil
}

func (g *Groups) fill(in *varint.Cursor, owing []owed) {
	for at := len(owing) - 1; at >= 0; at-- {
		to := &g.bags.all[owing[at].bag]
		for range owing[at].count {
			if owing[at].areTexts {
				to.loose = append(to.loose, g.bags.numberOf(string(in.Bytes())))
			} else {
				to.loose = append(to.loose, binary.LittleEndian.Uint64(in.Take(8)))
			}
		}
	}
}
