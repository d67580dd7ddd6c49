package stream

// Each value is kept exactly, or refused. DuckDB's casts would round 0.4 to an integer, and cut a time to a date.

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/strictjson"
)

// value is as Parquet stores it: some bytes, which may be the line's own, or else the bits of a number. The zero value is NULL.
type value struct {
	bytes []byte
	bits  int64
	set   bool
}

func number(bits int64) value { return value{bits: bits, set: true} }
func binary(b []byte) value   { return value{bytes: b, set: true} }

type reader func(*jx.Decoder) (value, error)

var (
	// The lengths bound the work of reading it exactly.
	plainNumber = regexp.MustCompile(`^-?\d{1,99}(\.\d{1,99})?([eE][-+]?\d{1,3})?$`)
	// Go drops such digits of a time.
	belowNanosecond = regexp.MustCompile(`[.,]\d{9}0*[1-9]`)
	// DuckDB keeps the very ends for infinity, and overflows within a day of the first.
	firstNano, lastNano = time.Date(1677, 9, 22, 0, 0, 0, 0, time.UTC), time.Unix(0, math.MaxInt64-1)

	errChanged = errors.New("that type would change its value")
	errRange   = errors.New("it is outside that type's range")
	errLarge   = errors.New("it is the column's first integer past 2^53, and waits for `ingest` to record that")
)

func readText(d *jx.Decoder) (value, error) {
	text, err := strictjson.Text(d)
	return binary(text), err
}

func readJSON(d *jx.Decoder) (value, error) {
	text, err := strictjson.Raw(d)
	if err == nil && bytes.Contains(text, []byte(`\u`)) {
		err = checkEscapes(text)
	}
	return binary(text), err
}

func readAnyText(d *jx.Decoder) (value, error) {
	if d.Next() == jx.String {
		return readText(d)
	}
	return readJSON(d)
}

// checkEscapes looks for half of a surrogate pair in the strings of a JSON value.
func checkEscapes(text []byte) error {
	for at := bytes.IndexByte(text, '"'); at >= 0; at = bytes.IndexByte(text, '"') {
		quoted, err := jx.DecodeBytes(text[at:]).Raw()
		if err == nil {
			_, err = strictjson.Text(jx.DecodeBytes(quoted))
		}
		if err != nil {
			return err
		}
		text = text[at+len(quoted):]
	}
	return nil
}

// readUUID takes hyphens anywhere, and braces, as DuckDB does.
func readUUID(d *jx.Decoder) (value, error) {
	text, err := strictjson.Text(d)
	if n := len(text); n > 1 && text[0] == '{' && text[n-1] == '}' {
		text = text[1 : n-1]
	}
	id, bad := hex.AppendDecode(nil, bytes.ReplaceAll(text, []byte("-"), nil))
	if err == nil && (bad != nil || len(id) != wideBytes) {
		err = errors.New("it must have 32 hexadecimal digits")
	}
	return binary(id), err
}

func readBoolean(d *jx.Decoder) (value, error) {
	truth, err := strictjson.Bool(d)
	if truth {
		return number(1), err
	}
	return number(0), err
}

// readNumber also takes a string, which is how many producers keep every digit, or write NaN.
func readNumber(d *jx.Decoder) ([]byte, error) {
	if d.Next() == jx.String {
		return strictjson.Text(d)
	}
	return strictjson.Number(d)
}

func readDouble(d *jx.Decoder) (value, error) { return parseDouble(readNumber(d)) }

func parseDouble(text []byte, err error) (value, error) {
	double, bad := strconv.ParseFloat(string(text), 64)
	if bad != nil {
		return value{}, cmp.Or(err, errChanged)
	}
	return number(int64(math.Float64bits(double))), err //nolint:gosec // They are only bits.
}

func powerOfTen(n int) *big.Int { return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(n)), nil) }

// scaled returns a number times a factor, if that is whole.
func scaled(text []byte, factor *big.Rat) (*big.Int, error) {
	if !plainNumber.Match(text) {
		return nil, errChanged
	}
	exact, _ := new(big.Rat).SetString(string(text)) // It is a plain number.
	if !exact.Mul(exact, factor).IsInt() {
		return nil, errChanged
	}
	return exact.Num(), nil
}

func integersOf(bits int, signed bool) reader {
	parse := func(text []byte) (value, bool) {
		if signed {
			n, err := strconv.ParseInt(string(text), 10, bits)
			return number(n), err == nil && text[0] != '+'
		}
		n, err := strconv.ParseUint(string(text), 10, bits)
		return number(int64(n)), err == nil //nolint:gosec // They are only bits.
	}
	return func(d *jx.Decoder) (value, error) {
		text, err := readNumber(d)
		if v, plain := parse(text); err != nil || plain {
			return v, err
		}
		whole, err := scaled(text, big.NewRat(1, 1))
		if err != nil {
			return value{}, err
		}
		if v, held := parse(whole.Append(nil, 10)); held {
			return v, nil
		}
		return value{}, errRange
	}
}

func decimalsOf(digits, scale int) reader {
	factor, limit, wrap := new(big.Rat).SetInt(powerOfTen(scale)), powerOfTen(digits), new(big.Int).Lsh(big.NewInt(1), 8*wideBytes)
	return func(d *jx.Decoder) (value, error) {
		text, err := readNumber(d)
		whole, bad := scaled(text, factor)
		switch {
		case err != nil || bad != nil:
			return value{}, cmp.Or(err, bad)
		case whole.CmpAbs(limit) >= 0:
			return value{}, errRange
		}
		return binary(whole.Mod(whole, wrap).FillBytes(make([]byte, wideBytes))), nil // That is two's complement.
	}
}

// timesOf counts whole steps since 1970.
func timesOf(step time.Duration) reader {
	return func(d *jx.Decoder) (value, error) {
		text, err := strictjson.Text(d)
		at, bad := parseTime(text)
		switch {
		case err != nil || bad != nil:
			return value{}, cmp.Or(bad, err)
		case step == day && (at.Unix()%daySeconds != 0 || at.Nanosecond() != 0), int64(at.Nanosecond())%int64(step) != 0:
			return value{}, errChanged
		case step == day:
			return number(at.Unix() / daySeconds), nil
		case step == time.Microsecond:
			return number(at.UnixMicro()), nil
		case at.Before(firstNano) || at.After(lastNano):
			return value{}, errRange
		}
		return number(at.UnixNano()), nil
	}
}

const day, daySeconds = 24 * time.Hour, 24 * 60 * 60

// parseTime takes one with no zone to be in UTC.
func parseTime(text []byte) (at time.Time, err error) {
	const toNanoseconds = len("2024-03-08T1:00:00.000000001")
	if len(text) > toNanoseconds && belowNanosecond.Match(text[len(time.DateTime)-1:]) {
		return at, errChanged
	}
	if len(text) >= len(time.DateTime) && text[len(time.DateOnly)] == 'T' && at.UnmarshalText(text) == nil {
		return at, nil
	}
	tidy := strings.Replace(strings.ToUpper(string(text)), " ", "T", 1) // RFC 3339 allows t, z and a space, and Go does not.
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04:05Z07", "2006-01-02T15:04:05Z0700", time.DateOnly} {
		if at, err = time.Parse(layout, tidy); err == nil {
			return at, nil
		}
	}
	return at, errors.New(`it must be written like "2024-03-08T10:00:00Z" or "2024-03-08"`)
}
