package mirror

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/source"
)

// A Parquet file is: magic, rows, metadata, the metadata's length, magic.
const (
	magic           = "PAR1"
	trailerBytes    = 8
	mostFooterBytes = 256 << 20
)

type footer struct {
	format.FileMetaData
	// raw is the file from its metadata on.
	raw []byte
}

func readAt(f source.File, offset, length int64) ([]byte, error) {
	b := make([]byte, length)
	_, err := io.ReadFull(io.NewSectionReader(f.Bytes, offset, length), b)
	return b, err
}

func readFooter(f source.File) (*footer, error) {
	notWhole := errors.New("it does not end as a Parquet file does, so it is cut short, still being written, encrypted or something else")
	if f.Size < trailerBytes {
		return nil, notWhole
	}
	trailer, err := readAt(f, f.Size-trailerBytes, trailerBytes)
	if err != nil {
		return nil, err
	}
	length := int64(binary.LittleEndian.Uint32(trailer)) + trailerBytes
	if string(trailer[4:]) != magic || length > f.Size {
		return nil, notWhole
	}
	if length > mostFooterBytes {
		return nil, fmt.Errorf("its footer is over the limit of %d MiB", mostFooterBytes>>20)
	}
	foot := new(footer)
	if foot.raw, err = readAt(f, f.Size-length, length); err != nil {
		return nil, err
	}
	if err := thrift.Unmarshal(new(thrift.CompactProtocol), foot.raw[:length-trailerBytes], &foot.FileMetaData); err != nil {
		return nil, fmt.Errorf("its footer is damaged: %w", err)
	}
	return foot, nil
}

func (f *footer) rows() (n int64) {
	for i := range f.RowGroups {
		n += f.RowGroups[i].NumRows
	}
	return n
}

// isVoid reports whether it has neither rows nor columns, as an empty data frame is saved.
func (f *footer) isVoid() bool { return f.NumRows == 0 && f.rows() == 0 && len(f.Schema) == 1 }

// times returns the range that the statistics give a column of one of DuckDB's types, if each row group has them.
func (f *footer) times(column, kind string, unit schema.Unit) (_ schema.Range, known bool) {
	if !schema.IsInteger(kind) {
		unit = f.unitOf(column)
	}
	times := schema.NoTimes
	for i := range f.RowGroups {
		group := &f.RowGroups[i]
		if group.NumRows == 0 {
			continue
		}
		at := slices.IndexFunc(group.Columns, func(c format.ColumnChunk) bool {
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
func (f *footer) unitOf(column string) schema.Unit {
	nested := 0 // Elements to come that are inside a column.
	for _, e := range f.Schema[min(1, len(f.Schema)):] {
		top := nested == 0
		nested = max(0, nested-1) + int(e.NumChildren.V)
		if !top || duck.Fold(e.Name) != duck.Fold(column) {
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
