package mirror

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"runtime"
	"slices"
	"strings"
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
	rows  int64
	times schema.Range
	// blank says that it does not begin as Parquet does. It has no bytes yet, or is something else with no ending.
	blank bool
}

// noETag takes in the placeholder that some servers give to each file that was not written through them.
var noETag = regexp.MustCompile(`^0*(-\d+)?$`)

// mostNamed bounds the unreadable files that an error names.
const mostNamed = 10

// read describes a listing's data files, and opens only those with a new stamp.
func (t *table) read(ctx context.Context, w *workshop, entries []source.Entry) ([]*file, error) {
	entries = slices.DeleteFunc(slices.Clone(entries), func(e source.Entry) bool { return !mayBeData(e) })
	files, errs := make([]*file, len(entries)), make([]error, len(entries))
	var readers errgroup.Group
	readers.SetLimit(max(8, runtime.GOMAXPROCS(0)))
	for i, e := range entries {
		if known := t.files[e.Name]; known != nil && !known.Fresh && known.Stamp == e.Stamp {
			files[i] = known
			continue
		}
		readers.Go(func() error {
			files[i], errs[i] = t.readFile(ctx, w, e)
			if err := errs[i]; errors.Is(err, fs.ErrNotExist) || errors.Is(err, source.ErrChanged) || err != nil && e.Fresh && t.cfg.Settle > 0 {
				errs[i] = fmt.Errorf("%w: %w", errUnsettled, err)
			}
			return nil
		})
	}
	_ = readers.Wait() // Each has kept its error.

	t.files = make(map[string]*file, len(files))
	var failures []error
	var last *file
	for i, f := range files {
		if errs[i] != nil {
			failures = append(failures, fmt.Errorf("cannot read %q: %w", t.folder.URI(entries[i].Name), errs[i]))
			continue
		}
		if last != nil && slices.Equal(f.Stored, last.Stored) { // Files are many, and their schemas few.
			f.Stored = last.Stored
		}
		t.files[f.Name], last = f, f
	}
	if more := len(failures) - mostNamed; more > 0 {
		failures = append(failures[:mostNamed], fmt.Errorf("and %d more", more))
	}
	return files, errors.Join(failures...)
}

func (t *table) readFile(ctx context.Context, w *workshop, e source.Entry) (*file, error) {
	w.enter()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	opened, err := source.Open(ctx, t.folder.URI(e.Name))
	if err != nil {
		return nil, err
	}
	defer opened.Bytes.Close()
	if !opened.Is(e) { // It would be remembered under the stamp of other bytes.
		return nil, source.ErrChanged
	}
	f := &file{Entry: e, File: schema.File{Path: schema.InPath(e.Name)}, bytes: schema.ETagPrefix + opened.ETag, times: schema.NoTimes}
	if f.blank, err = isBlank(e.Name, opened); f.blank || err != nil {
		return f, err
	}
	if !utf8.ValidString(fmt.Sprint(e.Name, f.Path)) {
		return nil, errors.New("its path is not UTF-8")
	}
	// If it is overwritten after this, servers find other bytes. After the footer, they would find other columns.
	if noETag.MatchString(opened.ETag) {
		if f.bytes, err = source.SHA256(opened.Bytes); err != nil {
			return nil, err
		}
	}
	foot, err := parquetfile.ReadFooter(opened.Bytes, opened.Size)
	if err != nil || foot.IsVoid() {
		return f, err
	}
	f.rows = foot.Rows()
	return f, t.describe(ctx, w, f, foot, opened)
}

// describe finds a file's columns and times.
func (t *table) describe(ctx context.Context, w *workshop, f *file, foot *parquetfile.Footer, opened source.File) (err error) {
	if f.Stored, err = w.columns(ctx, foot); err != nil || t.bounds.Time == "" || f.rows == 0 {
		return err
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

// checkETags refuses an object that has changed and kept its ETag. Servers would take their old copies for it.
func (p *pass) checkETags() error {
	for _, f := range p.data {
		if line, had := p.segments[f.Name]; had && line.Bytes != 0 && line.Bytes != f.Size && strings.HasPrefix(f.bytes, schema.ETagPrefix) && !p.removes(f.Name) {
			return fmt.Errorf("%q has another size and the same ETag, so its server's ETags do not name bytes: write it under a new name", p.folder.URI(f.Name))
		}
	}
	return nil
}

func isBlank(name string, opened source.File) (bool, error) {
	if parquetName.MatchString(name) {
		return opened.Size == 0, nil
	}
	has, err := parquetfile.HasMagic(opened.Bytes, opened.Size)
	return !has, err
}
