package merge

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"strconv"

	"github.com/tidemark/tidemark/internal/query/columns"
)

var errNotFinite = errors.New("NaN and infinity cannot be merged")

// readColumns folds or ranks every row of a result in Arrow's format.
func (m *Merger) readColumns(result []byte) error {
	r := &m.reader
	defer r.Close()
	if err := r.Open(result); err != nil {
		return fmt.Errorf("merge: %w", err)
	}
	if err := m.types.note(r.Fields, m.spec); err != nil {
		return err
	}
	for matched := false; ; {
		if more, err := r.Next(); err != nil {
			return fmt.Errorf("merge: %w", err)
		} else if !more {
			return nil
		}
		if r.Rows > 0 && !matched { // As in JSON, only rows have names to judge.
			if err := m.matchFields(); err != nil {
				return err
			}
			matched = true
		}
		for from := 0; from < r.Rows; from += batchRows {
			if err := m.takeColumns(from, min(batchRows, r.Rows-from)); err != nil {
				return err
			}
		}
	}
}

// matchFields finds the stream's field for each of the Spec's columns.
func (m *Merger) matchFields() error {
	m.forgetPlaces()
	for place, f := range m.reader.Fields {
		m.sortable = append(m.sortable[:0], f.Name...)
		if i := m.columnNamed(); i >= 0 {
			m.places[i], m.present[i] = place, true
		}
	}
	return m.checkSpellings()
}

// takeColumns folds or ranks some rows of the stream's batch.
func (m *Merger) takeColumns(from, rows int) error {
	r := &m.reader
	for i, place := range m.places {
		v := &m.batch[i]
		if place < 0 {
			clear(v.cells[:rows])
		} else if err := v.fill(&r.Columns[place], &r.Fields[place].Type, from, rows); err != nil {
			return m.spec.columns[i].blame(err)
		}
		m.pacer.did(len(v.plain))
	}
	return m.take(rows, func(row int) []byte { return m.rowAsJSON(from + row) })
}

// rowAsJSON returns a row of the stream's batch, until the next call. Only rows that may be kept are asked
// for, and which those are depends on the order of results. So no value may fail here: NaN and infinity become strings.
func (m *Merger) rowAsJSON(row int) []byte {
	r, text := &m.reader, append(m.rowText[:0], '{')
	var one [1]cell
	v := vector{cells: one[:]}
	for i := range r.Fields {
		if i > 0 {
			text = append(text, ',')
		}
		f, c := &r.Fields[i], &r.Columns[i]
		text = append(appendQuoted(text, []byte(f.Name)), ':')
		switch err := v.fill(c, &f.Type, row, 1); {
		case err != nil:
			text = fmt.Appendf(text, `"%v"`, c.Float(row, f.Type.Width))
		case f.Type.Kind == columns.Float && one[0].isZero() && math.Signbit(c.Float(row, f.Type.Width)):
			text = append(text, "-0.0"...)
		default:
			text = v.appendJSON(text, one[0])
		}
	}
	m.rowText = append(text, '}')
	return m.rowText
}

// fill makes the vector's first cells those of some rows of a column.
func (v *vector) fill(c *columns.Column, t *columns.Type, from, rows int) error {
	cells, width := v.cells[:rows], t.Width
	switch t.Kind {
	case columns.Null:
		clear(cells)
	case columns.Bool:
		v.sortable = append(v.sortable[:0], tagFalse, tagTrue)
		for i := range cells {
			if cells[i] = placed(formSortable, 0, 1); columns.Bit(c.Values, from+i) {
				cells[i] = placed(formSortable, 1, 2)
			}
		}
	case columns.Text:
		v.fillText(cells, c, width, from)
	case columns.Int, columns.Date, columns.Timestamp:
		fillShort(cells, c, width, from, 0)
	case columns.Uint:
		for i := range cells {
			if cells[i] = short(int64(c.Uint(from+i, width)), 0); cells[i].n < 0 {
				cells[i] = v.fromHalves(0, cells[i].n, 0)
			}
		}
	case columns.Decimal:
		if fillShort(cells, c, width, from, t.Scale) && t.Scale <= limbDigits {
			break
		}
		for i := range cells {
			lower := c.Int(from+i, width)
			upper := lower >> 63
			if width == 16 {
				upper = c.Upper(from + i)
			}
			if cells[i] = short(lower, t.Scale); upper != lower>>63 || t.Scale > limbDigits {
				cells[i] = v.fromHalves(upper, lower, t.Scale)
			}
		}
	case columns.Float:
		for i := range cells {
			if f := c.Float(from+i, width); math.Abs(f) <= math.MaxFloat64 {
				cells[i] = v.fromFloat(f, width)
			} else if len(c.Valid) == 0 || columns.Bit(c.Valid, from+i) { // Under a null there may be anything.
				return errNotFinite
			}
		}
	}
	for i := 0; i < rows && len(c.Valid) > 0; i++ {
		if !columns.Bit(c.Valid, from+i) {
			cells[i] = cell{}
		}
	}
	return nil
}

// fillShort reports whether every value fitted 64 bits. The usual widths have loops of their own.
func fillShort(cells []cell, c *columns.Column, width, from, scale int) (fitted bool) {
	values, excess := c.Values[from*width:], int64(0)
	switch width {
	case 8:
		for i := range cells {
			cells[i] = short(int64(le.Uint64(values[8*i:8*i+8])), scale)
		}
	case 16:
		for i := range cells {
			halves := values[16*i : 16*i+16]
			lower := int64(le.Uint64(halves))
			cells[i], excess = short(lower, scale), excess|(int64(le.Uint64(halves[8:]))^lower>>63)
		}
	default:
		for i := range cells {
			cells[i] = short(c.Int(from+i, width), scale)
		}
	}
	return excess == 0
}

func (v *vector) fillText(cells []cell, c *columns.Column, width, from int) {
	first, start := c.Offset(from, width), 0
	for i := range cells {
		end := int(c.Offset(from+i+1, width) - first)
		cells[i], start = placed(formPlain, start, end), end
	}
	if v.plain = c.Text[first:][:start]; isPlain(v.plain) {
		return
	}
	for i, c := range cells {
		start := len(v.sortable)
		v.sortable = endString(append(append(v.sortable, tagString), c.in(v.plain)...), start+1)
		cells[i] = placed(formSortable, start, len(v.sortable))
	}
}

// fromHalves returns the cell for a decimal of 128 bits.
func (v *vector) fromHalves(upper, lower int64, scale int) cell {
	n := big.NewInt(upper)
	text := n.Lsh(n, 64).Add(n, new(big.Int).SetUint64(uint64(lower))).Append(nil, 10)
	if scale > 0 {
		text = strconv.AppendInt(append(text, 'e'), -int64(scale), 10)
	}
	c, _ := v.fromJSON(text) // It is within the limits of a number.
	return c
}

// fromFloat returns the shortest decimal that reads as a finite f, which is what an engine would have written as JSON.
func (v *vector) fromFloat(f float64, width int) cell {
	// No two decimals of 15 digits are the same float64, so one that reads as f is the shortest.
	if n := math.RoundToEven(f * 1e4); f == 0 || width == 8 && math.Abs(n) < 1e15 && n/1e4 == f {
		return short(int64(n), 4)
	}
	var room [32]byte
	format := byte('e') // Unlike an integer's, a float's total may have any size.
	if f != math.Trunc(f) && math.Abs(f) > 1e-4 {
		format = 'f'
	}
	c, _ := v.fromJSON(strconv.AppendFloat(room[:0], f, format, -1, 8*width)) // Every float is within the limits.
	return c
}
