package stream

import (
	"bytes"
	"slices"
	"strings"
	"unicode"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
)

// guesses are the types that a kind of JSON value may get, best first.
var guesses = map[jx.Type][]string{
	jx.Bool:   {"BOOLEAN"},
	jx.Number: {"BIGINT", "UBIGINT", wideInteger, "DOUBLE"},
	jx.String: {"DATE", zoned, zonedNanos, "VARCHAR"},
}

// CanName reports whether a field can become a column.
func CanName(field string) bool {
	odd := func(r rune) bool { return unicode.IsControl(r) || r == unicode.ReplacementChar }
	return field != "" && field != idField && !schema.IsOwn(field) && len(field) <= longestUnread && !strings.ContainsFunc(field, odd)
}

// Infer returns the fields that some rows need. One that the header does not name gets the first type that holds all its values,
// or else JSON. One that it names is returned only if it can widen for a value that it refuses.
func (h Header) Infer(rows [][]byte) (needed []Field) {
	var fields []Field
	known, samples := Fields(h.Columns, h.origins), map[string][]jx.Raw{}
	for _, row := range rows {
		var names []string
		var values []jx.Raw
		err := eachField(row, func(name []byte, d *jx.Decoder) error {
			if d.Next() == jx.Null || !CanName(string(name)) {
				return d.Skip()
			}
			value, err := d.Raw()
			if i, named := h.place(name); !named || known[i].Origin != Declared && !h.kinds[i].takes(value) {
				names, values = append(names, string(name)), append(values, value)
			}
			return err
		})
		if err != nil {
			continue // It is no row.
		}
		for i, name := range names {
			if samples[duck.Fold(name)] == nil {
				fields = append(fields, Field{Column: duck.Column{Name: name}})
			}
			samples[duck.Fold(name)] = append(samples[duck.Fold(name)], values[i])
		}
	}
	for _, f := range fields {
		values := samples[duck.Fold(f.Name)]
		if i, named := h.place([]byte(f.Name)); !named {
			needed = append(needed, f.firstFor(values))
		} else if wider, found := known[i].widerFor(values); found {
			needed = append(needed, wider)
		}
	}
	return needed
}

func (f Field) firstFor(values []jx.Raw) Field {
	first := values[0].Type()
	var choices []Field
	if first == jx.Number {
		choices = append(choices, Field{f.as("BIGINT").Column, Small})
	}
	for _, guess := range guesses[first] {
		choices = append(choices, f.as(guess))
	}
	for _, choice := range choices {
		suits := choice.suits()
		if !slices.ContainsFunc(values, func(value jx.Raw) bool { return value.Type() != first || !suits(value) }) {
			return choice
		}
	}
	return f.as("JSON")
}

// widerFor goes by the first of some refused values that a wider type holds.
func (f Field) widerFor(refused []jx.Raw) (_ Field, found bool) {
	for _, value := range refused {
		for _, wider := range f.Wider() {
			if wider.suits()(value) {
				return wider, true
			}
		}
	}
	return f, false
}

// suits returns a test of whether its type is a good guess for a value.
func (f Field) suits() func(jx.Raw) bool {
	_, k := typeNamed(f.Type)
	k.read = f.guard(k.read)
	whole := f.Type != "DOUBLE" && slices.Contains(guesses[jx.Number], f.Type)
	return func(value jx.Raw) bool {
		// A producer that writes 2.0, or a time of midnight, will write others.
		tooNarrow := whole && bytes.ContainsAny(value, ".eE") || f.Type == "DATE" && bytes.ContainsRune(value, ':')
		return !tooNarrow && k.takes(value)
	}
}

func (k kind) takes(value jx.Raw) bool {
	_, err := k.read(jx.DecodeBytes(value))
	return err == nil
}
