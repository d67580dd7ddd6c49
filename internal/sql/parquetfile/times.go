package parquetfile

import (
	"encoding/binary"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
)

// Times returns the range that the statistics give a column of one of DuckDB's types, if each row group has them.
func (f *Footer) Times(column, kind string, unit schema.Unit) (_ schema.Range, known bool) {
	if !schema.IsInteger(kind) {
		unit = f.unitOf(column)
	}
	times := schema.NoTimes
	for i := range f.RowGroups {
		group := &f.RowGroups[i]
		if group.NumRows == 0 {
			continue
		}
		at := slices.IndexFunc(group.Columns, func(c columnChunk) bool {
			return len(c.MetaData.PathInSchema) == 1 && duck.Fold(c.MetaData.PathInSchema[0]) == duck.Fold(column)
		})
		if at < 0 || unit == "" {
			return times, false
		}
		// The older fields Min and Max are in an order that each writer chose.
		chunk := &group.Columns[at].MetaData
		least, most := integerOf(chunk.Statistics.MinValue, chunk.Type, kind), integerOf(chunk.Statistics.MaxValue, chunk.Type, kind)
		if least == nil || most == nil || least.Cmp(most) > 0 {
			return times, false
		}
		times = times.With(unit.Range(least, most))
	}
	return times, true
}

// unitOf returns what a date or a timestamp counts, or nothing if it is stored in another way, such as INT96.
func (f *Footer) unitOf(column string) schema.Unit {
	for _, e := range f.columns() {
		if duck.Fold(e.Name) != duck.Fold(column) {
			continue
		}
		if stamp, is := e.LogicalType.Value.(*format.TimestampType); is && stamp.Unit.Value != nil {
			return timestampUnits[stamp.Unit.Value.Duration()]
		}
		return convertedUnits[e.ConvertedType.V]
	}
	return ""
}

var (
	timestampUnits = map[time.Duration]schema.Unit{time.Millisecond: schema.Milliseconds, time.Microsecond: schema.Microseconds, time.Nanosecond: schema.Nanoseconds}
	convertedUnits = map[deprecated.ConvertedType]schema.Unit{deprecated.Date: schema.Days, deprecated.TimestampMillis: schema.Milliseconds, deprecated.TimestampMicros: schema.Microseconds}
)

// integerOf returns a statistic's value, or nil if it has none that counts time.
func integerOf(b []byte, stored format.Type, kind string) *big.Int {
	if (stored != format.Int32 || len(b) != 4) && (stored != format.Int64 || len(b) != 8) {
		return nil
	}
	var padded [8]byte
	spare := 64 - 8*copy(padded[:], b)
	unsigned := binary.LittleEndian.Uint64(padded[:])
	if strings.HasPrefix(kind, "U") {
		return new(big.Int).SetUint64(unsigned)
	}
	n := int64(unsigned<<spare) >> spare
	// DuckDB writes infinity as the largest number.
	if infinity := int64(1<<63-1) >> spare; schema.IsTemporal(kind) && (n == infinity || n <= -infinity) {
		return nil
	}
	return big.NewInt(n)
}
