package lake

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/apache/iceberg-go"

	"github.com/tidemark/tidemark/internal/sql/parquetfile"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/source"
)

// icebergMetadata has what a reader needs of a metadata file. The library's own type is in a package that brings a query engine with it.
type icebergMetadata struct {
	icebergState
	Format     int               `json:"format-version"`
	Location   string            `json:"location"`
	Properties map[string]string `json:"properties"`
	SchemaID   int               `json:"current-schema-id"`
	Schemas    []*iceberg.Schema `json:"schemas"`
	OnlySchema *iceberg.Schema   `json:"schema"`
	Specs      []icebergSpec     `json:"partition-specs"`
	Ancestors  []struct {
		Path string `json:"metadata-file"`
	} `json:"metadata-log"`
	Snapshots []icebergSnapshot `json:"snapshots"`

	// root is where the files below Location are now.
	root string
}

type icebergSnapshot struct {
	ID      int64             `json:"snapshot-id"`
	Parent  *int64            `json:"parent-snapshot-id"`
	List    string            `json:"manifest-list"`
	Key     string            `json:"key-id"`
	Summary map[string]string `json:"summary"`
}

// icebergState tells one commit from another. Its file's name does not: a table that is made again may have the same.
type icebergState struct {
	UUID       string `json:"table-uuid"`
	SnapshotID *int64 `json:"current-snapshot-id"`
	Updated    int64  `json:"last-updated-ms"`
}

// stamp is empty if the table's id is not known.
func (s icebergState) stamp() string {
	if s.UUID == "" {
		return ""
	}
	if s.SnapshotID == nil {
		s.SnapshotID = new(int64(noSnapshot))
	}
	return hashOf(s)
}

const noSnapshot = -1

// descendsFrom reports whether a metadata file is among those that it remembers having come from.
func (m *icebergMetadata) descendsFrom(name string) bool {
	for _, ancestor := range m.Ancestors {
		if strings.HasSuffix(ancestor.Path, "/"+name) {
			return true
		}
	}
	return false
}

type icebergSpec struct {
	ID     int              `json:"spec-id"`
	Fields []partitionField `json:"fields"`
}

type partitionField struct {
	ID        int    `json:"field-id"`
	Source    int    `json:"source-id"`
	Transform string `json:"transform"`
}

func readMetadata(ctx context.Context, uri string) (*icebergMetadata, error) {
	text, err := readAll(ctx, uri)
	if err != nil {
		return nil, err
	}
	m := new(icebergMetadata)
	err = json.Unmarshal(text, m)
	switch {
	case errors.As(err, new(*json.SyntaxError)): // A writer with a catalog writes it in place.
		return nil, fmt.Errorf("it is not whole JSON (%w), so perhaps %w", err, source.ErrChanged)
	case m.Format > 3:
		return nil, unsupported("Iceberg's format version %d", m.Format)
	case err != nil:
		return nil, err
	case m.Format < 1 || m.Location == "":
		return nil, errors.New("it lacks a format-version or a location")
	}
	m.Location = strings.TrimRight(m.Location, "/") + "/"
	// A table that was copied or moved still has its first place in each path.
	if c := (Commit{URI: uri}); c.home() != c.Folder() && m.Properties["write.metadata.path"] == "" {
		m.root = c.home()
	}
	return m, nil
}

// snapshot returns one whose manifest list can be read.
func (m *icebergMetadata) snapshot(id int64) (icebergSnapshot, error) {
	for _, s := range m.Snapshots {
		switch {
		case s.ID != id:
		case s.Key != "":
			return s, unsupported("encryption")
		case s.List == "":
			return s, unsupported("a snapshot with no manifest list")
		default:
			return s, nil
		}
	}
	return icebergSnapshot{}, fmt.Errorf("it lacks its snapshot %d", id)
}

func (m *icebergMetadata) spec(id int) (icebergSpec, error) {
	i := slices.IndexFunc(m.Specs, func(s icebergSpec) bool { return s.ID == id })
	if i < 0 {
		return icebergSpec{}, fmt.Errorf("its partition-specs lack number %d", id)
	}
	return m.Specs[i], nil
}

func (m *icebergMetadata) columns() (*Columns, error) {
	current := m.OnlySchema
	for _, s := range m.Schemas {
		if s != nil && s.ID == m.SchemaID {
			current = s
		}
	}
	if current == nil {
		return nil, fmt.Errorf("it lacks its current schema, %d", m.SchemaID)
	}
	var mapping []iceberg.MappedField
	if text := m.Properties["schema.name-mapping.default"]; text != "" {
		if err := json.Unmarshal([]byte(text), &mapping); err != nil {
			return nil, fmt.Errorf("its schema.name-mapping.default: %w", err)
		}
	}
	fields, err := icebergFields(current.Fields(), mapping)
	if err != nil {
		return nil, err
	}
	return newColumns(Columns{Fields: fields, ByID: true})
}

var icebergTypes = map[string]string{
	"boolean": "BOOLEAN", "int": "INTEGER", "long": "BIGINT", "float": "FLOAT", "double": "DOUBLE", "date": "DATE", "time": "TIME",
	"timestamp": "TIMESTAMP", "timestamptz": schema.Instant, "string": "VARCHAR", "uuid": "UUID", "binary": "BLOB",
}

func icebergFields(given []iceberg.NestedField, mapping []iceberg.MappedField) (fields []Field, err error) {
	for _, g := range given {
		if g.InitialDefault != nil {
			return nil, unsupported("an initial default (in %q)", g.Name)
		}
		var mapped iceberg.MappedField
		if i := slices.IndexFunc(mapping, func(m iceberg.MappedField) bool { return m.FieldID != nil && *m.FieldID == g.ID }); i >= 0 {
			mapped = mapping[i]
		}
		f := Field{ID: g.ID, Name: g.Name, Stored: mapped.Names}
		switch kind := g.Type.(type) {
		case iceberg.NestedType:
			f.Nested = parquetfile.Nesting(kind.Type())
			f.Fields, err = icebergFields(kind.Fields(), mapped.Fields)
		case iceberg.FixedType:
			f.Type = "BLOB"
		case iceberg.DecimalType:
			f.Type, _ = decimalType(kind.String())
		default:
			if f.Type = icebergTypes[fmt.Sprint(kind)]; f.Type == "" {
				err = unsupported("the type %v (in %q)", kind, g.Name)
			}
		}
		if err != nil {
			return nil, err
		}
		fields = append(fields, f)
	}
	return fields, nil
}
