package merge

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/query/columns"
)

// Table is merged rows in Arrow's format. The schema is left for the caller to write, with metadata of its own.
type Table struct {
	Fields []columns.Field
	// Rest is the stream after its schema.
	Rest []byte
}

func (m *Merger) writeColumns() (t Table, err error) {
	rows, err := m.choose()
	if err != nil {
		return t, err
	}
	batch := columns.Batch{Rows: rows}
	add := func(name string, v *vector) error {
		if len(m.encoders) == len(t.Fields) {
			m.encoders = append(m.encoders, encoder{})
		}
		e := &m.encoders[len(t.Fields)]
		as, err := e.encode(v, m.types.agreed(name), &m.digits, &m.pacer)
		if err != nil {
			return fmt.Errorf("merge: column %.60q: %w", name, err)
		}
		t.Fields, batch.Columns = append(t.Fields, columns.Field{Name: name, Type: as}), append(batch.Columns, e.Column)
		if m.size()+2*batch.Room() > MaxMemory {
			return ErrTooLarge
		}
		return nil
	}
	if m.spec.whole() {
		err = m.eachWholeColumn(add)
	} else {
		err = m.eachGroupColumn(add)
	}
	if err != nil {
		return Table{}, err
	}
	t.Rest = columns.AppendEnd(columns.AppendBatch(reserve([]byte(nil), batch.Room(), &m.pacer), t.Fields, batch))
	return t, nil
}

func (m *Merger) eachGroupColumn(use func(name string, v *vector) error) error {
	rows, named := len(m.order), m.spec.columns
	// Each visit to a group is a cache miss, so all its columns are taken at once.
	m.gathered = resize(m.gathered, rows*len(named), &m.pacer)
	for row := range rows {
		group := m.returnedGroup(row)
		for i := range named {
			value, fits := m.groupCell(group, &named[i])
			if !fits {
				return named[i].blame(errOverflow)
			}
			if named[i].role != roleSum && value.form == formShort { // Whether 1.0 or 1.00 was kept depends on the order.
				value = value.trimmed()
			}
			m.gathered[i*rows+row] = value
		}
		m.pacer.did(lookupCost + len(named))
	}
	for i := range named {
		if err := use(named[i].name, &vector{cells: m.gathered[i*rows:][:rows], sortable: m.groups.values}); err != nil {
			return err
		}
	}
	return nil
}

// eachWholeColumn takes the columns in the order in which the rows first have them. Those that
// only a schema had come last, so that an answer with no rows has them too.
func (m *Merger) eachWholeColumn(use func(name string, v *vector) error) error {
	rows, names, vectors := m.ranking.kept, []string(nil), map[string]*vector{}
	column := func(name []byte) (*vector, error) {
		switch v := vectors[string(name)]; {
		case v != nil:
			return v, nil
		case len(names) == columns.MostFields:
			return nil, errFields
		case m.size()+(len(names)+1)*len(rows)*cellSize > MaxMemory:
			return nil, ErrTooLarge
		}
		v := &vector{cells: extend([]cell(nil), len(rows), &m.pacer)}
		names, vectors[string(name)] = append(names, string(name)), v
		return v, nil
	}
	for row := range rows {
		for written, value := range members(rows[row].text(), &m.decoder) {
			name, whole := appendUnescaped(m.sortable[:0], written[1:len(written)-1])
			if m.sortable = name; !whole {
				return errRowUnicode
			}
			v, err := column(name)
			if err != nil {
				return err
			}
			v.sortable = reserve(v.sortable, len(value)+numberOverhead, &m.pacer)
			if err = errTwice; v.cells[row].form == formNull {
				v.cells[row], err = v.fromJSON(value)
				v.cells[row].isMinusZero = v.cells[row].isZero() && value[0] == '-'
			}
			if err != nil {
				return fmt.Errorf("merge: column %.60q cannot be returned as Arrow: %w", name, err)
			}
			m.pacer.did(len(written) + len(value) + lookupCost)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.types.byName)) {
		if _, err := column([]byte(name)); err != nil {
			return err
		}
	}
	for _, name := range names {
		if err := use(name, vectors[name]); err != nil {
			return err
		}
	}
	return nil
}
