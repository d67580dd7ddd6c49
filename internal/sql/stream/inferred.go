package stream

// An inferred type is only a guess, so it may change no value, and may give way to a type that holds all of its own.

import (
	"bytes"
	"math"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/sql/duck"
)

// Origin says who chose a column's type, and so what it may become. It is a digit in base 3.
type Origin byte

const (
	// Declared is a type that a user gave. It never widens by itself.
	Declared Origin = '0'
	// Inferred is a type that held a field's first values.
	Inferred Origin = '1'
	// Small is an inferred BIGINT that refuses any integer past 2^53. So it can become a DOUBLE without a look at what is stored.
	Small Origin = '2'
)

// Field is a column, and the origin of its type.
type Field struct {
	duck.Column
	Origin Origin
}

const wideInteger, mostSmall = "DECIMAL(38,0)", 1 << 53

// Wider returns what it may become, best first.
func (f Field) Wider() []Field {
	switch {
	case f.Origin == Small:
		return []Field{f.as("BIGINT"), f.as(wideInteger), f.as("DOUBLE")}
	case f.Origin == Inferred && (f.Type == "BIGINT" || f.Type == "UBIGINT"):
		return []Field{f.as(wideInteger)}
	}
	return nil
}

// HasHadLarge reports whether it is a column of integers that was inferred, and is no longer [Small].
func (f Field) HasHadLarge() bool {
	return f.Origin == Inferred && f.Type != "DOUBLE" && slices.Contains(guesses[jx.Number], f.Type)
}

func (f Field) as(typeName string) Field {
	return Field{duck.Column{Name: f.Name, Type: typeName}, Inferred}
}

// WithOrigins takes one digit for each column. Those past the last digit are declared.
func (h Header) WithOrigins(origins string) Header {
	h.kinds, h.origins = slices.Clone(h.kinds), origins
	for i, f := range Fields(h.Columns, origins) {
		h.kinds[i].read = f.guard(h.kinds[i].read)
	}
	return h
}

// Fields gives columns their origins, which are as [Header.WithOrigins] takes them.
func Fields(columns []duck.Column, origins string) []Field {
	fields := make([]Field, len(columns))
	for i, c := range columns {
		if fields[i] = (Field{c, Declared}); i < len(origins) {
			fields[i].Origin = Origin(origins[i])
		}
	}
	return fields
}

// Split undoes [Fields].
func Split(fields []Field) (columns []duck.Column, origins string) {
	var digits []byte
	for _, f := range fields {
		columns, digits = append(columns, f.Column), append(digits, byte(f.Origin))
	}
	return columns, strings.TrimRight(string(digits), string(Declared))
}

// quotedNumber leaves out a code such as "00501" or "12e3", which is text.
var quotedNumber = regexp.MustCompile(`^"(-?(0|[1-9]\d*)(\.\d+)?|NaN|-?Infinity)"$`)

// guard has a reader of numbers refuse what only a user's word on the type could excuse.
func (f Field) guard(read reader) reader {
	if f.Origin == Declared || !slices.Contains(guesses[jx.Number], f.Type) {
		return read
	}
	small, double := f.Origin == Small, f.Type == "DOUBLE"
	return func(d *jx.Decoder) (value, error) {
		if d.Next() == jx.String {
			text, err := d.Raw()
			if err != nil || !quotedNumber.Match(text) {
				return value{}, errChanged
			}
			d = jx.DecodeBytes(text)
		}
		if double {
			return readExactDouble(d)
		}
		v, err := read(d)
		if err == nil && small && (v.bits > mostSmall || v.bits < -mostSmall) {
			return value{}, errLarge
		}
		return v, err
	}
}

// readExactDouble rounds no integer.
func readExactDouble(d *jx.Decoder) (value, error) {
	text, unread := readNumber(d)
	v, err := parseDouble(text, unread)
	double := math.Float64frombits(uint64(v.bits)) //nolint:gosec // They are only bits.
	if err == nil && math.Abs(double) >= mostSmall && !bytes.ContainsAny(text, ".eEI") && big.NewFloat(double).Text('f', 0) != string(text) {
		return value{}, errChanged
	}
	return v, err
}
