package postgres

// This file keeps DuckDB from rounding a parameter. It takes a literal with an exponent or
// with too many digits for a DOUBLE, and rounds a quoted one to the type that it is compared with.

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/sql/catalog"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

const (
	mostDigits = syntax.MostDigits
	// longestNumber bounds the work of reading one exactly.
	longestNumber = 1000
	// mostArrayDigits is more than the longest array of DECIMALs has.
	mostArrayDigits = 2 * mostDigits * mostItems
)

var (
	number    = regexp.MustCompile(`^\s*[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d{1,3})?\s*$`)
	notFinite = regexp.MustCompile(`^(?i:nan|[+-]?inf(inity)?)$`)

	errNotNumeric = fmt.Errorf("a numeric must be an integer, or have at most %d digits: round it, or send it as a double, as in $1::DOUBLE", mostDigits)
)

// checkDigits refuses binary numerics by their headers. Ten bytes can stand for 147,000 digits, which pgtype works out in quadratic time.
func (s *session) checkDigits(t *catalog.Type, value []byte) error {
	var items pgtype.FlatArray[pgtype.UndecodedBytes]
	switch t.OID {
	case pgtype.NumericOID:
		items = append(items, value)
	case pgtype.NumericArrayOID:
		if err := s.codecs.Scan(t.OID, asBinary, value, &items); err != nil {
			return err
		}
	}
	total := 0
	for _, item := range items {
		digits := digitsOf(item)
		if digits > longestNumber {
			return errNotNumeric
		}
		if total += digits; total > mostArrayDigits {
			return syntax.ErrSize
		}
	}
	return nil
}

// digitsOf returns about how many digits it takes to decode a binary numeric.
func digitsOf(value []byte) int {
	var header struct {
		Groups      uint16 // of four digits
		Weight      int16  // of the first group, as a power of 10,000
		Sign, Scale uint16
	}
	if _, err := binary.Decode(value, binary.BigEndian, &header); err != nil || header.Groups == 0 {
		return 0 // It is NULL, zero or not finite, or else pgtype refuses it.
	}
	weight := int(header.Weight)
	return max(4*(int(header.Groups)-2), -4*weight, 4*max(weight, 0)+int(header.Scale))
}

// numeric returns a literal, which keeps its own scale where a cast would round it.
func numeric(text string) (syntax.Node, error) {
	if notFinite.MatchString(text) {
		return syntax.Cast(syntax.String(text), "DOUBLE"), nil
	}
	if len(text) > longestNumber || !number.MatchString(text) {
		return nil, errNotNumeric
	}
	value, _ := new(big.Rat).SetString(strings.TrimSpace(text)) // It is a number.
	needed, _ := value.FloatPrec()
	whole, _, _ := strings.Cut(strings.TrimLeft(value.FloatString(needed), "-0"), ".")
	room := max(0, mostDigits-len(whole))
	if needed > room {
		return nil, errNotNumeric
	}
	_, written, _ := strings.Cut(number.FindStringSubmatch(text)[1], ".")
	scale := min(max(needed, len(written)), room)
	if text = value.FloatString(scale); scale == mostDigits {
		text = strings.Replace(text, "0.", ".", 1) // DuckDB counts that zero.
	}
	return syntax.Number(text), nil
}
