package columns

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"unicode/utf8"

	flatbuffers "github.com/google/flatbuffers/go"
)

// Every error of a Reader wraps one of these.
var (
	// ErrMalformed is for bytes that are not one whole stream.
	ErrMalformed = errors.New("malformed Arrow stream")
	// ErrUnsupported is for a stream that may be sound, and uses more of the format than this package reads.
	ErrUnsupported = errors.New("unsupported Arrow stream")
)

func malformed(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
}

func unsupported(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrUnsupported, fmt.Sprintf(format, args...))
}

// Reader reads one stream after another, and allocates only for a new schema. The zero value is ready.
type Reader struct {
	// Fields is the stream's schema.
	Fields []Field
	// Batch is the last that Next read. It points into the stream.
	Batch

	schema   []byte // the message that Fields is from
	rest     []byte
	rowsLeft uint64
}

// Check reads a whole stream, and returns what is wrong with it.
func (r *Reader) Check(stream []byte) error {
	defer r.Close()
	err := r.Open(stream)
	for more := err == nil; more; {
		more, err = r.Next()
	}
	return err
}

// Open reads a stream's schema.
func (r *Reader) Open(stream []byte) (err error) {
	defer outOfBounds(&err)
	// A row takes at least a bit, unless every column is of the null type. A few bytes could then claim any number.
	r.rest, r.rowsLeft = stream, 8*uint64(len(stream))
	schema, _, err := r.message(schemaMessage)
	if err != nil || bytes.Equal(schema.Bytes, r.schema) {
		return err
	}
	r.schema = nil
	if r.Fields, err = readFields(&schema); err != nil {
		return err
	}
	const longestKept = 16 << 10
	if len(schema.Bytes) <= longestKept {
		r.schema = slices.Clone(schema.Bytes)
	}
	r.Columns = make([]Column, len(r.Fields))
	return nil
}

// Close lets go of the stream.
func (r *Reader) Close() {
	r.rest = nil
	clear(r.Columns)
	if r.schema == nil {
		r.Fields, r.Columns = nil, nil
	}
}

const end = marker + "\x00\x00\x00\x00"

// Next reads a batch, or returns false at the end. The format lets a stream stop after any batch,
// but one that does might have been cut short. So the end marker must be there, and must be last.
func (r *Reader) Next() (more bool, err error) {
	defer outOfBounds(&err)
	if string(r.rest) == end {
		return false, nil
	}
	batch, body, err := r.message(batchMessage)
	if err != nil {
		return false, err
	}
	if batch.has(batchCompression) {
		return false, unsupported("it is compressed")
	}
	rows := batch.GetUint64Slot(entry(batchRows), 0)
	if rows > r.rowsLeft {
		return false, malformed("it has more rows than bits")
	}
	r.Rows, r.rowsLeft = int(rows), r.rowsLeft-rows
	parts := buffers{nodes: batch.pairs(batchNodes), places: batch.pairs(batchBuffers), body: body, unclaimed: uint64(len(body))}
	for i := range r.Fields {
		if fault := parts.read(&r.Columns[i], &r.Fields[i].Type, r.Rows); fault != "" {
			return false, malformed("column %.60q %s", r.Fields[i].Name, fault)
		}
	}
	if len(parts.nodes)+len(parts.places) > 0 {
		return false, malformed("a batch has more columns than the schema")
	}
	return true, nil
}

// outOfBounds turns a [table]'s panic into an error.
func outOfBounds(err *error) {
	switch cause := recover().(type) {
	case nil:
	case runtime.Error:
		*err = malformed("a message points outside itself")
	default:
		panic(cause)
	}
}

// message takes the next message, which must be of this kind.
func (r *Reader) message(kind byte) (header table, body []byte, err error) {
	if len(r.rest) < len(end) || string(r.rest[:len(marker)]) != marker {
		return header, nil, malformed("a message or the end marker is missing")
	}
	size, rest := uint64(le.Uint32(r.rest[len(marker):])), r.rest[len(end):]
	if size == 0 {
		return header, nil, malformed("an end marker is out of place")
	}
	if size > uint64(len(rest)) {
		return header, nil, malformed("it is cut short")
	}
	root := table{flatbuffers.Table{Bytes: rest[:size:size]}}
	m, rest := root.follow(0), rest[size:]
	size = m.GetUint64Slot(entry(messageBodySize), 0)
	switch version := m.GetInt16Slot(entry(messageVersion), 0); {
	case size > uint64(len(rest)):
		return header, nil, malformed("it is cut short")
	case m.GetByteSlot(entry(messageKind), 0) != kind || !m.has(messageHeader):
		return header, nil, malformed("it is not a schema followed by record batches")
	case version != version4 && version != version5:
		return header, nil, malformed("its metadata is not of version 4 or 5")
	}
	r.rest = rest[size:]
	return m.child(messageHeader), rest[:size:size], nil
}

// buffers deals out a batch's body.
type buffers struct {
	nodes, places pairs
	body          []byte
	unclaimed     uint64 // Columns that shared their bytes would make much work of a short stream.
}

// next returns nothing for a buffer that is not in the body, which is then too short for its use.
func (b *buffers) next() []byte {
	offset, size := b.places.next()
	if size > b.unclaimed || offset > uint64(len(b.body))-size {
		return nil
	}
	b.unclaimed -= size
	return b.body[offset:][:size:size]
}

// read takes the next column, and says what is wrong with it, if anything.
func (b *buffers) read(c *Column, t *Type, rows int) (fault string) {
	*c = Column{}
	length, nulls := b.nodes.next()
	if length != uint64(rows) {
		return "is not as long as its batch"
	}
	if t.Kind == Null {
		return ""
	}
	if valid := b.next(); nulls > 0 {
		c.Valid = valid
		if len(valid) < BitmapSize(rows) || uint64(c.nulls(rows)) != nulls {
			return "does not have as many nulls as it says"
		}
	}
	c.Values = b.next()
	if t.Kind == Text {
		c.Text = b.next()
	}
	switch {
	case rows == 0:
	case len(c.Values) < t.Size(rows):
		return "has too few values"
	case t.Kind == Text && !c.soundText(rows, t.Width):
		return "has offsets that are out of order or bounds, or text that is not UTF-8"
	}
	return ""
}

func (c *Column) soundText(rows, width int) bool {
	first, last := c.Offset(0, width), c.Offset(rows, width)
	if first < 0 || first > last || last > int64(len(c.Text)) {
		return false
	}
	text, before := c.Text[:last], first
	for row := range rows {
		at := c.Offset(row, width)
		if at < before || at < last && !utf8.RuneStart(text[at]) {
			return false
		}
		before = at
	}
	return before <= last && utf8.Valid(text[first:])
}
