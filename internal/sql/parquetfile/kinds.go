package parquetfile

import (
	"time"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
)

// Kind is what the values of a field with no others in it mean, whatever their width.
type Kind string

// The kinds. Their values are for messages.
const (
	Null        Kind = "nulls"
	Boolean     Kind = "booleans"
	Integer     Kind = "integers"
	Float       Kind = "floats"
	Decimal     Kind = "decimals"
	Date        Kind = "dates"
	TimeOfDay   Kind = "times of day"
	Timestamp   Kind = "timestamps"
	Nanoseconds Kind = "timestamps in nanoseconds"
	Text        Kind = "text"
	// Bytes are not marked as text, or as anything else.
	Bytes Kind = "bytes"
	UUID  Kind = "UUIDs"
	Rare  Kind = "values of a rare type, such as geometries, intervals or times of day in nanoseconds"
)

func kindOf(e *format.SchemaElement) Kind {
	switch logical := e.LogicalType.Value.(type) {
	case nil:
		return olderKindOf(e)
	case *format.NullType:
		return Null
	case *format.IntType:
		return Integer
	case *format.Float16Type:
		return Float
	case *format.DecimalType:
		return Decimal
	case *format.DateType:
		return Date
	case *format.StringType, *format.EnumType, *format.JsonType:
		return Text
	case *format.UUIDType:
		return UUID
	case *format.TimeType:
		if !isNanoseconds(logical.Unit) {
			return TimeOfDay
		}
	case *format.TimestampType:
		if isNanoseconds(logical.Unit) {
			return Nanoseconds
		}
		return Timestamp
	}
	return Rare
}

func isNanoseconds(unit format.TimeUnit) bool {
	return unit.Value != nil && unit.Value.Duration() == time.Nanosecond
}

// olderKindOf is for a field with no logical type.
func olderKindOf(e *format.SchemaElement) Kind {
	kind, known := physicalKinds[e.Type.V]
	if e.ConvertedType.Valid {
		kind, known = convertedKinds[e.ConvertedType.V]
	}
	if !known || !e.Type.Valid {
		return Rare
	}
	return kind
}

var (
	physicalKinds = map[format.Type]Kind{
		format.Boolean: Boolean, format.Int32: Integer, format.Int64: Integer, format.Float: Float, format.Double: Float,
		format.ByteArray: Bytes, format.FixedLenByteArray: Bytes,
		format.Int96: Timestamp, // DuckDB cuts its time of day down to microseconds.
	}
	convertedKinds = map[deprecated.ConvertedType]Kind{
		deprecated.UTF8: Text, deprecated.Enum: Text, deprecated.Json: Text, deprecated.Decimal: Decimal, deprecated.Date: Date,
		deprecated.TimeMillis: TimeOfDay, deprecated.TimeMicros: TimeOfDay, deprecated.TimestampMillis: Timestamp, deprecated.TimestampMicros: Timestamp,
		deprecated.Int8: Integer, deprecated.Int16: Integer, deprecated.Int32: Integer, deprecated.Int64: Integer,
		deprecated.Uint8: Integer, deprecated.Uint16: Integer, deprecated.Uint32: Integer, deprecated.Uint64: Integer,
	}
)
