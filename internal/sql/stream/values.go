package stream

// DuckDB's casts round 0.4 to an integer, and cut a time to a date. So each value is checked here first.

import (
	"cmp"
	"errors"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/strictjson"
)

// reader returns a value's text for a [Row].
type reader func(*jx.Decoder) (string, error)

const zoned = "TIMESTAMP WITH TIME ZONE"

var (
	aliases = map[string]string{"INT": "INTEGER", "TEXT": "VARCHAR", "TIMESTAMPTZ": zoned}
	readers = map[string]reader{
		"VARCHAR": readText, "UUID": readText, "BOOLEAN": readBoolean, "DOUBLE": readDouble, "JSON": readJSON,
		"DATE": timesOf(24 * time.Hour), "TIMESTAMP": timesOf(time.Microsecond), zoned: timesOf(time.Microsecond), "TIMESTAMP_NS": timesOf(time.Nanosecond),
	}
	decimalType = regexp.MustCompile(`^DECIMAL\([1-9]\d?,(0|[1-9]\d?)\)$`)
	// The lengths bound the work of reading it exactly.
	plainNumber = regexp.MustCompile(`^-?\d{1,99}(\.\d{1,99})?([eE][-+]?\d{1,3})?$`)
	// Go drops such digits of a time.
	belowNanosecond = regexp.MustCompile(`[.,]\d{9}0*[1-9]`)

	errChanged = errors.New("that type would change its value")
)

// typeNamed returns a type as DuckDB writes it, and its reader. That is nil if no stream can have the type.
func typeNamed(written string) (string, reader) {
	kind := strings.ReplaceAll(strings.ToUpper(written), ", ", ",")
	kind = cmp.Or(aliases[kind], kind)
	if schema.IsInteger(kind) {
		return kind, numbersOf(0)
	}
	if match := decimalType.FindStringSubmatch(kind); match != nil {
		scale, _ := strconv.Atoi(match[1]) // It is one or two digits.
		return kind, numbersOf(scale)
	}
	return kind, readers[kind]
}

func readText(d *jx.Decoder) (string, error) {
	text, err := strictjson.Text(d)
	return string(text), err
}

func readJSON(d *jx.Decoder) (string, error) {
	text, err := strictjson.Raw(d)
	return strings.TrimSpace(string(text)), err
}

func readBoolean(d *jx.Decoder) (string, error) {
	value, err := strictjson.Bool(d)
	return strconv.FormatBool(value), err
}

// readNumber also takes a string, which is how many producers keep every digit, or write NaN.
func readNumber(d *jx.Decoder) (string, error) {
	if d.Next() == jx.String {
		return readText(d)
	}
	text, err := strictjson.Number(d)
	return string(text), err
}

func readDouble(d *jx.Decoder) (string, error) {
	text, err := readNumber(d)
	value, bad := strconv.ParseFloat(text, 64)
	if bad != nil {
		return "", cmp.Or(err, errChanged)
	}
	return strconv.FormatFloat(value, 'g', -1, 64), err
}

// numbersOf reads numbers of up to so many decimal places. DuckDB itself refuses one that is too large.
func numbersOf(scale int) reader {
	return func(d *jx.Decoder) (string, error) {
		text, err := readNumber(d)
		if err != nil || !plainNumber.MatchString(text) {
			return "", cmp.Or(err, errChanged)
		}
		value, _ := new(big.Rat).SetString(text) // It is a plain number.
		if places, _ := value.FloatPrec(); places > scale {
			return "", errChanged
		}
		return value.FloatString(scale), nil
	}
}

// timesOf reads times that are whole steps. One with no zone is in UTC.
func timesOf(step time.Duration) reader {
	return func(d *jx.Decoder) (string, error) {
		text, err := readText(d)
		text = strings.Replace(strings.ToUpper(text), " ", "T", 1) // RFC 3339 allows t, z and a space, and Go does not.
		for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04:05Z07", "2006-01-02T15:04:05Z0700", time.DateOnly} {
			switch value, bad := time.Parse(layout, text); {
			case bad != nil:
			case !value.Truncate(step).Equal(value) || belowNanosecond.MatchString(text):
				return "", errChanged
			default:
				return value.UTC().Format("2006-01-02 15:04:05.999999999"), err
			}
		}
		return "", errors.New(`it must be written like "2024-03-08T10:00:00Z" or "2024-03-08"`)
	}
}
