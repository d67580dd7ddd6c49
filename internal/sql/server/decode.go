package server

// This file makes the scan's columns. DuckDB reads them with the same SQL as it would for a statement, so
// added columns, changed types and folders' values are the same either way.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/split"
)

// recipe says how a column is made: as one of the table's, or by a formula of some.
type recipe struct {
	as     duck.Column
	unlike bool

	formula, zone string
	isLabel       bool
	// reads has the formula's columns as a [reading] in JSON, so that recipes can be compared.
	reads string
}

// decoding is all that a decoded column depends on.
type decoding struct {
	sha256 string
	shape  [sha256.Size]byte
	recipe
}

// reading is a recipe's columns.
type reading struct {
	Columns []duck.Column
	Unlike  []string
}

// recipeOf also returns the columns of the table that it reads.
func recipeOf(o *order.Order, at int) (recipe, []duck.Column) {
	column, f := o.Share.Columns[at], o.Scan.FormulaOf(at)
	if f == nil {
		return recipe{as: column, unlike: slices.Contains(o.Share.Unlike, duck.Fold(column.Name))}, o.Share.Columns[at : at+1]
	}
	read := reading{Unlike: o.Share.Unlike}
	for _, at := range f.Reads {
		read.Columns = append(read.Columns, o.Share.Columns[at])
	}
	reads, _ := json.Marshal(read) // Strings cannot fail.
	return recipe{as: duck.Column{Type: column.Type}, formula: f.SQL, zone: o.Zone, isLabel: f.IsLabel, reads: string(reads)}, read.Columns
}

// table returns one with just the columns that are read. Its Time would matter only where dependsOnZone.
func (c *recipe) table() schema.Table {
	read := reading{Columns: []duck.Column{c.as}}
	if c.formula != "" {
		read = reading{}
		_ = json.Unmarshal([]byte(c.reads), &read) // recipeOf wrote it.
	} else if c.unlike {
		read.Unlike = []string{duck.Fold(c.as.Name)}
	}
	return schema.Table{Columns: read.Columns, Unlike: read.Unlike}
}

// wanted is a column of a piece that has rows.
type wanted struct {
	replica *replica
	piece   piece
	recipe
}

func (w *wanted) key() decoding { return decoding{w.piece.sha256, w.replica.shape, w.recipe} }

// cacheOf keeps formulas apart, since statements can make up any number.
func (e *engine) cacheOf(w *wanted) *scan.Cache[decoding] {
	if w.formula != "" {
		return e.formulas
	}
	return e.columns
}

func (e *engine) forgetColumns(path string) {
	e.columns.Forget(path)
	e.formulas.Forget(path)
}

// column waits for one to be decoded.
func (e *engine) column(ctx context.Context, w *wanted) (*scan.Column, error) {
	return e.cacheOf(w).Get(w.piece.path, w.key(), func(hold func(int64) error) (*scan.Column, error) {
		if w.formula == "" { // Other requests wait for this too, so it does not end with the one that began it. A formula may be too slow for that.
			ctx = e.life
		}
		column, err := e.decode(ctx, w, hold)
		if err != nil && ctx.Err() != nil { // As when another replica has answered first.
			return nil, errors.Join(scan.ErrDeclined, context.Canceled)
		}
		if err != nil {
			e.logDecline.Do(func() {
				e.logger.Info("DuckDB answers in place of the scan", "table", w.replica.Table, "segment", w.replica.ID, "column", w.as.Name, "cause", err)
			})
			return nil, scan.ErrDeclined // If it is a fault, DuckDB will meet it too, and say whose.
		}
		return column, nil
	})
}

// A formula is a client's SQL that may outlast its statement, so it has one of its own.
const formulaTime, formulaTimeForRow = 5 * time.Second, 10 * time.Microsecond

func (e *engine) decode(ctx context.Context, w *wanted, hold func(int64) error) (*scan.Column, error) {
	r, p, table := w.replica, w.piece, w.table()
	values := make([]string, len(table.Columns))
	for i, want := range table.Columns {
		if _, have := r.file.Value(want.Name); dependsOnZone(have, want.Type) || p.rows > scan.MostRows {
			return nil, fmt.Errorf("it has %d values of type %s, and is read as %s", p.rows, have, want.Type)
		}
		values[i] = valueIn(&table, want, r.file) + " AS " + duck.Name(want.Name)
	}
	if err := hold(scan.BytesToBuild(p.rows)); err != nil {
		return nil, err
	}
	conn, err := e.db.Connect()
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	sql := "SELECT " + strings.Join(values, ", ") + " " + fromPaths(p.path)
	if w.formula != "" {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, formulaTime+time.Duration(p.rows)*formulaTimeForRow)
		defer cancel()
		if err := cmp.Or(e.vet(ctx, conn, &order.Order{SQL: w.formula, Share: table}), conn.SetZone(ctx, w.zone)); err != nil {
			return nil, err
		}
		sql = "WITH " + defined(split.Share, sql) + " SELECT CAST(#1 AS " + w.as.Type + ") FROM (" + w.formula + "\n)"
	}
	b := scan.NewBuilder(scan.TypeOf(w.as.Type), p.rows)
	err = conn.Values(ctx, sql, func(values [][]byte) error {
		b.Add(values...)
		return hold(scan.BytesToBuild(max(p.rows, b.Len())) + b.TextBytes())
	})
	// The column outlasts this read, and the worker may have cached it.
	if err := cmp.Or(e.checkReads(ctx, conn, []*replica{r}), e.verify(ctx, (*replica).checkIfTouched, r), err); err != nil {
		return nil, err
	}
	if b.Len() != p.rows {
		return nil, fmt.Errorf("it has %d values, for %d rows", b.Len(), p.rows)
	}
	if w.isLabel {
		return b.Labels()
	}
	return b.Column()
}

// dependsOnZone reports whether a conversion could go by each statement's time zone.
func dependsOnZone(have, want string) bool {
	return have != "" && have != want && (schema.IsZoned(have) || schema.IsZoned(want) || scan.TypeOf(have).Class == scan.Unknown && want == "VARCHAR")
}
