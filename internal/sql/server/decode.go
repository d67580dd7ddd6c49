package server

// This file makes the scan's columns. DuckDB reads them with the same SQL as it would for a statement, so
// added columns, changed types and folders' values are the same either way.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/schema"
)

// decoding is all that a decoded column depends on.
type decoding struct {
	sha256 string
	shape  [sha256.Size]byte
	as     duck.Column
	unlike bool
}

// column takes a piece that has rows.
func (e *engine) column(r *replica, p piece, want duck.Column, unlike bool) (*scan.Column, error) {
	return e.columns.Get(p.path, decoding{p.sha256, r.shape, want, unlike}, func(hold func(int64) error) (*scan.Column, error) {
		// Other requests wait for this too, so it does not end with the one that began it.
		column, err := e.decode(e.life, r, p, want, unlike, hold)
		if err != nil {
			e.logDecline.Do(func() {
				e.logger.Info("DuckDB answers in place of the scan", "table", r.Table, "segment", r.ID, "column", want.Name, "cause", err)
			})
			return nil, scan.ErrDeclined // If it is a fault, DuckDB will meet it too, and say whose.
		}
		return column, nil
	})
}

func (e *engine) decode(ctx context.Context, r *replica, p piece, want duck.Column, unlike bool, hold func(int64) error) (*scan.Column, error) {
	if _, have := r.file.Value(want.Name); dependsOnZone(have, want.Type) || p.rows > scan.MostRows {
		return nil, fmt.Errorf("it has %d values of type %s, and is read as %s", p.rows, have, want.Type)
	}
	if err := hold(scan.BytesToBuild(p.rows)); err != nil {
		return nil, err
	}
	conn, err := e.db.Connect()
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	b := scan.NewBuilder(scan.TypeOf(want.Type), p.rows)
	var table schema.Table // Its Time would matter only where dependsOnZone.
	if unlike {
		table.Unlike = []string{duck.Fold(want.Name)}
	}
	err = conn.Values(ctx, "SELECT "+valueIn(&table, want, r.file)+" "+fromPaths(p.path), func(values [][]byte) error {
		for _, value := range values {
			b.Add(value)
		}
		return hold(scan.BytesToBuild(max(p.rows, b.Len())) + b.TextBytes())
	})
	// The column outlasts this read, and the worker may have cached it.
	if err := cmp.Or(e.checkReads(ctx, conn, []*replica{r}), e.verify(ctx, (*replica).checkIfTouched, r), err); err != nil {
		return nil, err
	}
	if b.Len() != p.rows {
		return nil, fmt.Errorf("it has %d values, for %d rows", b.Len(), p.rows)
	}
	return b.Column()
}

// dependsOnZone reports whether a conversion could go by each statement's time zone.
func dependsOnZone(have, want string) bool {
	return have != "" && have != want && (schema.IsZoned(have) || schema.IsZoned(want) || scan.TypeOf(have).Class == scan.Unknown && want == "VARCHAR")
}

// habits notes which columns of each table scans have lately read.
type habits struct {
	mu   sync.Mutex
	read map[habit]time.Time
}

type habit struct {
	table  string
	column duck.Column
}

const lately, mostHabits = 10 * time.Minute, 4096

func (h *habits) note(table string, columns []duck.Column, which []int) {
	now := time.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.read == nil || len(h.read) > mostHabits {
		h.read = map[habit]time.Time{}
	}
	for _, at := range which {
		h.read[habit{table, columns[at]}] = now
	}
}

func (h *habits) of(table string) (columns []duck.Column) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for habit, at := range h.read {
		if habit.table == table && time.Since(at) < lately {
			columns = append(columns, habit.column)
		}
	}
	return columns
}

// A column of fewer rows is decoded in a few milliseconds, which a statement can wait for.
const rowsToWarm = 1 << 16

// warm decodes those columns of a replica that is being loaded, so that no statement waits when it takes another's place.
func (e *engine) warm(ctx context.Context, r *replica) {
	if r.Rows < rowsToWarm {
		return
	}
	var decoders errgroup.Group
	decoders.SetLimit(min(max(1, runtime.GOMAXPROCS(0)/4), 4)) // Statements need the other cores.
	for _, column := range e.habits.of(r.Table) {
		decoders.Go(func() (err error) {
			if ctx.Err() == nil {
				_, err = e.column(r, r.pieces[0], column, false)
			}
			return err
		})
	}
	_ = decoders.Wait() // A statement that needs such a column will be left to DuckDB.
}
