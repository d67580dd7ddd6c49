package gateway

// The cluster's dialect is a fact of the store, and a follower's snapshot has no facts. So a gateway asks.
// It keeps nothing on disk: a restarted gateway refuses until it has heard the store, as its router does.

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/sql/dialect"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

const (
	// dialectPause is the least time between two requests. None is made while the version stands still.
	dialectPause = 500 * time.Millisecond
	// dialectPatience bounds a request, and a statement's wait for the first reply.
	dialectPatience = 5 * time.Second
)

var (
	errDialectUnheard = &Refusal{Reason: NotReady, Message: "the gateway has yet to learn the cluster's SQL dialect from the store"}
	errDialectLost    = &Refusal{Reason: NotReady, Message: "the store was rebuilt without its SQL dialect: run `tidemark-sql dialect set`, or SET tidemark.dialect"}
)

// clusterDialect is the last that the store gave.
type clusterDialect struct {
	heard chan struct{} // It is closed by the first reply.
	last  atomic.Pointer[client.Dialect]
}

// followDialect runs until ctx ends.
func (g *Gateway) followDialect(ctx context.Context) {
	for known := uint64(0); ; {
		view, err := g.router.Feed().WaitVersion(ctx, known+1)
		if err != nil {
			return
		}
		if known == 0 {
			known = view.Snapshot.Version() - 1 // The first reply must be as new as the first answer.
		}
		asking, cancel := context.WithTimeout(ctx, dialectPatience)
		dialect, version, err := g.router.Store().Dialect(asking)
		cancel()
		if err == nil && version > known { // A member that is behind must not undo a choice.
			g.dialect.learn(dialect)
			known = version
		}
		if !backoff.Sleep(ctx, dialectPause) {
			return
		}
	}
}

func (c *clusterDialect) learn(dialect client.Dialect) {
	switch {
	case c.last.Load() == nil:
		c.last.Store(&dialect)
		close(c.heard)
	case dialect != client.DialectLost: // What it knew from before the store was rebuilt is still the operator's choice.
		c.last.Store(&dialect)
	}
}

// Dialect gives only an answer's Dialect, which is the one that the statement would have.
func (g *Gateway) Dialect(ctx context.Context, s Statement) Answer {
	dialect, err := g.dialectOf(ctx, s)
	return Answer{View: g.router.Feed().View(), Dialect: dialect, Refusal: refusalOf(err)}
}

func (g *Gateway) dialectOf(ctx context.Context, s Statement) (client.Dialect, error) {
	switch chosen := client.Dialect(s.Settings[DialectSetting]); {
	case s.Settings == nil:
		return client.DuckDB, nil
	case chosen == client.DuckDB, chosen == client.PostgreSQL:
		return chosen, nil
	}
	select {
	case <-g.dialect.heard:
	case <-time.After(dialectPatience):
		return "", errDialectUnheard
	case <-ctx.Done():
		return "", ctx.Err()
	}
	if dialect := *g.dialect.last.Load(); dialect != client.DialectLost {
		return dialect, nil
	}
	return "", errDialectLost
}

// inDialect does some work on a statement, as its dialect means it. A token's filter is no part of the statement, so it means the same in both.
func (a *attempt) inDialect(ctx context.Context, conn *duck.Conn, s split.Statement, do work) error {
	chosen, err := a.dialectOf(ctx, a.Statement)
	if err != nil {
		return err
	}
	if chosen == client.DuckDB {
		return do(a, ctx, conn, s)
	}
	if s.SQL, err = dialect.Spell(s.SQL); err != nil {
		return err
	}
	s.FirstPlaceTypes = true
	names := dialect.Names{Adapt: s.Adapt, Columns: func(name string) []duck.Column {
		if t, err := a.find(name); err == nil {
			return t.Columns
		}
		return nil // Planning will say why.
	}}
	with := func(numerics dialect.Numerics) split.Statement {
		s.Dialect = fmt.Sprint(chosen, " ", numerics)
		s.Adapt = func(query syntax.Node) (syntax.Node, error) {
			query, err := a.postgres.Rewrite(ctx, conn, query, names, numerics)
			if err != nil {
				return nil, err
			}
			return names.Adapt(query)
		}
		return s
	}
	a.rewritten = true
	if a.numerics == dialect.InDoubles {
		a.described, err = split.Columns(ctx, conn, a.functions, with(dialect.InDecimals))
	}
	if err == nil {
		err = do(a, ctx, conn, with(a.numerics))
	}
	if err == nil {
		a.answer.Rows, err = asNumerics(a.answer.Rows, a.answer.findNumerics(a.described))
	}
	err = a.explain(err)
	if separated := a.answer.Separated; separated != nil {
		separated.SQL = dialect.Spelt + strings.TrimPrefix(separated.SQL, dialect.Spelt)
	}
	return err
}

// explain gives a failure in the dialect's terms, and notes whether doubles would have avoided it.
func (a *attempt) explain(err error) error {
	if err == nil || !a.rewritten {
		return err
	}
	a.needsDoubles = dialect.NeedsDoubles(err.Error())
	if message, raised := dialect.RefusalIn(err.Error()); raised {
		return &Refusal{Reason: Unsupported, Message: message}
	}
	if a.needsDoubles && a.numerics == dialect.InDecimals { // Only a streamed answer cannot begin again.
		return &Refusal{Reason: Unsupported, Message: "a numeric of over 38 digits is not supported after some of a streamed answer's rows have been sent: work in float8"}
	}
	return err
}

// findNumerics gives an answer in doubles the numeric columns that it was described with, since a client reads it by those. It returns their places.
func (a *Answer) findNumerics(described []duck.Column) (changed []int) {
	a.Columns = slices.Clone(a.Columns) // A kept plan has them too.
	for i, column := range described[:min(len(described), len(a.Columns))] {
		if strings.HasPrefix(column.Type, "DECIMAL") && strings.HasPrefix(a.Columns[i].Type, "DOUBLE") {
			a.Columns[i].Type, changed = column.Type, append(changed, i)
		}
	}
	return changed
}

// asNumerics writes the doubles of some columns as numerics are written.
func asNumerics(doubles duck.Rows, changed []int) (rows duck.Rows, _ error) {
	if changed == nil {
		return doubles, nil
	}
	for row := range doubles.All() {
		for _, i := range changed {
			if number, err := strconv.ParseFloat(string(row[i]), 64); err == nil && !math.IsInf(number, 0) && !math.IsNaN(number) {
				row[i] = strconv.AppendFloat(nil, number+0, 'f', -1, 64) // A numeric has no exponent, and no -0.
			}
		}
		if err := rows.Add(row...); err != nil {
			return rows, err
		}
	}
	return rows, nil
}

// DialectSetting is the one among [Statement.Settings] by which a connection chooses for itself.
const DialectSetting = "tidemark.dialect"
