package duck

import (
	"context"

	c "github.com/duckdb/duckdb-go-bindings"
)

// parameterTypes names each type by one that holds all of its values.
var parameterTypes = map[c.Type]string{
	c.TypeBoolean: "BOOLEAN", c.TypeTinyInt: "INTEGER", c.TypeUTinyInt: "INTEGER", c.TypeSmallInt: "INTEGER", c.TypeUSmallInt: "INTEGER",
	c.TypeInteger: "INTEGER", c.TypeUInteger: "BIGINT", c.TypeBigInt: "BIGINT",
	c.TypeUBigInt: "DECIMAL", c.TypeHugeInt: "DECIMAL", c.TypeUHugeInt: "DECIMAL", c.TypeDecimal: "DECIMAL",
	c.TypeFloat: "FLOAT", c.TypeDouble: "DOUBLE", c.TypeVarchar: "VARCHAR", c.TypeBlob: "BLOB", c.TypeUUID: "UUID",
	c.TypeDate: "DATE", c.TypeTime: "TIME", c.TypeInterval: "INTERVAL", c.TypeTimestampTZ: "TIMESTAMPTZ",
	c.TypeTimestamp: "TIMESTAMP", c.TypeTimestampS: "TIMESTAMP", c.TypeTimestampMS: "TIMESTAMP",
	c.TypeTimestampNS: "TIMESTAMP_NS", c.TypeTimestampTZNS: "TIMESTAMPTZ_NS",
}

func (conn *local) ParameterTypes(ctx context.Context, sql string) (map[string]string, error) {
	types := map[string]string{}
	return types, conn.prepared(ctx, sql, func(statement c.PreparedStatement) error {
		for i := range c.NParams(statement) {
			if kind := c.ParamLogicalType(statement, i+1); kind.Ptr != nil {
				types[c.ParameterName(statement, i+1)] = parameterType(kind)
			}
		}
		return nil
	})
}

// parameterType destroys kind.
func parameterType(kind c.LogicalType) string {
	defer c.DestroyLogicalType(&kind)
	if c.GetTypeId(kind) == c.TypeList {
		if item := parameterType(c.ListTypeChildType(kind)); item != "" {
			return item + "[]"
		}
	}
	return parameterTypes[c.GetTypeId(kind)]
}
