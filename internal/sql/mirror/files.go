package mirror

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"slices"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/sql/parquetfile"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/source"
)

// file is what is known of a file while it has a stamp.
type file struct {
	source.Entry
	schema.File
	// bytes is as in [schema.Content].
	bytes string
	etag  string
	// hashed says that it was read whole, so that bytes rests on no server's word.
	hashed bool
	rows   int64
	times  schema.Range
	// unnamed is DuckDB's name, in this file alone, for a column that was saved with none.
	unnamed string
	// blank says that it does not begin as Parquet does. It has no bytes yet, or is something else with no ending.
	blank bool
}

// mostNamed bounds the unreadable files that an error names.
const mostNamed = 10

// read describes a listing's data files, and opens only those with a new stamp.
func (p *pass) read(ctx context.Context, w *workshop, entries []source.Entry) ([]*file, error) {
	entries = slices.DeleteFunc(slices.Clone(entries), func(e source.Entry) bool { return !mayBeData(e) })
	files, errs := make([]*file, len(entries)), make([]error, len(entries))
	var readers errgroup.Group
	readers.SetLimit(max(8, runtime.GOMAXPROCS(0)))
	for i, e := range entries {
		if known := p.files[e.Name]; known != nil && !known.Fresh && known.Stamp == e.Stamp && (known.hashed || known.blank || !p.doubts(e, known.etag)) {
			files[i] = known
			continue
		}
		readers.Go(func() error {
			files[i], errs[i] = p.readFile(ctx, w, e)
			if err := errs[i]; errors.Is(err, fs.ErrNotExist) || errors.Is(err, source.ErrChanged) || err != nil && e.Fresh && p.cfg.Settle > 0 {
				errs[i] = fmt.Errorf("%w: %w", errUnsettled, err)
			}
			return nil
		})
	}
	_ = readers.Wait() // Each has kept its error.

	p.files = make(map[string]*file, len(files))
	var failures []error
	var last *file
	for i, f := range files {
		if errs[i] != nil {
			failures = append(failures, fmt.Errorf("cannot read %q: %w", p.folder.URI(entries[i].Name), errs[i]))
			continue
		}
		if last != nil && slices.Equal(f.Stored, last.Stored) { // Files are many, and their schemas few.
			f.Stored = last.Stored
		}
		p.files[f.Name], last = f, f
	}
	if more := len(failures) - mostNamed; more > 0 {
		failures = append(failures[:mostNamed], fmt.Errorf("and %d more", more))
	}
	return files, errors.Join(failures...)
}

func (p *pass) readFile(ctx context.Context, w *workshop, e source.Entry) (*file, error) {
	w.enter()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	opened, err := source.Open(ctx, p.folder.URI(e.Name))
	if err != nil {
		return nil, err
	}
	defer opened.Bytes.Close()
	if !opened.Resembles(e) { // It would be remembered under the stamp of other bytes.
		return nil, source.ErrChanged
	}
	f := &file{Entry: e, File: schema.File{Path: schema.InPath(e.Name)}, bytes: schema.ETagPrefix + opened.ETag, etag: opened.ETag, times: schema.NoTimes}
	if f.blank, err = isBlank(e.Name, opened); f.blank || err != nil {
		return f, err
	}
	if !utf8.ValidString(fmt.Sprint(e.Name, f.Path)) {
		return nil, errors.New("its path is not UTF-8")
	}
	// If it is overwritten after this, servers find other bytes. After the footer, they would find other columns.
	if f.hashed = !opened.Is(e) || p.doubts(e, opened.ETag); f.hashed {
		if f.bytes, err = nameBytes(opened); err != nil {
			return nil, err
		}
	}
	foot, err := parquetfile.ReadFooter(opened.Bytes, opened.Size)
	if err != nil || foot.IsVoid() {
		return f, err
	}
	f.rows = foot.Rows()
	return f, p.describe(ctx, w, f, foot, opened)
}

// describe finds a file's columns and times.
func (t *table) describe(ctx context.Context, w *workshop, f *file, foot *parquetfile.Footer, opened source.File) (err error) {
	if f.Stored, err = w.columns(ctx, foot); err != nil {
		return err
	}
	if i := foot.Unnamed(); i >= 0 && i < len(f.Stored) {
		f.unnamed = f.Stored[i].Name
	}
	if t.bounds.Time == "" || f.rows == 0 {
		return nil
	}
	column, unit := t.bounds.Time, t.bounds.unit()
	_, kind := f.Value(column)
	_, inPath := f.Constant(column)
	switch stated, known := foot.Times(column, kind, unit); {
	case !schema.IsInteger(kind) && !schema.IsTemporal(kind): // It has no times, or else the table's check will say so.
	case inPath:
		f.times, err = w.measure(ctx, f.File, nil, column, unit)
	case known:
		f.times = stated
	default:
		f.times, err = w.measure(ctx, f.File, io.NewSectionReader(opened.Bytes, 0, opened.Size), column, unit)
	}
	return err
}

func isBlank(name string, opened source.File) (bool, error) {
	if parquetName.MatchString(name) {
		return opened.Size == 0, nil
	}
	has, err := parquetfile.HasMagic(opened.Bytes, opened.Size)
	return !has, err
}
