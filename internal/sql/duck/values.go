package duck

import (
	"context"

	c "github.com/duckdb/duckdb-go-bindings"

	"github.com/tidemark/tidemark/internal/protocol/varint"
)

// Values runs a SELECT of one column that is text or of a fixed width. It gives some values at a time, as DuckDB
// holds them, with nil for NULL. They are valid only during the call.
func (conn *Conn) Values(ctx context.Context, sql string, each func(values [][]byte) error) error {
	w := &valueWriter{each: each}
	if err := conn.Export(ctx, sql, w); err != nil {
		return err
	}
	if len(w.unread) > 0 {
		return ErrRows
	}
	return nil
}

// valueWriter reads what Export writes, wherever that is cut.
type valueWriter struct {
	each   func([][]byte) error
	unread []byte
	values [][]byte
}

func (w *valueWriter) Write(p []byte) (int, error) {
	w.unread = append(w.unread, p...)
	rest := w.unread
	for in := varint.NewCursor(rest); w.readChunk(&in); rest = in.Rest() {
		if err := w.each(w.values); err != nil {
			return 0, err
		}
	}
	w.unread = append(w.unread[:0], rest...)
	return len(p), nil
}

func (w *valueWriter) readChunk(in *varint.Cursor) (whole bool) {
	size, columns, id, width := int(in.Uint()), in.Uint(), c.Type(in.Uint()), int(in.Uint())
	var v vector
	if hasNulls := in.Uint() != 0; hasNulls {
		v.validity = in.Take((size + 7) / 8)
	}
	fixed := in.Take(size * width)
	if in.Err() != nil {
		return false
	}
	values := w.values[:0]
	for at := range size {
		value := fixed[at*width:][:width]
		if !v.isValid(at) {
			value = nil
		} else if id == c.TypeVarchar {
			value = in.Bytes()
		}
		values = append(values, value)
	}
	w.values = values
	return in.Err() == nil && columns == 1
}
