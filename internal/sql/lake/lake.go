// Package lake reads Iceberg and Delta tables: which files a commit has, and which rows and columns of each count.
//
//	Head ─▶ Commit ─▶ Reader.Read ─▶ File ─▶ File.Select ─▶ SQL for its live rows, in the table's columns
//
// `sync` makes a segment of each [File], whose content is the file's [File.Hash]. A server finds the same file
// in the log with a [Finder]. So what it must know to make its copy can be of any size, and the store keeps only the hash.
package lake

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
)

// SettingCommit is the setting that has the URI of the commit which a table equals.
const SettingCommit = "x_sync_commit"

// File is all that decides the rows of one data file at a commit. Its JSON is hashed into stored segments,
// so a new field must be left out while it is empty.
type File struct {
	// Table is the id that the log gives it, and Path is the file's as the log spells it.
	Table, Path string
	// Rows counts those that are deleted too.
	Bytes, Rows int64
	// Partition has the values that all its rows share, by the column's name. They stand in for a column that the file lacks.
	Partition map[string]Value `json:",omitempty"`
	Deletes   []Delete         `json:",omitempty"`

	URI     string   `json:"-"`
	Columns *Columns `json:"-"`
	// Times holds the reader's time column, if the log says so.
	Times *schema.Range `json:"-"`

	origin origin
	// members is as Partition, for the fields of structs, by their ids.
	members map[int]Value
}

// Value is a partition's.
type Value struct {
	Text string `json:",omitempty"`
	Null bool   `json:",omitempty"`
	// Unread says that the log has it in a form that is not read.
	Unread bool `json:",omitempty"`
}

// UnsupportedError names a feature that a table uses, and that is not read.
type UnsupportedError struct{ Feature string }

func (e UnsupportedError) Error() string {
	return "it uses " + e.Feature + ", which Tidemark does not read"
}

func unsupported(format string, args ...any) error {
	return UnsupportedError{fmt.Sprintf(format, args...)}
}

// log is one format's state at a commit.
type log interface {
	// read moves to a commit, and calls touch with each name whose file may differ there. After an error the log is not used again.
	read(ctx context.Context, c Commit, touch func(name string)) error
	columns() *Columns
	names() iter.Seq[string]
	// file returns nil if the table has none of that name.
	file(name string) (*File, error)
}

// Reader is a table at one commit. To move to the next reads only what that commit wrote.
type Reader struct {
	// Time names the column that [File.Times] is of, and Unit is what it counts if it is an integer.
	Time string
	Unit schema.Unit
	// Allowed are the folders, beside the table's own, in which its log may name files. Each is a URI that ends in a slash.
	Allowed []string

	// byHash says that each file will be held to a hash from `sync`, so that a log which lacks some does no harm.
	byHash bool

	at  Commit
	log log
	// refusal is why there is no log at that commit. To find that again would read every file's line again.
	refusal error
}

// Read moves to a commit. It calls touch with the name of each file that may have come, gone or changed, apart from its columns.
func (r *Reader) Read(ctx context.Context, c Commit, touch func(name string)) error {
	if (r.log != nil || r.refusal != nil) && c.URI == r.at.URI && c.stamp != "" && c.stamp == r.at.stamp && !r.at.fresh {
		return r.refusal
	}
	if c.Folder() != r.at.Folder() {
		r.forget(touch)
	}
	switch within := (reach{c.home(), r.Allowed}); {
	case r.log != nil:
	case c.isDelta():
		r.log = &deltaLog{time: timeColumn{r.Time, r.Unit}, reach: within}
	default:
		r.log = &icebergLog{time: timeColumn{r.Time, r.Unit}, reach: within, byHash: r.byHash}
	}
	r.at, r.refusal = c, nil
	err := func() (err error) {
		defer survive(&err)
		return r.log.read(ctx, c, touch)
	}()
	if read, is := r.log.(*icebergLog); is && c.beside == nil && read.metadata != nil {
		r.at.stamp = read.metadata.stamp() // The file may not be the one that the catalog meant, if its name was used again.
	}
	if err == nil {
		return nil
	}
	r.forget(touch)
	if err = fmt.Errorf("%q: %w", c.URI, err); errors.As(err, new(UnsupportedError)) || errors.As(err, new(OutsideError)) {
		r.refusal = err
	}
	return err
}

func (r *Reader) forget(touch func(name string)) {
	if r.log != nil {
		for name := range r.log.names() {
			touch(name)
		}
	}
	r.log = nil
}

// Columns are the table's. Like the methods below, it needs a [Reader.Read] that succeeded.
func (r *Reader) Columns() *Columns { return r.log.columns() }

// Names are those of its files: their paths, from the table's folder on if they are in it.
func (r *Reader) Names() iter.Seq[string] { return r.log.names() }

// File returns nil if the table has none of that name.
func (r *Reader) File(name string) (*File, error) { return r.log.file(name) }

type timeColumn struct {
	name string
	unit schema.Unit
}

// in returns the column, or nothing if the table lacks it.
func (t timeColumn) in(c *Columns) Field {
	for _, f := range c.Fields {
		if duck.Fold(f.Name) == duck.Fold(t.name) {
			return f
		}
	}
	return Field{}
}
