package narrow

// This file works out constants. It reports false for any that DuckDB might round, refuse, or read in another way.

import (
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// values is all that one statement adds to its shape.
type values struct {
	literals   []literal
	parameters []syntax.Node
	now        time.Time
	zone       *scan.Zone
	inDialect  bool
}

// constant is a value that is not NULL. One of the class Text is a quoted literal, whose type comes from where it stands.
type constant struct {
	class scan.Class
	// n is in microseconds for any time, and has scale digits after its point.
	n     int64
	scale int
	text  string
	// isTyped is for text that is no quoted literal, and so stands only for text.
	isTyped bool
}

func (v *values) constant(n syntax.Node) (constant, bool) {
	switch n.Class() {
	case "CONSTANT":
		return v.literal(n)
	case "PARAMETER":
		return v.constant(v.filled(n))
	case "CAST":
		if value, ok := v.constant(n.Child("child")); ok {
			return v.cast(value, castType(n))
		}
	case "COLUMN_REF", "FUNCTION":
		if n.Function() == "||" && n.Len("arguments") == 2 {
			a, isFirst := v.constant(n.Arguments()[0])
			b, isSecond := v.constant(n.Arguments()[1])
			return constant{class: scan.Text, text: a.text + b.text, isTyped: true}, isFirst && isSecond && a.class == scan.Text && b.class == scan.Text
		}
		return v.time(n)
	}
	return constant{}, false
}

// filled returns a parameter's value, or nil if it has none. It returns any other expression as it is.
func (v *values) filled(n syntax.Node) syntax.Node {
	if n.Class() != "PARAMETER" {
		return n
	}
	if number := n.Parameter(); 1 <= number && number <= len(v.parameters) {
		return v.parameters[number-1]
	}
	return nil
}

// exactDigits is the most that a DOUBLE always holds.
const exactDigits = 15

func (v *values) literal(n syntax.Node) (constant, bool) {
	written := n.Child("literal")
	text := written.Text("text")
	if h, ok := n[holeField].(hole); ok {
		if h.number >= len(v.literals) {
			return constant{}, false
		}
		text = h.sign + v.literals[h.number].text
	}
	switch written.Text("kind") {
	case "STRING":
		return constant{class: scan.Text, text: text}, !strings.ContainsRune(text, 0)
	case "BOOLEAN":
		return boolean(text)
	case "INTEGER":
		return integer(text)
	case "NUMERIC":
		whole, fraction, _ := strings.Cut(text, ".")
		digits, err := strconv.ParseInt(whole+fraction, 10, 64)
		return constant{class: scan.Decimal, n: digits, scale: len(fraction)}, err == nil && len(whole+fraction) <= exactDigits
	}
	return constant{}, false
}

func boolean(text string) (constant, bool) {
	if text == "true" {
		return constant{class: scan.Boolean, n: 1}, true
	}
	return constant{class: scan.Boolean}, text == "false"
}

func integer(text string) (constant, bool) {
	n, err := strconv.ParseInt(text, 10, 64)
	return constant{class: scan.Integer, n: n}, err == nil
}

var castTypes = map[string]scan.Type{
	"boolean": scan.TypeOf("BOOLEAN"), "smallint": scan.TypeOf("SMALLINT"), "integer": scan.TypeOf("INTEGER"), "bigint": bigint,
	"varchar": scan.TypeOf("VARCHAR"), "text": scan.TypeOf("VARCHAR"), "date": date, "timestamp": timestamp, "timestamptz": instant, "timestamp with time zone": instant,
}

// castName returns the type that a cast gives, if that is just a name.
func castName(cast syntax.Node) string {
	if kind := cast.Child("type_expr"); kind.Len("children") == 0 {
		return duck.Fold(kind.Text("type_name"))
	}
	return ""
}

func castType(cast syntax.Node) scan.Type { return castTypes[castName(cast)] }

func (v *values) cast(value constant, to scan.Type) (_ constant, ok bool) {
	switch {
	case to.Class == scan.Text:
		value.isTyped = true
		return value, value.class == scan.Text
	case value.isTyped:
		return value, false
	case to.IsTime():
		return v.castTime(value, to.Class)
	case to.Class == scan.Boolean && value.class == scan.Text:
		return boolean(value.text)
	case to.Class == scan.Integer && value.class == scan.Text:
		value, ok = integer(value.text)
		return value, ok && fits(value.n, to)
	}
	return value, to.Class == scan.Integer && value.class == scan.Integer && fits(value.n, to)
}

func fits(n int64, t scan.Type) bool {
	if t.Unsigned {
		return n>>min(t.Bits, 63) == 0
	}
	return n>>(t.Bits-1) == n>>63
}

func tenTo(power int) int64 {
	n := int64(1)
	for range power {
		n *= 10
	}
	return n
}

// point is where a constant lies among the values of a type.
type point struct {
	cell       // the highest value that is not above it
	exact bool // whether it is that value
}

// locate takes a constant that is compared with some type but text.
func (v *values) locate(value constant, t scan.Type) (_ point, ok bool) {
	if value.class == scan.Text {
		if value, ok = v.cast(value, t); !ok {
			return point{}, false
		}
	}
	isNumber := value.class == scan.Integer || value.class == scan.Decimal
	times, over := int64(1), int64(1)
	switch {
	case t.Class == scan.Double && isNumber:
		return point{cell{float: float64(value.n) / float64(tenTo(value.scale))}, true}, -1<<53 <= value.n && value.n <= 1<<53
	case (t.Class == scan.Integer || t.Class == scan.Decimal) && isNumber:
		times, over = tenTo(t.Scale-value.scale), tenTo(value.scale-t.Scale)
	case t.IsTime() && value.isTime():
		if (value.class == scan.Instant) != (t.Class == scan.Instant) {
			// DuckDB converts the one with no zone. If that is the column, to convert the constant instead is right only away from a change of clocks.
			to, steady := scan.Instant, true
			if value.class == scan.Instant {
				to, steady = scan.Timestamp, v.zone.IsSteady(value.n)
			}
			if value, ok = v.castTime(value, to); !ok || !steady {
				return point{}, false
			}
		}
		if t == date {
			over = scan.Day
		}
	case t.Class != scan.Boolean || value.class != scan.Boolean:
		return point{}, false
	}
	return point{cell{n: scan.Widen(scan.FloorDiv(value.n, over)).Times(uint64(times))}, value.n%over == 0}, true
}
