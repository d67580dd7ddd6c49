package stream

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/strictjson"
)

// idField has the file's id, among the types in its first line.
const idField = "#id"

var (
	// No type's name is a valid id, so a file from before there were ids may have a column that is named as idField is.
	validID       = regexp.MustCompile(`^[A-Za-z0-9_-]{16,64}$`)
	byteOrderMark = []byte("\uFEFF")
)

// Header is a stream's first line.
type Header struct {
	// ID is no other file's. It is empty in a file from before there were ids.
	ID      string
	Columns []duck.Column
	kinds   []kind
	origins string
	places  map[string]int // By folded name, and by the name as it is written.
}

// ParseHeader reads a JSON object with each column's type.
func ParseHeader(line []byte) (Header, error) {
	h := Header{places: map[string]int{}}
	err := eachField(bytes.TrimPrefix(line, byteOrderMark), func(field []byte, d *jx.Decoder) error {
		name := string(field)
		if _, again := h.places[duck.Fold(name)]; again || name == "" {
			return errors.New("each column needs a name of its own")
		}
		text, err := strictjson.Text(d)
		if err != nil {
			return err
		}
		written := string(text)
		typeName, k := typeNamed(written)
		switch {
		case k.read != nil:
		case name != idField:
			return fmt.Errorf("a stream cannot have the type %.40q", written)
		case h.ID != "" || !validID.MatchString(written):
			return errors.New("a file has one id, of 16 to 64 letters, digits, - or _, such as a UUID")
		default:
			h.ID = written
			return nil
		}
		h.places[name], h.places[duck.Fold(name)] = len(h.Columns), len(h.Columns)
		h.Columns = append(h.Columns, duck.Column{Name: name, Type: typeName})
		h.kinds = append(h.kinds, k)
		return nil
	})
	if err == nil && len(h.Columns) == 0 {
		err = errors.New("it names no column")
	}
	return h, err
}

// WithAnyText has a column of text take any other value as its JSON. That is for rows whose producer never declared a type.
func (h Header) WithAnyText() Header {
	h.kinds = slices.Clone(h.kinds)
	for i, c := range h.Columns {
		if c.Type == "VARCHAR" {
			h.kinds[i].read = readAnyText
		}
	}
	return h
}

// Line returns what [ParseHeader] reads.
func (h Header) Line() []byte {
	var e jx.Encoder
	e.Obj(func(e *jx.Encoder) {
		if h.ID != "" {
			e.Field(idField, func(e *jx.Encoder) { e.Str(h.ID) })
		}
		for _, c := range h.Columns {
			e.Field(c.Name, func(e *jx.Encoder) { e.Str(c.Type) })
		}
	})
	return append(e.Bytes(), '\n')
}

// place finds a column as SQL would.
func (h Header) place(name []byte) (i int, known bool) {
	if i, known = h.places[string(name)]; !known {
		i, known = h.places[duck.Fold(string(name))]
	}
	return i, known
}

// ParseRow overwrites a row, and adds to unread the fields that it passes over.
func (h Header) ParseRow(row Row, line []byte, unread *Unread) error {
	clear(row)
	return eachField(line, func(name []byte, d *jx.Decoder) (err error) {
		i, known := h.place(name)
		switch {
		case !known:
			return unread.passOver(string(name), d)
		case row[i].set:
			return errors.New("it is given twice")
		case d.Next() == jx.Null:
			return d.Null()
		}
		if row[i], err = h.kinds[i].read(d); err != nil {
			return Misfit{fmt.Errorf("as %s: %w", h.Columns[i].Type, err)}
		}
		return nil
	})
}

// Misfit is the error of a value that its column's type refuses. Another type may take it.
type Misfit struct{ error }

func (m Misfit) Unwrap() error { return m.error }

func eachField(line []byte, each func(name []byte, d *jx.Decoder) error) error {
	if !utf8.Valid(line) {
		return errors.New("it is not UTF-8")
	}
	var cause error // jx would add words of its own.
	d := jx.GetDecoder()
	defer jx.PutDecoder(d)
	d.ResetBytes(line)
	err := d.ObjBytes(func(d *jx.Decoder, name []byte) error {
		if err := each(name, d); err != nil {
			cause = fmt.Errorf("column %.100q: %w", name, err)
		}
		return cause
	})
	switch {
	case cause != nil:
		return cause
	case err != nil:
		return errors.New("it is not one JSON object")
	case strictjson.End(d) != nil:
		return errNoNewline
	}
	return nil
}

var errNoNewline = errors.New(`more follows its JSON object: end each line with \n or \r\n, since a bare \r ends none`)

// awaitsNewline looks at a file's unfinished last line. If that has a whole object, the producer may take
// its row for written. If more follows the object, no newline can make the line a row.
func awaitsNewline(line []byte) (bool, error) {
	d := jx.DecodeBytes(bytes.TrimLeft(bytes.TrimPrefix(line, byteOrderMark), " \t\r"))
	switch {
	case d.Next() != jx.Object || d.Skip() != nil:
		return false, nil
	case strictjson.End(d) != nil:
		return false, errNoNewline
	}
	return true, nil
}
