package stream

import (
	"bytes"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/strictjson"
)

// Header is a stream's first line.
type Header struct {
	Columns []duck.Column
	readers []reader
	places  map[string]int // By folded name.
}

func parseHeader(line []byte) (Header, error) {
	h := Header{places: map[string]int{}}
	err := eachField(bytes.TrimPrefix(line, []byte("\uFEFF")), func(name string, d *jx.Decoder) error {
		if _, again := h.places[duck.Fold(name)]; again || name == "" {
			return errors.New("each column needs a name of its own")
		}
		written, err := readText(d)
		if err != nil {
			return err
		}
		kind, read := typeNamed(written)
		if read == nil {
			return fmt.Errorf("a stream cannot have the type %.40q", written)
		}
		h.places[duck.Fold(name)] = len(h.Columns)
		h.Columns = append(h.Columns, duck.Column{Name: name, Type: kind})
		h.readers = append(h.readers, read)
		return nil
	})
	if err == nil && len(h.Columns) == 0 {
		err = errors.New("it names no column")
	}
	return h, err
}

func (h Header) parseRow(line []byte) (Row, error) {
	row := make(Row, len(h.Columns))
	return row, eachField(line, func(name string, d *jx.Decoder) error {
		i, known := h.places[duck.Fold(name)]
		switch {
		case !known:
			return errors.New("the first line does not name it")
		case row[i] != nil:
			return errors.New("it is given twice")
		case d.Next() == jx.Null:
			return d.Null()
		}
		text, err := h.readers[i](d)
		if err != nil {
			return fmt.Errorf("as %s: %w", h.Columns[i].Type, err)
		}
		row[i] = &text
		return nil
	})
}

func eachField(line []byte, each func(name string, d *jx.Decoder) error) error {
	if !utf8.Valid(line) {
		return errors.New("it is not UTF-8")
	}
	var cause error // jx would add words of its own.
	d := jx.DecodeBytes(line)
	err := d.Obj(func(d *jx.Decoder, name string) error {
		if err := each(name, d); err != nil {
			cause = fmt.Errorf("column %.100q: %w", name, err)
		}
		return cause
	})
	if cause == nil && (err != nil || strictjson.End(d) != nil) {
		return errors.New("it is not one JSON object")
	}
	return cause
}
