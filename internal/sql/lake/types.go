package lake

// A file may store a column in another type than its table's: the column was promoted, or the file was adopted as it was.
// DuckDB's CAST would round, or read escapes. So only the pairs that are listed here are read.

import (
	"fmt"
	"math/big"
	"regexp"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/parquetfile"
	"github.com/tidemark/tidemark/internal/sql/schema"
)

// conversion is SQL that has a value as its first argument, and the wanted type as its second.
type conversion string

const (
	// byCast is for pairs in which a cast changes no value, though it may fail.
	byCast conversion = "CAST(%[1]s AS %[2]s)"
	// ifExact fails at a value that a cast would change.
	ifExact conversion = "CASE WHEN cast_to_type(CAST(%[1]s AS %[2]s), %[1]s) IS NOT DISTINCT FROM %[1]s THEN CAST(%[1]s AS %[2]s) " +
		"ELSE error('a stored ' || typeof(%[1]s) || ' has a value that its column, a %[2]s, would round') END"
	// byCutting keeps a time in its own microsecond, as writers' statistics do. DuckDB takes the two extreme numbers for infinities.
	byCutting conversion = "CAST(CASE WHEN %[1]s = 'infinity' THEN TIMESTAMP '2262-04-11 23:47:16.854775' WHEN %[1]s = '-infinity' THEN TIMESTAMP '1677-09-21 00:12:43.145224' " +
		"ELSE make_timestamp(epoch_ns(%[1]s) // 1000 - CAST(epoch_ns(%[1]s) %% 1000 < 0 AS BIGINT)) END AS %[2]s)"
	byDecoding conversion = "decode(%[1]s)"
	byEncoding conversion = "encode(CAST(%[1]s AS VARCHAR))"
)

type conversionsFrom map[parquetfile.Kind]conversion

var (
	toInteger   = conversionsFrom{parquetfile.Integer: byCast, parquetfile.Decimal: ifExact, parquetfile.Float: ifExact}
	toTimestamp = conversionsFrom{parquetfile.Timestamp: byCast, parquetfile.Date: byCast, parquetfile.Nanoseconds: byCutting}
)

// conversions are by the wanted type, without any digits and scale.
var conversions = map[string]conversionsFrom{
	"BOOLEAN":      {parquetfile.Boolean: byCast},
	"TINYINT":      toInteger,
	"SMALLINT":     toInteger,
	"INTEGER":      toInteger,
	"BIGINT":       toInteger,
	"DECIMAL":      {parquetfile.Decimal: ifExact, parquetfile.Integer: byCast},
	"FLOAT":        {parquetfile.Float: ifExact, parquetfile.Integer: ifExact},
	"DOUBLE":       {parquetfile.Float: byCast, parquetfile.Integer: ifExact},
	"DATE":         {parquetfile.Date: byCast},
	"TIME":         {parquetfile.TimeOfDay: byCast},
	"TIMESTAMP":    toTimestamp,
	schema.Instant: toTimestamp,
	"VARCHAR":      {parquetfile.Text: byCast, parquetfile.Bytes: byDecoding},
	"BLOB":         {parquetfile.Bytes: byCast, parquetfile.UUID: byCast, parquetfile.Text: byEncoding},
	"UUID":         {parquetfile.UUID: byCast, parquetfile.Bytes: byCast},
}

// convertValue returns SQL for a field with no others in it, in the wanted type.
func convertValue(value string, have parquetfile.Field, want Field) (string, error) {
	if have.Kind == parquetfile.Null {
		return want.null(), nil
	}
	family, _, _ := strings.Cut(want.Type, "(")
	how, listed := conversions[family][have.Kind]
	if !listed {
		return "", unsupported("a file that stores the %s %q as %s", want.Type, want.Name, have.Kind)
	}
	return fmt.Sprintf(string(how), value, want.Type), nil
}

// sql returns a partition's value in a field's type.
func (v Value) sql(want Field) (string, error) {
	switch {
	case v.Null:
		return want.null(), nil
	case v.Unread:
		return "", unsupported("a partition's value of the type %s that its file lacks (in %q)", want.Type, want.Name)
	case !isExactly(v.Text, want.Type):
		return "", fmt.Errorf("its partition's value %.100q is no %s, as %q is", v.Text, want.Type, want.Name)
	}
	return fmt.Sprintf(string(byCast), duck.Text(v.Text), want.sqlType()), nil
}

var dateAlone = regexp.MustCompile(`^[+-]?\d+-\d+-\d+$`)

// isExactly reports whether a cast of a text would drop none of it.
func isExactly(text, kind string) bool {
	var digits, scale int64
	if _, err := fmt.Sscanf(kind, "DECIMAL(%d,%d)", &digits, &scale); err != nil && !schema.IsInteger(kind) {
		return kind != "DATE" || dateAlone.MatchString(text)
	}
	number, isNumber := new(big.Rat).SetString(text)
	unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(min(scale, 38)), nil)
	return isNumber && number.Mul(number, new(big.Rat).SetInt(unit)).IsInt()
}
