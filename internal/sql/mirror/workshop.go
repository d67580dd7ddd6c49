package mirror

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/lake"
	"github.com/tidemark/tidemark/internal/sql/parquetfile"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/workdir"
)

const (
	workshopMemory = 2 << 30
	// copyBytes is how much of a file is asked for at once, since each read of an object is a request.
	copyBytes = 8 << 20
)

// workshop is a pass's DuckDB, opened at its first use. Types are asked of it, since servers must find the same ones.
type workshop struct {
	// turns is shared by all, and bounds how many have files or a database open.
	turns   turns
	entered sync.Once
	leave   func()
	once    sync.Once
	dir     *workdir.Dir
	db      *duck.DB
	err     error
}

func (w *workshop) enter() { w.entered.Do(func() { w.leave = w.turns.take() }) }

func (w *workshop) connect() (*duck.Conn, error) {
	w.once.Do(func() {
		w.enter()
		if w.dir, w.err = workdir.New(); w.err == nil {
			w.db, w.err = duck.Open(duck.Config{Memory: workshopMemory, Dir: w.dir.Path, IgnoreStatistics: true})
		}
	})
	if w.err != nil {
		return nil, w.err
	}
	return w.db.Connect()
}

func (w *workshop) close() {
	if w.db != nil {
		w.db.Close()
	}
	if w.dir != nil {
		w.dir.Remove()
	}
	if w.leave != nil {
		w.leave()
	}
}

// with calls use with a FROM clause for a Parquet file, or an empty one if parquet is nil.
func (w *workshop) with(parquet io.Reader, use func(conn *duck.Conn, from string) error) error {
	conn, err := w.connect()
	if err != nil {
		return err
	}
	defer conn.Close()
	if parquet == nil {
		return use(conn, "")
	}
	path := filepath.Join(w.dir.Path, rand.Text()) // DuckDB remembers footers by path.
	scratch, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(scratch, parquet)
	if err = errors.Join(err, scratch.Close()); err == nil {
		err = use(conn, "FROM read_parquet("+duck.Text(path)+", hive_partitioning = false)")
	}
	return errors.Join(err, os.Remove(path))
}

// columns needs none of a file's rows.
func (w *workshop) columns(ctx context.Context, foot *parquetfile.Footer) (columns []duck.Column, err error) {
	err = w.with(io.MultiReader(strings.NewReader(parquetfile.Magic), bytes.NewReader(foot.Raw)), func(conn *duck.Conn, from string) error {
		columns, err = conn.Describe(ctx, from)
		return err
	})
	return columns, err
}

// measure reads a file's times. It needs no rows if they are in the path.
func (w *workshop) measure(ctx context.Context, f schema.File, rows io.Reader, column string, unit schema.Unit) (times schema.Range, err error) {
	err = w.with(rows, func(conn *duck.Conn, from string) error {
		times, err = f.Measure(ctx, conn, from, column, unit)
		return err
	})
	return times, err
}

// count reads how many of a file's rows no delete has taken.
func (w *workshop) count(ctx context.Context, f *lake.File) (rows int64, err error) {
	err = w.with(nil, func(conn *duck.Conn, _ string) error {
		scratch := &lake.Scratch{Dir: w.dir.Path}
		defer scratch.Close()
		live, _, err := f.Select(ctx, scratch)
		if err != nil {
			return err
		}
		found, err := conn.Row(ctx, "SELECT count(*)::VARCHAR FROM ("+live+")")
		if err == nil {
			rows, err = strconv.ParseInt(found[0], 10, 64)
		}
		return err
	})
	return rows, err
}

// widen returns the type that DuckDB gives a union of two.
func (w *workshop) widen(ctx context.Context, a, b string) (kind string, err error) {
	err = w.with(nil, func(conn *duck.Conn, _ string) error {
		kind, err = schema.Widen(ctx, conn, a, b)
		return err
	})
	return kind, err
}
