package lake

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/parquetfile"
	"github.com/tidemark/tidemark/internal/sql/source"
)

// Scratch has the files that a SELECT reads.
type Scratch struct {
	// Dir is one that DuckDB may read. Names there begin with a dot.
	Dir string
	// Progress, if set, is given each byte that is fetched.
	Progress io.Writer

	paths []string
}

// newPath is never used twice, since DuckDB remembers footers by path.
func (s *Scratch) newPath() string {
	s.paths = append(s.paths, filepath.Join(s.Dir, "."+rand.Text()))
	return s.paths[len(s.paths)-1]
}

// Close removes them.
func (s *Scratch) Close() {
	for _, path := range s.paths {
		_ = os.Remove(path) // Its folder's owner removes what is left.
	}
}

// Copy is a file that has been fetched.
type Copy struct {
	Path string
	// SHA256 is of the bytes that came, since a copy's footer may then be changed.
	SHA256 string
}

// fetch copies a Parquet file, which must have a size unless that is negative.
func (s *Scratch) fetch(ctx context.Context, uri string, size int64) (_ Copy, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("cannot read %q: %w", uri, err)
		}
	}()
	opened, err := source.Open(ctx, uri)
	if err != nil {
		return Copy{}, err
	}
	defer opened.Bytes.Close()
	if size >= 0 && opened.Size != size {
		return Copy{}, fmt.Errorf("it has %d bytes, and its table's log states %d", opened.Size, size)
	}
	own, err := os.OpenFile(s.newPath(), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return Copy{}, err
	}
	var from io.Reader = opened.Bytes
	if s.Progress != nil {
		from = io.TeeReader(from, s.Progress)
	}
	sum, err := source.SHA256(io.TeeReader(from, own))
	if err := errors.Join(err, own.Close()); err != nil {
		return Copy{}, err
	}
	return Copy{own.Name(), sum}, parquetfile.CheckPages(ctx, own.Name())
}

// Select fetches the file and its deletes. It returns a SELECT of its live rows in the table's columns, and the copy of the file itself.
// That must run in UTC, which is what both formats mean by an instant that was stored with no zone.
func (f *File) Select(ctx context.Context, s *Scratch) (sql string, fetched Copy, err error) {
	if fetched, err = s.fetch(ctx, f.URI, f.Bytes); err != nil {
		return "", Copy{}, err
	}
	if sql, err = f.selectFrom(ctx, s, fetched.Path); err != nil {
		return "", Copy{}, fmt.Errorf("%q: %w", f.URI, err)
	}
	return sql, fetched, nil
}

func (f *File) selectFrom(ctx context.Context, s *Scratch, path string) (string, error) {
	stored, err := openStored(path, "data", f.Columns)
	if err != nil {
		return "", err
	}
	if f.Rows >= 0 && stored.rows != f.Rows {
		return "", fmt.Errorf("it has %d rows, and its table's log states %d", stored.rows, f.Rows)
	}
	stored.members = f.members
	named, values := make([]string, len(f.Columns.Fields)), map[int]string{}
	for i, column := range f.Columns.Fields {
		if values[column.ID], err = f.value(stored, column); err != nil {
			return "", err
		}
		named[i] = values[column.ID] + " AS " + duck.Name(column.Name)
	}
	conditions, err := f.survival(ctx, s, values)
	return fmt.Sprintf("SELECT %s %s WHERE %s", strings.Join(named, ", "), stored.from, strings.Join(append(conditions, "true"), " AND ")), err
}

func (f *File) value(stored *storedFile, column Field) (string, error) {
	sql, found, err := stored.column(column)
	if shared, isShared := f.Partition[column.Name]; isShared && (f.Columns.PartitionFirst || !found && err == nil) {
		return shared.sql(column)
	}
	return sql, err
}

// LiveRows is their number, if the log says it. Otherwise those of [File.Select] must be counted.
func (f *File) LiveRows() (_ int64, known bool) {
	switch {
	case len(f.Deletes) == 0:
		return f.Rows, f.Rows >= 0
	case len(f.Deletes) == 1 && f.Deletes[0].Kind == byVector:
		return f.Rows - f.Deletes[0].Rows, f.Rows >= f.Deletes[0].Rows
	}
	return 0, false
}
