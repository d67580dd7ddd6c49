package lake

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/big"
	"time"

	"github.com/apache/iceberg-go"

	"github.com/tidemark/tidemark/internal/sql/schema"
)

// icebergEntry is what is kept of a manifest's line: a data file, or a file of deletes.
type icebergEntry struct {
	path, uri             string
	bytes, rows, sequence int64
	// added is the id of the snapshot that added it, which a rewritten manifest keeps.
	added int64
	// partition is the same for files with one spec and the same values. It is never empty.
	partition string
	scope     scope
	// identities are the partition's values that are columns' own, by the column's id.
	identities map[int]Value
	// least and most bound the time column.
	least, most []byte
	delete      *Delete
}

// The ids of the columns in a file of position deletes.
const deletedPathID, deletedPositionID = 2147483546, 2147483545

func (l *icebergLog) readManifest(ctx context.Context, manifest iceberg.ManifestFile) (entries []*icebergEntry, err error) {
	defer survive(&err)
	if len(manifest.KeyMetadata()) > 0 {
		return nil, unsupported("encryption")
	}
	spec, err := l.metadata.spec(int(manifest.PartitionSpecID()))
	if err != nil {
		return nil, err
	}
	text, err := l.readFile(ctx, manifest.FilePath())
	if err != nil {
		return nil, err
	}
	if int64(len(text)) != manifest.Length() { // Avro that is cut between two blocks passes for a shorter list.
		return nil, fmt.Errorf("it has %d bytes, and should have %d", len(text), manifest.Length())
	}
	if text, err = withStrictNames(text); err != nil {
		return nil, err
	}
	reader, err := iceberg.NewManifestReader(manifest, bytes.NewReader(text))
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	timeID := l.time.in(l.table).ID
	for {
		line, err := reader.ReadEntry()
		switch {
		case errors.Is(err, io.EOF):
			return entries, nil
		case err != nil:
			return nil, err
		case line.Status() == iceberg.EntryStatusDELETED:
			continue
		}
		e, err := l.entryOf(line, spec, timeID)
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
}

func (l *icebergLog) entryOf(line iceberg.ManifestEntry, spec icebergSpec, timeID int) (_ *icebergEntry, err error) {
	file := line.DataFile()
	isVector := file.FileFormat() == iceberg.PuffinFile && file.ContentType() == iceberg.EntryContentPosDeletes
	switch {
	case len(file.KeyMetadata()) > 0:
		return nil, unsupported("encryption")
	case file.FileFormat() != iceberg.ParquetFile && !isVector:
		return nil, unsupported("%s files", file.FileFormat())
	case line.SequenceNum() < 0 && l.metadata.Format > 1:
		return nil, fmt.Errorf("%q has no sequence number", file.FilePath())
	}
	e := &icebergEntry{path: file.FilePath(), bytes: file.FileSizeBytes(), rows: file.Count(), sequence: line.SequenceNum(), added: line.SnapshotID()}
	if e.uri, err = l.uriOf(e.path); err != nil {
		return nil, err
	}
	isPartitioned := e.setPartition(spec, file.Partition())
	switch file.ContentType() {
	case iceberg.EntryContentData:
		e.scope.path = e.path
		if timeID != 0 {
			e.least, e.most = file.LowerBoundValues()[timeID], file.UpperBoundValues()[timeID]
		}
	case iceberg.EntryContentEqDeletes:
		e.delete = &Delete{Kind: byValue, Path: e.path, URI: e.uri, Bytes: e.bytes, Equal: file.EqualityFieldIDs()}
		if len(e.delete.Equal) == 0 {
			return nil, fmt.Errorf("%q has no equality ids", e.path)
		}
		if isPartitioned {
			e.scope.partition = e.partition
		}
	case iceberg.EntryContentPosDeletes:
		return e, e.setPositions(file, isVector)
	}
	return e, nil
}

func (e *icebergEntry) setPartition(spec icebergSpec, values map[int]any) (isPartitioned bool) {
	e.partition = fmt.Sprint(spec.ID)
	for i, field := range spec.Fields {
		if field.ID == 0 { // The first format numbered them by their places.
			field.ID = iceberg.PartitionDataIDStart + i
		}
		given, has := values[field.ID]
		value := icebergValue(given)
		given = widest(given, field.Transform == "identity")
		e.partition += fmt.Sprintf(" %t%q", value.Null, fmt.Sprint(given))
		isPartitioned = isPartitioned || field.Transform != "void"
		if field.Transform != "identity" {
			continue
		}
		if e.identities == nil {
			e.identities = map[int]Value{}
		}
		if !has {
			value = Value{Unread: true}
		}
		e.identities[field.Source] = value
	}
	return isPartitioned
}

// widest returns a partition's value in a form that is the same before and after its column is promoted.
func widest(v any, isIdentity bool) any {
	switch v := v.(type) {
	case float32:
		return float64(v)
	case []byte:
		return string(v)
	case iceberg.Date:
		if isIdentity {
			return v.ToTime().UnixMicro()
		}
		return int32(v) // Writers differ in whether a day is a date or an integer.
	}
	return v
}

func icebergValue(v any) Value {
	switch v := v.(type) {
	case nil:
		return Value{Null: true}
	case string, bool, int, int32, int64, iceberg.DecimalLiteral:
		return Value{Text: fmt.Sprint(v)}
	case iceberg.Date:
		return Value{Text: v.ToTime().Format(time.DateOnly)}
	case iceberg.Timestamp:
		return Value{Text: v.ToTime().Format("2006-01-02 15:04:05.999999")}
	}
	return Value{Unread: true}
}

func (e *icebergEntry) setPositions(file iceberg.DataFile, isVector bool) error {
	e.delete = &Delete{Kind: byPosition, Path: e.path, URI: e.uri, Bytes: e.bytes}
	least, most := file.LowerBoundValues()[deletedPathID], file.UpperBoundValues()[deletedPathID]
	switch only := file.ReferencedDataFile(); {
	case only != nil:
		e.scope.path = *only
	case len(least) > 0 && bytes.Equal(least, most):
		e.scope.path = string(least)
	default:
		e.scope.partition = e.partition
	}
	if !isVector {
		return nil
	}
	if e.scope.path == "" || file.ContentOffset() == nil || file.ContentSizeInBytes() == nil {
		return fmt.Errorf("the deletion vector in %q lacks its data file, offset or size", e.path)
	}
	e.delete = &Delete{Kind: byVector, Path: e.path, URI: e.uri, Offset: *file.ContentOffset(), Bytes: *file.ContentSizeInBytes(), Rows: e.rows}
	return nil
}

// times is nil if the writer kept no bounds.
func (e *icebergEntry) times(column Field, unit schema.Unit) *schema.Range {
	switch width := len(e.least); {
	case width != len(e.most), width != 4 && width != 8:
		return nil
	case column.Type == "DATE", schema.IsTemporal(column.Type) && width == 4: // A date may have been promoted.
		unit = schema.Days
	case schema.IsTemporal(column.Type):
		unit = schema.Microseconds
	case !schema.IsInteger(column.Type):
		return nil
	}
	number := func(b []byte) *big.Int {
		if len(b) == 4 {
			return big.NewInt(int64(int32(binary.LittleEndian.Uint32(b))))
		}
		return big.NewInt(int64(binary.LittleEndian.Uint64(b)))
	}
	return new(unit.Range(number(e.least), number(e.most)))
}
