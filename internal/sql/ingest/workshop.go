package ingest

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/workdir"
)

// memoryEach is for each statement that may run at once.
const memoryEach, mostAtOnce = 512 << 20, 8

// workshop is the DuckDB and the folder that a table's sealers share.
type workshop struct {
	dir   *workdir.Dir
	db    *duck.DB
	turns *semaphore.Weighted
}

func openWorkshop() (w *workshop, err error) {
	atOnce := int64(min(runtime.GOMAXPROCS(0), mostAtOnce))
	w = &workshop{turns: semaphore.NewWeighted(atOnce)}
	if w.dir, err = workdir.New(); err != nil {
		return nil, err
	}
	if w.db, err = duck.Open(duck.Config{Memory: atOnce * memoryEach, Dir: w.dir.Path, IgnoreStatistics: true}); err != nil {
		w.dir.Remove()
		return nil, err
	}
	return w, nil
}

func (w *workshop) close() {
	w.db.Close()
	w.dir.Remove()
}

// newPath is never the same, since DuckDB remembers footers by path.
func (w *workshop) newPath() (string, error) {
	return filepath.Join(w.dir.Path, rand.Text()), w.dir.Restore()
}

// newUnnamed returns a file that goes when it is closed.
func (w *workshop) newUnnamed() (*os.File, error) {
	path, err := w.newPath()
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		_ = os.Remove(path) // Or it goes with the folder.
	}
	return file, err
}

func (w *workshop) with(ctx context.Context, use func(*duck.Conn) error) error {
	if err := w.turns.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.turns.Release(1)
	conn, err := w.db.Connect()
	if err != nil {
		return err
	}
	defer conn.Close()
	return use(conn)
}

func (w *workshop) widen(ctx context.Context, a, b string) (kind string, err error) {
	err = w.with(ctx, func(conn *duck.Conn) error {
		kind, err = schema.Widen(ctx, conn, a, b)
		return err
	})
	return kind, err
}
