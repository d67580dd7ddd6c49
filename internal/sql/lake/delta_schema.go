package lake

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/parquetfile"
	"github.com/tidemark/tidemark/internal/sql/schema"
)

type deltaMetadata struct {
	ID               string
	Format           struct{ Provider string }
	SchemaString     string
	PartitionColumns []string
	Configuration    map[string]string

	time Field
}

// deltaType is a name, or an object for a type with others in it.
type deltaType struct {
	Type   string
	Fields []struct {
		Name     string
		Type     deltaType
		Metadata struct {
			ID     int    `json:"delta.columnMapping.id"`
			Stored string `json:"delta.columnMapping.physicalName"`
		}
	}
	ElementType, KeyType, ValueType *deltaType
}

func (t *deltaType) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		return json.Unmarshal(text, &t.Type)
	}
	type plain deltaType
	return json.Unmarshal(text, (*plain)(t))
}

var deltaTypes = map[string]string{
	"boolean": "BOOLEAN", "byte": "TINYINT", "short": "SMALLINT", "integer": "INTEGER", "long": "BIGINT", "float": "FLOAT", "double": "DOUBLE",
	"date": "DATE", "timestamp": schema.Instant, "timestamp_ntz": "TIMESTAMP", "string": "VARCHAR", "binary": "BLOB",
}

func (m *deltaMetadata) isPartition(column Field) bool {
	return slices.ContainsFunc(m.PartitionColumns, func(name string) bool { return duck.Fold(name) == duck.Fold(column.Name) })
}

func (m *deltaMetadata) columns(p *deltaProtocol) (*Columns, error) {
	mode := "none"
	if p == nil || p.MinReaderVersion == 2 || slices.Contains(p.ReaderFeatures, "columnMapping") {
		mode = strings.ToLower(cmp.Or(m.Configuration["delta.columnMapping.mode"], mode))
	}
	switch {
	case m.Format.Provider != "parquet":
		return nil, unsupported("%.100q files", m.Format.Provider)
	case mode != "none" && mode != "name" && mode != "id":
		return nil, unsupported("column mapping by %.100q", mode)
	}
	var root deltaType
	if err := json.Unmarshal([]byte(m.SchemaString), &root); err != nil {
		return nil, fmt.Errorf("its schema: %w", err)
	}
	whole, err := root.field("", mode)
	if err != nil {
		return nil, err
	}
	return newColumns(Columns{Fields: whole.Fields, ByID: mode == "id", PartitionFirst: true})
}

func (t *deltaType) field(name, mode string) (f Field, _ error) {
	f.Name = name
	switch decimal, isDecimal := decimalType(t.Type); {
	case t.Type == "struct":
		f.Nested = parquetfile.Struct
		for _, given := range t.Fields {
			member, err := given.Type.field(given.Name, mode)
			if err != nil {
				return f, err
			}
			member.Stored = []string{given.Name}
			if mode != "none" {
				member.ID, member.Stored = given.Metadata.ID, []string{given.Metadata.Stored}
			}
			if member.Stored[0] == "" {
				return f, fmt.Errorf("its field %q has no physical name", given.Name)
			}
			f.Fields = append(f.Fields, member)
		}
	case t.Type == "array" && t.ElementType != nil:
		element, err := t.ElementType.field("element", mode)
		f.Nested, f.Fields = parquetfile.List, []Field{element}
		return f, err
	case t.Type == "map" && t.KeyType != nil && t.ValueType != nil:
		key, badKey := t.KeyType.field("key", mode)
		value, badValue := t.ValueType.field("value", mode)
		f.Nested, f.Fields = parquetfile.Map, []Field{key, value}
		return f, cmp.Or(badKey, badValue)
	case isDecimal:
		f.Type = decimal
	default:
		if f.Type = deltaTypes[t.Type]; f.Type == "" {
			return f, unsupported("the type %.100s (in %q)", t.Type, name)
		}
	}
	return f, nil
}

// takeStats keeps what is needed of a file's statistics. They are optional, so any that cannot be read count as absent.
func (l *deltaLog) takeStats(f *deltaFile) {
	stats := struct {
		NumRecords           int64
		MinValues, MaxValues map[string]json.RawMessage
	}{NumRecords: -1}
	_ = json.Unmarshal([]byte(cmp.Or(f.Stats, f.ParsedStats)), &stats)
	f.rows, f.Stats, f.ParsedStats = stats.NumRecords, "", ""
	if l.metadata == nil || l.metadata.time.Type == "" {
		return
	}
	column := l.metadata.time
	least, most := strings.Trim(string(stats.MinValues[column.Stored[0]]), `"`), strings.Trim(string(stats.MaxValues[column.Stored[0]]), `"`)
	if l.metadata.isPartition(column) {
		least, _ = f.partitionValue(column)
		most = least
	}
	// Writers cut times down to the millisecond, which is all that a range has.
	parse, unit := millisOf, schema.Milliseconds
	if schema.IsInteger(column.Type) {
		parse, unit = func(text string) (*big.Int, bool) { return new(big.Int).SetString(text, 10) }, l.time.unit
	}
	first, hasFirst := parse(least)
	last, hasLast := parse(most)
	if hasFirst && hasLast {
		f.times = new(unit.Range(first, last))
	}
}

func millisOf(text string) (_ *big.Int, ok bool) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", time.DateTime + "Z07", time.DateTime, time.DateOnly} {
		if t, err := time.Parse(layout, text); err == nil {
			return big.NewInt(t.UnixMilli()), true
		}
	}
	return nil, false
}
