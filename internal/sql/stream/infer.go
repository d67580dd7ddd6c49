package stream

import (
	"bytes"
	"slices"
	"strings"
	"unicode"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/sql/duck"
)

// guesses are the types that a kind of JSON value may get, best first.
var guesses = map[jx.Type][]string{
	jx.Bool:   {"BOOLEAN"},
	jx.Number: {"BIGINT", "UBIGINT", "DECIMAL(38,0)", "DOUBLE"},
	jx.String: {"DATE", zoned, zonedNanos, "VARCHAR"},
}

// CanName reports whether a field can become a column.
func CanName(field string) bool {
	odd := func(r rune) bool { return unicode.IsControl(r) || r == unicode.ReplacementChar }
	return field != "" && field != idField && len(field) <= longestUnread && !strings.ContainsFunc(field, odd)
}

// Infer returns a column for each field that has a value in some row, and that the header does not name.
// Its type is the first that holds all those values, or else JSON.
func (h Header) Infer(rows [][]byte) (columns []duck.Column) {
	samples := map[string][]jx.Raw{}
	for _, row := range rows {
		var names []string
		var values []jx.Raw
		err := eachField(row, func(name []byte, d *jx.Decoder) error {
			_, known := h.place(name)
			if known || d.Next() == jx.Null || !CanName(string(name)) {
				return d.Skip()
			}
			value, err := d.Raw()
			names, values = append(names, string(name)), append(values, value)
			return err
		})
		if err != nil {
			continue // It is no row.
		}
		for i, name := range names {
			if samples[duck.Fold(name)] == nil {
				columns = append(columns, duck.Column{Name: name})
			}
			samples[duck.Fold(name)] = append(samples[duck.Fold(name)], values[i])
		}
	}
	for i, c := range columns {
		columns[i].Type = typeFor(samples[duck.Fold(c.Name)])
	}
	return columns
}

func typeFor(values []jx.Raw) string {
	first := values[0].Type()
	for _, guess := range guesses[first] {
		_, k := typeNamed(guess)
		misfit := func(value jx.Raw) bool {
			_, err := k.read(jx.DecodeBytes(value))
			// A producer that writes 2.0, or a time of midnight, will write others.
			tooNarrow := first == jx.Number && guess != "DOUBLE" && bytes.ContainsAny(value, ".eE") || guess == "DATE" && bytes.ContainsRune(value, ':')
			return err != nil || value.Type() != first || tooNarrow
		}
		if !slices.ContainsFunc(values, misfit) {
			return guess
		}
	}
	return "JSON"
}
