package stream

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/apache/arrow-go/v18/parquet"
	pq "github.com/apache/arrow-go/v18/parquet/schema"

	"github.com/tidemark/tidemark/internal/sql/schema"
)

// kind is a type that a stream can have: how a value is read, and how it is stored so that DuckDB finds that type.
type kind struct {
	read     reader
	physical parquet.Type
	logical  pq.LogicalType
}

// wideBytes is the size of a UUID or a decimal, which holds mostDigits.
const wideBytes, mostDigits = 16, 38

const zoned, zonedNanos = schema.Instant, schema.NanoInstant

var (
	aliases = map[string]string{"INT": "INTEGER", "TEXT": "VARCHAR", "TIMESTAMPTZ": zoned}
	kinds   = map[string]kind{
		"VARCHAR":      {readText, parquet.Types.ByteArray, pq.StringLogicalType{}},
		"JSON":         {readJSON, parquet.Types.ByteArray, pq.JSONLogicalType{}},
		"UUID":         {readUUID, parquet.Types.FixedLenByteArray, pq.UUIDLogicalType{}},
		"BOOLEAN":      {readBoolean, parquet.Types.Boolean, pq.NoLogicalType{}},
		"DOUBLE":       {readDouble, parquet.Types.Double, pq.NoLogicalType{}},
		"DATE":         {timesOf(day), parquet.Types.Int32, pq.DateLogicalType{}},
		"TIMESTAMP":    {timesOf(time.Microsecond), parquet.Types.Int64, pq.NewTimestampLogicalType(false, pq.TimeUnitMicros)},
		zoned:          {timesOf(time.Microsecond), parquet.Types.Int64, pq.NewTimestampLogicalType(true, pq.TimeUnitMicros)},
		"TIMESTAMP_NS": {timesOf(time.Nanosecond), parquet.Types.Int64, pq.NewTimestampLogicalType(false, pq.TimeUnitNanos)},
		zonedNanos:     {timesOf(time.Nanosecond), parquet.Types.Int64, pq.NewTimestampLogicalType(true, pq.TimeUnitNanos)},
	}
	integerBits = map[string]int8{"TINYINT": 8, "SMALLINT": 16, "INTEGER": 32, "BIGINT": 64}
	decimalType = regexp.MustCompile(`^DECIMAL\(([1-9]\d?),(0|[1-9]\d?)\)$`)
)

// typeNamed returns a type as DuckDB writes it, and its kind. That has no reader if no stream can have the type.
func typeNamed(written string) (string, kind) {
	name := strings.ReplaceAll(strings.ToUpper(written), ", ", ",")
	name = cmp.Or(aliases[name], name)
	if signless, unsigned := strings.CutPrefix(name, "U"); integerBits[signless] != 0 {
		bits, physical := integerBits[signless], parquet.Types.Int32
		if bits == 64 {
			physical = parquet.Types.Int64
		}
		return name, kind{integersOf(int(bits), !unsigned), physical, pq.NewIntLogicalType(bits, !unsigned)}
	}
	if match := decimalType.FindStringSubmatch(name); match != nil {
		digits, _ := strconv.ParseInt(match[1], 10, 8) // Each is one or two digits.
		scale, _ := strconv.ParseInt(match[2], 10, 8)
		if scale <= digits && digits <= mostDigits {
			return name, kind{decimalsOf(int(digits), int(scale)), parquet.Types.FixedLenByteArray, pq.NewDecimalLogicalType(int32(digits), int32(scale))}
		}
	}
	return name, kinds[name]
}
