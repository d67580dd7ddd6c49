package duck

// This file carries rows as DuckDB holds them, so that every value of every type arrives unchanged.
// Both ends must have one Version, and be little-endian, as every machine that DuckDB is built for is.
//
//	rows   = (count of rows, count of columns, vector*)*
//	vector = type, width, has NULLs, validity?, values

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	c "github.com/duckdb/duckdb-go-bindings"

	"github.com/tidemark/tidemark/internal/protocol/varint"
)

// ErrRows marks bytes that are not rows of the table that they were to fill.
var ErrRows = errors.New("the rows are damaged, or have other columns than were asked for")

func (conn *local) Export(ctx context.Context, sql string, w io.Writer) error {
	var b []byte
	return conn.run(ctx, sql, nil, func(chunk c.DataChunk) (err error) {
		size, columns := c.DataChunkGetSize(chunk), c.DataChunkGetColumnCount(chunk)
		b = binary.AppendUvarint(binary.AppendUvarint(b[:0], uint64(size)), uint64(columns))
		for i := range columns {
			if b, err = appendVector(b, vectorOf(c.DataChunkGetVector(chunk, i), int(size))); err != nil {
				return err
			}
		}
		_, err = w.Write(b)
		return err
	})
}

func appendVector(b []byte, v vector) (_ []byte, err error) {
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(v.id)), uint64(v.width))
	b = append(append(b, byte(min(len(v.validity), 1))), v.validity...)
	switch v.layout {
	case fixed:
		return append(b, v.memory()...), nil
	case text:
		for at := range v.size {
			if v.isValid(at) {
				value := v.bytesAt(at)
				b = append(binary.AppendUvarint(b, uint64(len(value))), value...)
			}
		}
		return b, nil
	case list:
		size := c.ListVectorGetSize(v.handle)
		b = binary.AppendUvarint(append(b, v.memory()...), uint64(size))
		return appendVector(b, vectorOf(c.ListVectorGetChild(v.handle), int(size)))
	case array:
		return appendVector(b, vectorOf(c.ArrayVectorGetChild(v.handle), v.size*v.width))
	case record:
		for i := 0; i < v.width && err == nil; i++ {
			b, err = appendVector(b, vectorOf(c.StructVectorGetChild(v.handle, c.IdxT(i)), v.size))
		}
		return b, err
	default:
		return nil, &Error{Message: fmt.Sprintf("values of DuckDB's type number %d cannot be sent between servers", v.id), kind: c.ErrorTypeNotImplemented}
	}
}

func (conn *local) Import(ctx context.Context, table string, results ...[]byte) error {
	var appender c.Appender
	state := c.AppenderCreateExt(conn.conn, "temp", "main", table, &appender)
	defer c.AppenderDestroy(&appender)
	if state == c.StateError {
		return appenderFailure(ctx, appender)
	}
	kinds := make([]c.LogicalType, c.AppenderColumnCount(appender))
	for i := range kinds {
		kinds[i] = c.AppenderColumnType(appender, c.IdxT(i))
		defer c.DestroyLogicalType(&kinds[i])
	}
	for _, rows := range results {
		if err := appendRows(ctx, appender, kinds, rows); err != nil {
			return err
		}
	}
	if c.AppenderClose(appender) == c.StateError {
		return appenderFailure(ctx, appender)
	}
	return ctx.Err()
}

func appendRows(ctx context.Context, appender c.Appender, kinds []c.LogicalType, rows []byte) error {
	for in := varint.NewCursor(rows); in.Len() > 0 && ctx.Err() == nil; {
		chunk := c.CreateDataChunk(kinds)
		sound := readChunk(&in, chunk)
		refused := sound && c.AppendDataChunk(appender, chunk) == c.StateError
		c.DestroyDataChunk(&chunk)
		if !sound {
			return ErrRows
		}
		if refused {
			return appenderFailure(ctx, appender)
		}
	}
	return nil
}

func appenderFailure(ctx context.Context, appender c.Appender) error {
	data := c.AppenderErrorData(appender)
	defer c.DestroyErrorData(&data)
	return failure(ctx, c.ErrorDataErrorType(data), c.ErrorDataMessage(data))
}

func readChunk(in *varint.Cursor, chunk c.DataChunk) (sound bool) {
	size, columns := in.Uint(), c.DataChunkGetColumnCount(chunk)
	if size > uint64(c.VectorSize()) || in.Uint() != uint64(columns) {
		return false
	}
	for i := range columns {
		if !readVector(in, vectorOf(c.DataChunkGetVector(chunk, i), int(size))) {
			return false
		}
	}
	c.DataChunkSetSize(chunk, c.IdxT(size))
	return true
}

// readVector checks every length and offset, since C would follow a wrong one.
func readVector(in *varint.Cursor, v vector) (sound bool) {
	if in.Uint() != uint64(v.id) || in.Uint() != uint64(v.width) {
		return false
	}
	if hasNulls := in.Uint() != 0; hasNulls {
		c.VectorEnsureValidityWritable(v.handle)
		v.findValidity()
		copy(v.validity, in.Take(len(v.validity)))
	}
	switch v.layout {
	case fixed:
		copy(v.memory(), in.Take(v.size*v.width))
	case text:
		readTexts(in, v)
	case list:
		return readList(in, v)
	case array:
		return readVector(in, vectorOf(c.ArrayVectorGetChild(v.handle), v.size*v.width))
	case record:
		for i := range v.width {
			if !readVector(in, vectorOf(c.StructVectorGetChild(v.handle, c.IdxT(i)), v.size)) {
				return false
			}
		}
	default:
		return false
	}
	return in.Err() == nil
}

// readTexts gives DuckDB all the long texts as one, and then points each value into that copy. A call for each would take most of an import's time.
func readTexts(in *varint.Cursor, v vector) {
	all, hasLong := in.Rest(), false
	for at := range v.size {
		if v.isValid(at) {
			hasLong = len(in.Bytes()) > mostInline || hasLong
		}
	}
	if in.Err() != nil {
		return
	}
	if all = all[:len(all)-in.Len()]; hasLong {
		c.UnsafeVectorAssignStringElementLen(v.handle, 0, all)
		all = v.bytesAt(0)
	}
	texts := varint.NewCursor(all)
	for at := range v.size {
		if v.isValid(at) {
			v.setBytesAt(at, texts.Bytes())
		} else {
			v.setBytesAt(at, nil)
		}
	}
}

func readList(in *varint.Cursor, v vector) (sound bool) {
	copy(v.memory(), in.Take(v.size*v.width))
	size := in.Uint()
	if in.Err() != nil || size/8 > uint64(in.Len()) { // Even a NULL takes a bit.
		return false
	}
	entries := v.entries()
	for at, entry := range entries {
		if !v.isValid(at) || entry.length == 0 {
			entries[at] = listEntry{}
		} else if entry.offset > size || entry.length > size-entry.offset {
			return false
		}
	}
	if c.ListVectorReserve(v.handle, c.IdxT(size)) == c.StateError || c.ListVectorSetSize(v.handle, c.IdxT(size)) == c.StateError {
		return false
	}
	return readVector(in, vectorOf(c.ListVectorGetChild(v.handle), int(size)))
}
