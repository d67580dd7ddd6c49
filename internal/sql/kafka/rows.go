package kafka

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/stream"
)

// Batch is the rows of some records.
type Batch struct {
	Rows stream.Rows
	// Bytes is the size of their JSON.
	Bytes int64
	// Unread are fields of the rows that are no columns.
	Unread stream.Unread
	// SetAside are the bad records that were passed, under a rule that says so. Under any other, Stopped is the one at Next.
	// A record that asks for other columns is Stopped under every rule, since it may be a row once the table has them.
	SetAside []*BadRecord
	Stopped  *BadRecord
	// Next is where to go on.
	Next Position
}

// BadRecord is one that is no row.
type BadRecord struct {
	*kgo.Record
	Why error
}

func (b *BadRecord) Error() string {
	return fmt.Sprintf("the record at offset %d of partition %d is no row: %v", b.Offset, b.Partition, b.Why)
}

// A batch ends early at these, since a fetch may have been compressed, and short records can stand for many NULLs.
const mostBatchBytes, mostBatchValues = 16 << 20, 4 << 20

// Rows reads the fetched records. Unread has the fields that earlier rows had.
func (f Fetched) Rows(h stream.Header, unread stream.Unread, setAside bool) Batch {
	b, row := Batch{Unread: unread, Next: f.At(f.To)}, h.NewRow()
	for _, record := range f.Records {
		if b.Bytes >= mostBatchBytes || b.Rows.Len()*len(h.Columns) >= mostBatchValues {
			b.Next = f.At(record.Offset)
			break
		}
		switch err := parse(h, row, record, &b.Unread); {
		case err == nil:
			h.Add(&b.Rows, row, len(f.Records))
		case setAside && len(Needs(h, [][]byte{jsonOf(record)})) == 0:
			b.SetAside = append(b.SetAside, &BadRecord{record, err})
		default:
			b.Stopped, b.Next = &BadRecord{record, err}, f.At(record.Offset)
			return b
		}
		b.Bytes += int64(len(record.Value))
	}
	return b
}

// Needs returns the fields that some records' JSON would add to a table's columns, or widen.
func Needs(h stream.Header, values [][]byte) []stream.Field {
	return slices.DeleteFunc(h.Infer(values), func(f stream.Field) bool {
		return !slices.ContainsFunc(h.Columns, func(c duck.Column) bool { return c.Name == f.Name }) && IsFull(h.Columns)
	})
}

// Values returns the records' JSON.
func (f Fetched) Values() [][]byte {
	values := make([][]byte, len(f.Records))
	for i, record := range f.Records {
		values[i] = jsonOf(record)
	}
	return values
}

// jsonOf drops a byte order mark, which .NET's writers of streams put first.
func jsonOf(record *kgo.Record) []byte { return bytes.TrimPrefix(record.Value, []byte("\uFEFF")) }

// The places of [OwnColumns].
const partitionAt, offsetAt, timeAt = 0, 1, 2

// endOfTime is the year 10000, in milliseconds.
const endOfTime = 253_402_300_800_000

func parse(h stream.Header, row stream.Row, record *kgo.Record, unread *stream.Unread) error {
	if len(record.Value) == 0 {
		return errors.New("it has no value, as a tombstone has none, and a table deletes no row by key")
	}
	with := *unread
	err := h.ParseRow(row, jsonOf(record), &with)
	switch fresh := with[len(*unread):]; {
	case err != nil:
		return err
	case row.Has(partitionAt) || row.Has(offsetAt) || row.Has(timeAt):
		return errors.New("it has a field with the name of one of the _kafka_ columns")
	case len(fresh) > 0 && IsFull(h.Columns):
		return fmt.Errorf("it has the new field %q, and the table is full: it may have %d columns, or fewer with long names", fresh[0], MostColumns)
	case slices.ContainsFunc(fresh, func(name string) bool { return !stream.CanName(name) }):
		return fmt.Errorf("a field's name has a control character, is not Unicode, or begins with %q", schema.OwnPrefix)
	}
	*unread = with
	row.Set(partitionAt, int64(record.Partition))
	row.Set(offsetAt, record.Offset)
	if millis := record.Timestamp.UnixMilli(); millis >= 0 && millis < endOfTime { // Kafka has -1 for none.
		row.Set(timeAt, record.Timestamp.UnixMicro())
	}
	return nil
}
