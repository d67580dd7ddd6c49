package canned

import (
	"encoding/binary"

	"github.com/tidemark/tidemark/internal/query/columns"
)

// table builds a stream of one batch, a column at a time.
type table[R any] struct {
	rows   []R
	fields []columns.Field
	made   []columns.Column
}

func (t *table[R]) add(name string, as columns.Type, c columns.Column) {
	t.fields, t.made = append(t.fields, columns.Field{Name: name, Type: as}), append(t.made, c)
}

func (t *table[R]) text(name string, value func(R) string) {
	c := columns.Column{Values: make([]byte, 4)}
	for _, row := range t.rows {
		c.Text = append(c.Text, value(row)...)
		c.Values = binary.LittleEndian.AppendUint32(c.Values, uint32(len(c.Text)))
	}
	t.add(name, columns.Type{Kind: columns.Text, Width: 4}, c)
}

// number adds values that are not negative: as int64, or with decimal places as decimal128.
func (t *table[R]) number(name string, scale int, value func(R) int64) {
	as := columns.Type{Kind: columns.Int, Width: 8}
	if scale > 0 {
		as = columns.Type{Kind: columns.Decimal, Width: 16, Scale: scale}
	}
	c := columns.Column{Values: make([]byte, as.Size(len(t.rows)))}
	for i, row := range t.rows {
		binary.LittleEndian.PutUint64(c.Values[i*as.Width:], uint64(value(row)))
	}
	t.add(name, as, c)
}

func (t *table[R]) stream() []byte {
	schema := columns.AppendSchema(nil, t.fields, "", nil)
	return columns.AppendEnd(columns.AppendBatch(schema, t.fields, columns.Batch{Rows: len(t.rows), Columns: t.made}))
}

func (r Rows) arrow() []byte {
	if r.Groups > 0 {
		t := table[Group]{rows: r.AllGroups()}
		t.text("page", func(g Group) string { return g.Page })
		t.number("views", 0, func(g Group) int64 { return g.Views })
		t.number("revenue", 2, func(g Group) int64 { return g.Cents })
		t.number("last", 0, func(g Group) int64 { return g.Last })
		return t.stream()
	}
	t := table[Line]{rows: r.AllLines()}
	t.number("time", 0, func(l Line) int64 { return l.Time })
	t.number("id", 0, func(l Line) int64 { return l.ID })
	t.text("level", func(Line) string { return "info" })
	t.text("host", func(l Line) string { return l.Host })
	t.number("status", 0, func(Line) int64 { return 200 })
	t.number("ms", 1, func(l Line) int64 { return l.Tenths })
	t.text("message", func(l Line) string { return l.Message })
	return t.stream()
}
