package dialect

import (
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/division"
)

// kind is the type of an expression. Rewriting gives each the DuckDB type that stands for its PostgreSQL one, so one name serves for both.
type kind struct {
	duck string
	// rounded marks a numeric whose digits PostgreSQL chooses for each value, as for a quotient. It is a DECIMAL or a DOUBLE here.
	rounded bool
	// padded marks a DECIMAL, or an array of them, that may end in zeros which PostgreSQL's value lacks, as coalesce(price, 0) does.
	padded bool
	// drifts marks a rounded one whose error may have grown by arithmetic, so that equal values differ.
	drifts bool
	// recut marks a rounded DECIMAL that is not just PostgreSQL's value cut to its places, since an operand was cut or padded.
	recut bool
	// object is regclass or the like for a BIGINT, or an array of them, whose text is the name of what has that number.
	object string
}

var (
	unknownKind = kind{}
	untypedKind = kind{duck: "a quoted literal"}
	foreignKind = kind{duck: "an expression that PostgreSQL lacks"}
	// wholeRowKind is that of a source's name. Its fields are left out.
	wholeRowKind = kind{duck: `STRUCT("whole row" INTEGER)`}
	nullKind     = kind{duck: `"NULL"`}

	booleanKind   = kind{duck: "BOOLEAN"}
	smallintKind  = kind{duck: "SMALLINT"}
	integerKind   = kind{duck: "INTEGER"}
	bigintKind    = kind{duck: "BIGINT"}
	hugeintKind   = kind{duck: "HUGEINT"}
	realKind      = kind{duck: "FLOAT"}
	doubleKind    = kind{duck: "DOUBLE"}
	inexactKind   = kind{duck: "DOUBLE", rounded: true, drifts: true}
	textKind      = kind{duck: "VARCHAR"}
	bytesKind     = kind{duck: "BLOB"}
	dateKind      = kind{duck: "DATE"}
	timestampKind = kind{duck: "TIMESTAMP"}
	instantKind   = kind{duck: "TIMESTAMP WITH TIME ZONE"}
	intervalKind  = kind{duck: "INTERVAL"}
)

// mostDigits is what a DECIMAL holds, and places how many of them a rounded one has after its point.
const mostDigits, places = division.MostDigits, division.Places

func decimalKind(width, scale int) kind {
	return kind{duck: fmt.Sprintf("DECIMAL(%d,%d)", width, scale)}
}

func (k kind) roundedIf(rounded bool) kind {
	k.rounded = rounded
	return k
}

func (k kind) driftingIf(drifts bool) kind {
	k.drifts = drifts
	return k
}

// recutIf leaves a mark that it has.
func (k kind) recutIf(recut bool) kind {
	k.recut = k.recut || recut && k.isCut()
	return k
}

// roundedLike gives it the marks of another's rounding.
func (k kind) roundedLike(other kind) kind {
	k.rounded, k.drifts, k.recut = other.rounded, other.drifts, other.recut
	return k
}

// isOnlyCut reports whether it is PostgreSQL's value, cut as [division.Divider.Divide] cuts one.
// Equal values are then equal here, and it lies on the right side of any short number.
func (k kind) isOnlyCut() bool { return k.isCut() && !k.drifts && !k.recut }

// isCut reports whether it is a DECIMAL that may hold only the first places of a quotient.
func (k kind) isCut() bool {
	if !k.rounded || !k.isDecimal() {
		return false
	}
	_, scale := k.digits()
	return scale >= places
}

// paddedIf leaves any other type than a DECIMAL or an array of them as it is.
func (k kind) paddedIf(padded bool) kind {
	k.padded = k.padded || padded && strings.HasPrefix(k.duck, "DECIMAL")
	return k
}

// class is a set of PostgreSQL's types.
type class uint32

const (
	int2 class = 1 << iota
	int4
	int8
	exact   // numeric, as a DECIMAL or as an integer that bigint cannot hold
	inexact // numeric, as a DOUBLE
	float4
	float8
	boolean
	text
	bytea
	date
	timestamp
	instant
	clock
	zonedClock
	interval
	json
	array
	record
	other
	untyped // A quoted literal or a parameter, which takes the type that its place needs.
	null
	unknown // DuckDB may know, but this package could not find out.

	integer  = int2 | int4 | int8
	numeric  = exact | inexact
	float    = float4 | float8
	number   = integer | numeric | float
	moment   = date | timestamp | instant
	anything = unknown - 1
)

var classes = map[string]class{
	"TINYINT": int2, "UTINYINT": int2, "SMALLINT": int2, "USMALLINT": int4, "INTEGER": int4, "UINTEGER": int8, "BIGINT": int8,
	"UBIGINT": exact, "HUGEINT": exact, "UHUGEINT": exact, "DECIMAL": exact, "FLOAT": float4, "DOUBLE": float8,
	"BOOLEAN": boolean, "VARCHAR": text, "ENUM": text, "BLOB": bytea, "JSON": json, "STRUCT": record, "TUPLE": record,
	"DATE": date, "TIME": clock, "TIME_NS": clock, "TIME WITH TIME ZONE": zonedClock, "INTERVAL": interval,
	"TIMESTAMP": timestamp, "TIMESTAMP_S": timestamp, "TIMESTAMP_MS": timestamp, "TIMESTAMP_NS": timestamp,
	"TIMESTAMP WITH TIME ZONE": instant, "TIMESTAMPTZ_NS": instant,
	untypedKind.duck: untyped, nullKind.duck: null, unknownKind.duck: unknown,
}

func (k kind) class() class {
	name, _, _ := strings.Cut(k.duck, "(")
	switch {
	case k.duck == inexactKind.duck && k.rounded:
		return inexact
	case strings.HasSuffix(k.duck, "]"):
		return array
	case classes[name] == 0:
		return other
	}
	return classes[name]
}

func (k kind) is(c class) bool { return k.class()&c != 0 }

// item returns the kind of an array's items.
func (k kind) item() kind {
	if !k.is(array) {
		return unknownKind
	}
	k.duck = k.duck[:strings.LastIndex(k.duck, "[")]
	return k
}

func (k kind) list() kind {
	k.duck += "[]"
	return k
}

// digits returns how many an integer or an exact numeric may have on each side of its point.
func (k kind) digits() (whole, scale int) {
	if _, err := fmt.Sscanf(k.duck, "DECIMAL(%d,%d)", &whole, &scale); err == nil {
		return whole - scale, scale
	}
	switch {
	case k.is(int2):
		return 5, 0
	case k.is(int4):
		return 10, 0
	case k.is(int8):
		return 19, 0
	case k.duck == "UBIGINT":
		return 20, 0
	}
	return mostDigits, 0
}

func (k kind) isDecimal() bool { return k.is(exact) && strings.HasPrefix(k.duck, "DECIMAL") }

// widest returns the one of PostgreSQL's integer types that holds some others.
func widest(c class) kind {
	switch {
	case c&int8 != 0:
		return bigintKind
	case c&int4 != 0:
		return integerKind
	}
	return smallintKind
}
