package server

// DuckDB skips rows by a file's statistics, page index and Bloom filters, and has no switch for all of them.
// They can be false, and most writers leave NaN out of them. So a server answers only from files that it wrote.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/source"
)

// rewrite makes a replica's own file from fetched, a SELECT of the one at path. That decodes every value, so it also finds a file that was damaged before it was published.
func (e *engine) rewrite(ctx context.Context, r *replica, path, fetched, own string) error {
	conn, err := e.checker.Connect()
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := checkDecimals(ctx, conn, path); err != nil {
		return err
	}
	r.Audited = true
	// A row group is held in memory, so its size must not depend on how wide the rows are.
	// With version 2's encodings, times and ids take less room, and are read sooner.
	// Under the first version of GeoParquet, a geometry's type would depend on its values.
	if err := conn.Exec(ctx, "COPY ("+fetched+") TO "+duck.Text(own)+" (ROW_GROUP_SIZE_BYTES '64MiB', PARQUET_VERSION v2, USE_TMP_FILE false, GEOPARQUET_VERSION 'V2')"); err != nil {
		return err
	}
	before, err := conn.Describe(ctx, fetched)
	if err != nil {
		return err
	}
	after, err := conn.Describe(ctx, fromPaths(own))
	if err != nil {
		return err
	}
	if !slices.Equal(before, after) {
		return fmt.Errorf("it has the columns %q, which DuckDB can save only as %q", before, after)
	}
	file, err := os.Open(own)
	if err != nil {
		return err
	}
	r.SHA256, err = source.SHA256(file)
	return errors.Join(err, file.Chmod(0o600), file.Sync(), file.Close())
}

// checkDecimals refuses those that DuckDB would round to doubles.
func checkDecimals(ctx context.Context, conn *duck.Conn, path string) error {
	sql := "SELECT name FROM parquet_schema(" + duck.Text(path) + ") WHERE duckdb_type = 'DOUBLE' AND (converted_type = 'DECIMAL' OR logical_type LIKE 'Decimal%')"
	return conn.Texts(ctx, sql, nil, func(row []*string) error {
		return fmt.Errorf("its column or field %q is a decimal of over 38 digits, which could only be read rounded: save it with fewer, or as text", *row[0])
	})
}
