package scan

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"sync"
)

// MostRows bounds a piece.
const MostRows = math.MaxUint32

// mostSlots bounds the totals that are kept for every combination of a piece's keys.
const mostSlots = 1 << 17

// scanner runs a plan on one piece. It totals rows by slot, and then moves the slots that had any to the groups.
//
// Where the keys have few combinations, each has a slot, and they are moved once. Otherwise each row of a block has its own.
type scanner struct {
	groups *Groups
	rows   int
	where  filter
	keys   []numbering
	dense  bool

	counter
	tallies []tally

	recorder recorder

	blocks           []candidate
	chosen, filtered selection
	numbers          [mostKeys][blockRows]uint64
	slots, codes     [blockRows]uint64
	fewer            [blockRows]uint64 // the slots of the filtered rows
	key              []byte
}

// candidate is a block that may have rows which pass.
type candidate struct {
	block   int
	verdict verdict
}

// scanners have only zeros in their slots.
var scanners = sync.Pool{New: func() any { return new(scanner) }}

// Scan adds a piece's rows, of which there must be some. After an error the groups are of no use.
func (g *Groups) Scan(ctx context.Context, columns []*Column, rows int) error {
	_, err := g.scan(ctx, columns, rows, false)
	return err
}

func (g *Groups) scan(ctx context.Context, columns []*Column, rows int, records bool) (Partial, error) {
	s := scanners.Get().(*scanner)
	s.groups, s.rows, s.where, s.blocks = g, rows, g.plan.Where.on(columns), s.blocks[:0]
	level, blocks := 0, 1
	for ; blocks*blockRows < rows; blocks *= fanOut {
		level++
	}
	s.findBlocks(level, 0, blocks)
	if first := g.plan.First; first != nil && len(s.blocks) > 0 {
		c := columns[first.Column]
		if c.hasTwins {
			return nil, errTwins
		}
		early := first.from(c, s.lastRank(first, c))
		s.where, s.blocks = filter{parts: []filter{early, s.where}}, s.blocks[:0]
		s.findBlocks(level, 0, blocks)
	}
	s.recorder.begin(records, len(s.blocks))
	if len(s.blocks) > 0 {
		if err := s.run(ctx, columns); err != nil {
			return nil, err
		}
	}
	partial := s.recorder.end()
	s.forget()
	scanners.Put(s)
	return partial, nil
}

// forget lets go of the columns, which may then be freed.
func (s *scanner) forget() {
	s.groups, s.where = nil, filter{}
	clear(s.keys)
	for i := range s.tallies {
		s.tallies[i].column, s.tallies[i].filter, s.tallies[i].words = nil, nil, nil
	}
}

// findBlocks takes a place in a level, each of whose places is for so many blocks.
func (s *scanner) findBlocks(level, at, blocks int) {
	first, end := at*blocks, min((at+1)*blocks, (s.rows+blockRows-1)/blockRows)
	if first >= end {
		return
	}
	switch v := s.where.judge(level, at); {
	case v == none:
	case v == every || level == 0:
		for block := first; block < end; block++ {
			s.blocks = append(s.blocks, candidate{block, v})
		}
	default:
		for i := range fanOut {
			s.findBlocks(level-1, at*fanOut+i, blocks/fanOut)
		}
	}
}

// lookEvery is the number of blocks between looks at the context, for a plan with no pattern.
const lookEvery = 64

func (s *scanner) run(ctx context.Context, columns []*Column) error {
	if err := s.prepare(columns); err != nil {
		return err
	}
	isSlow := len(s.groups.plan.patterns()) > 0
	for i, c := range s.blocks {
		if (isSlow || i%lookEvery == 0) && ctx.Err() != nil {
			return ctx.Err()
		}
		if i == sampleBlocks && s.dense && s.groups.hasBags {
			s.beginCensuses()
		}
		if s.choose(c); s.chosen.count == 0 {
			continue
		}
		s.total(c.block, &s.chosen.mask)
		var err error
		if !s.dense {
			err = s.move(s.chosen.count)
		} else if s.groups.hasBags && s.listed() >= mostListed {
			err = s.move(len(s.counts))
		}
		if err != nil {
			return err
		}
	}
	if s.dense {
		return s.move(len(s.counts))
	}
	return nil
}

// mostListed bounds the values that a tally lists.
const mostListed = 1 << 15

// listed is the most values that any tally has listed.
func (s *scanner) listed() (most int) {
	for i := range s.tallies {
		most = max(most, len(s.tallies[i].codes))
	}
	return most
}

// sampleBlocks are read first, to tell how many rows will pass.
const sampleBlocks = 4

// beginCensuses leaves out the last block, which in a sorted file may have other tenants' values.
func (s *scanner) beginCensuses() {
	rest := s.blocks[sampleBlocks : len(s.blocks)-1]
	room := uint64(s.groups.limit) / uint64(8*len(s.tallies))
	for i := range s.tallies {
		if t := &s.tallies[i]; t.keeps {
			t.census.begin(t, rest, uint64(len(s.counts)), uint64(len(t.codes)*len(rest)/sampleBlocks), room)
			s.recorder.isOn = s.recorder.isOn && t.census.span == 0 // It records only listed values.
		}
	}
}

// choose finds those of a block's rows that pass.
func (s *scanner) choose(c candidate) {
	rows := firstRows(min(blockRows, s.rows-c.block*blockRows))
	if c.verdict == some {
		s.where.narrow(c.block, &rows)
	}
	s.chosen.take(&rows)
}

func (s *scanner) prepare(columns []*Column) error {
	plan, slots := s.groups.plan, uint64(1)
	s.keys = s.keys[:0]
	for _, key := range plan.Keys {
		n, err := key.number(columns[key.Column], plan.Zone)
		if err != nil {
			return err
		}
		s.keys = append(s.keys, n)
		slots = min(slots*(min(n.last, mostSlots)+1), mostSlots+1)
	}
	// To pass over an empty slot costs a small part of what it does to look up a row's group.
	room := uint64(s.groups.limit) / uint64(8+24*len(plan.Measures))
	if s.dense = slots <= min(mostSlots, room, 8*blockRows*uint64(len(s.blocks))); !s.dense {
		slots = blockRows
	}
	s.counts = zeros(s.counts, int(slots))
	s.tallies = slices.Grow(s.tallies[:0], len(plan.Measures))[:len(plan.Measures)]
	for i, m := range plan.Measures {
		if m.keepsValues() && columns[m.Column].hasTwins {
			return errTwins
		}
		if m.Function == Values && columns[m.Column].hasInfinity {
			return errInfinity
		}
		s.tallies[i].prepare(m, columns, int(slots))
	}
	return nil
}

// total adds the chosen rows of a block to their slots.
func (s *scanner) total(block int, rows *mask) {
	slots, slot := s.slotsOf(block)
	alike := slots == nil
	if alike {
		s.counts[slot] += uint64(s.chosen.count)
	} else {
		s.add(slots)
	}
	for i := range s.tallies {
		t, rows, chosen, slots := &s.tallies[i], *rows, &s.chosen, slots
		if t.filter != nil {
			t.filter.narrow(block, &rows)
			chosen, slots = &s.filtered, s.keep(slots, &rows)
			chosen.take(&rows)
		}
		switch {
		case alike:
			t.addTo(slot, t.known(block, chosen), s.codesFor(t, block, chosen))
		case t.readsCodes():
			t.add(slots, t.column.codes.gather(block, chosen, &s.codes))
		case t.counting:
			count(t.counts, slots)
		}
	}
}

// codesFor returns as few codes as give the same total as those of some rows, which all have one slot.
func (s *scanner) codesFor(t *tally, block int, rows *selection) []uint64 {
	switch {
	case t.function == Rows, t.function == Count:
		return nil
	case t.function == Sum && rows.count == blockRows && t.column.sums != nil:
		return append(s.codes[:0], t.column.sums[block])
	case (t.function == Min || t.function == Max) && rows.count == blockRows:
		b := &t.column.levels[0][block]
		return append(s.codes[:0], min(b.least, b.most), b.most)
	}
	return t.column.codes.gather(block, rows, &s.codes)
}

// slotsOf returns the slot of each chosen row of a block. If the bounds show that all have the same, it returns only that.
func (s *scanner) slotsOf(block int) (slots []uint64, only uint64) {
	if !s.dense {
		for i := range s.keys {
			s.numbersOf(block, i)
		}
		slots = s.slots[:s.chosen.count]
		for i := range slots {
			slots[i] = uint64(i)
		}
		return slots, 0
	}
	stride := uint64(1)
	for i := len(s.keys) - 1; i >= 0; i-- {
		n := &s.keys[i]
		switch b := &n.column.levels[0][block]; {
		case b.most == null || !b.hasNull && n.of(b.least) == n.of(b.most):
			only += n.of(b.most) * stride
		case slots != nil:
			for row, number := range s.numbersOf(block, i)[:len(slots)] {
				slots[row] += number * stride
			}
		default:
			slots = s.numbersOf(block, i)
			for row := 0; stride > 1 && row < len(slots); row++ {
				slots[row] *= stride
			}
		}
		stride *= n.last + 1
	}
	for row := 0; only > 0 && row < len(slots); row++ {
		slots[row] += only
	}
	return slots, only
}

func (s *scanner) numbersOf(block, key int) []uint64 {
	numbers := s.keys[key].column.codes.gather(block, &s.chosen, &s.numbers[key])
	s.keys[key].apply(numbers)
	return numbers
}

// keep returns the slots of those chosen rows that are in a mask.
func (s *scanner) keep(slots []uint64, rows *mask) []uint64 {
	var list []uint16
	if slots != nil && !s.chosen.isRun {
		list = s.chosen.list()
	}
	kept := uint(0)
	for i, slot := range slots {
		row := uint(s.chosen.first + i)
		if list != nil {
			row = uint(list[i])
		}
		s.fewer[kept%blockRows] = slot
		kept += uint(bits.RotateLeft64(rows[row/64], -int(row)) & 1)
	}
	return s.fewer[:kept]
}

// move empties the first few slots into the groups.
func (s *scanner) move(slots int) error {
	s.settle()
	var numbers [mostKeys]uint64
	for slot, rows := range s.counts[:slots] {
		if rows == 0 {
			continue
		}
		s.counts[slot] = 0
		for i, rest := len(s.keys)-1, uint32(slot); i >= 0; i-- {
			if s.dense {
				radix := uint32(s.keys[i].last + 1)
				numbers[i], rest = uint64(rest%radix), rest/radix
			} else {
				numbers[i] = s.numbers[i][slot]
			}
		}
		s.key = s.key[:0]
		for i := range s.keys {
			var sure bool
			if s.key, sure = s.keys[i].appendKey(s.key, numbers[i]); !sure {
				return errClock
			}
		}
		totals := s.groups.Totals(s.groups.find(s.key))
		r := &s.recorder
		r.group(s.key, rows)
		for i := range totals {
			t := &s.tallies[i]
			own := t.take(uint64(slot), rows)
			if r.isOn {
				r.out = appendTotal(r.out, &own, s.groups.ways[i])
			}
			if totals[i].add(s.groups.ways[i], own); t.keeps && own.Count > 0 {
				t.expect(s.groups, uint64(slot), &totals[i], s.groups.ways[i], own.Count)
				if r.isOn {
					r.owed = append(r.owed, owed{t.bagOf[slot], own.Count, t.column.kind.Class == Text})
				}
			}
		}
		if err := s.groups.endGroup(rows); err != nil {
			return err
		}
	}
	for i := range s.tallies {
		if s.tallies[i].keeps {
			s.tallies[i].pour(s.groups)
		}
	}
	if s.recorder.isOn {
		s.recorder.endMove(&s.groups.bags)
	}
	return s.groups.endMove()
}
