package catalog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/sql/split"
)

// Type is one of PostgreSQL's.
type Type struct {
	OID uint32
	// Name is as in pg_type, and Spelling as in SQL.
	Name, Spelling string
	// Size is in bytes, or -1 if it varies.
	Size int16
	// DuckDB are the types whose every value it holds. A parameter becomes the first.
	DuckDB []string
	// Array is the OID of its arrays, or 0 if lists of it are sent as JSON.
	Array uint32
	// Item is set for an array.
	Item *Type
}

var types = withArrays([]*Type{
	{pgtype.TextOID, "text", "text", -1, []string{"VARCHAR"}, pgtype.TextArrayOID, nil},
	{pgtype.VarcharOID, "varchar", "character varying", -1, []string{"VARCHAR"}, pgtype.VarcharArrayOID, nil},
	{pgtype.BPCharOID, "bpchar", "character", -1, []string{"VARCHAR"}, 0, nil},
	{pgtype.NameOID, "name", "name", 64, []string{"VARCHAR"}, 0, nil},
	{pgtype.BoolOID, "bool", "boolean", 1, []string{"BOOLEAN"}, pgtype.BoolArrayOID, nil},
	{pgtype.Int2OID, "int2", "smallint", 2, []string{"SMALLINT", "TINYINT", "UTINYINT"}, pgtype.Int2ArrayOID, nil},
	{pgtype.Int4OID, "int4", "integer", 4, []string{"INTEGER", "USMALLINT"}, pgtype.Int4ArrayOID, nil},
	{pgtype.Int8OID, "int8", "bigint", 8, []string{"BIGINT", "UINTEGER"}, pgtype.Int8ArrayOID, nil},
	{pgtype.OIDOID, "oid", "oid", 4, []string{"BIGINT"}, pgtype.OIDArrayOID, nil},
	{pgtype.NumericOID, "numeric", "numeric", -1, []string{"DECIMAL", "UBIGINT", "HUGEINT", "UHUGEINT", "BIGNUM"}, pgtype.NumericArrayOID, nil},
	{pgtype.Float4OID, "float4", "real", 4, []string{"FLOAT"}, pgtype.Float4ArrayOID, nil},
	{pgtype.Float8OID, "float8", "double precision", 8, []string{"DOUBLE"}, pgtype.Float8ArrayOID, nil},
	{pgtype.ByteaOID, "bytea", "bytea", -1, []string{"BLOB"}, pgtype.ByteaArrayOID, nil},
	{pgtype.UUIDOID, "uuid", "uuid", 16, []string{"UUID"}, pgtype.UUIDArrayOID, nil},
	{pgtype.DateOID, "date", "date", 4, []string{"DATE"}, pgtype.DateArrayOID, nil},
	{pgtype.TimeOID, "time", "time without time zone", 8, []string{"TIME"}, pgtype.TimeArrayOID, nil},
	{pgtype.TimestampOID, "timestamp", "timestamp without time zone", 8, []string{"TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS"}, pgtype.TimestampArrayOID, nil},
	{pgtype.TimestamptzOID, "timestamptz", "timestamp with time zone", 8, []string{"TIMESTAMPTZ", "TIMESTAMP WITH TIME ZONE"}, pgtype.TimestamptzArrayOID, nil},
	{pgtype.IntervalOID, "interval", "interval", 16, []string{"INTERVAL"}, pgtype.IntervalArrayOID, nil},
	{pgtype.JSONOID, "json", "json", -1, []string{"JSON"}, 0, nil},
	{pgtype.JSONBOID, "jsonb", "jsonb", -1, []string{"JSON"}, 0, nil},
})

func withArrays(types []*Type) []*Type {
	for _, item := range types {
		if item.Array != 0 {
			array := &Type{OID: item.Array, Name: "_" + item.Name, Spelling: item.Spelling + "[]", Size: -1, Item: item}
			for _, kind := range item.DuckDB {
				array.DuckDB = append(array.DuckDB, kind+"[]")
			}
			types = append(types, array)
		}
	}
	return types
}

// TypeByOID returns nil for a type that is not known here.
func TypeByOID(oid uint32) *Type {
	if i := slices.IndexFunc(types, func(t *Type) bool { return t.OID == oid }); i >= 0 {
		return types[i]
	}
	return nil
}

// TypeOf returns the type in which values of one of DuckDB's are sent. Where none keeps every digit, as for nanoseconds, that is text.
func TypeOf(kind string) *Type {
	if _, rest, _ := strings.Cut(kind, ")"); strings.HasPrefix(kind, "DECIMAL(") {
		kind = "DECIMAL" + rest
	}
	if i := slices.IndexFunc(types, func(t *Type) bool { return slices.Contains(t.DuckDB, kind) }); i >= 0 {
		return types[i]
	}
	if split.IsNested(kind) {
		return TypeByOID(pgtype.JSONOID)
	}
	return TypeByOID(pgtype.TextOID)
}

// Modifier returns PostgreSQL's number for a DECIMAL's precision and scale, and -1 for any other type.
func Modifier(kind string) int32 {
	var precision, scale int32
	if _, err := fmt.Sscanf(kind, "DECIMAL(%d,%d)", &precision, &scale); err != nil {
		return -1
	}
	return precision<<16 + scale + 4
}
