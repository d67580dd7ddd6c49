package server

// This file decides when the scan's columns are decoded. A statement waits only for a few small ones.
// Otherwise another replica or DuckDB answers it, and they are decoded meanwhile.

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/scan"
)

// A statement waits for so many values to be decoded, which takes about as long as its answer by DuckDB would.
// Each call to DuckDB counts as at least valuesInCall.
const valuesToWaitFor, valuesInCall = 1 << 17, 1 << 12

var errCold = errors.New("the columns are being decoded")

// decoded is a piece with the columns that a plan reads, by their places, or else with its partial result.
type decoded struct {
	replica *replica
	content string // its checksum
	rows    int
	columns []*scan.Column
	partial scan.Partial
}

// columnsOf returns the pieces that have rows.
func (e *engine) columnsOf(ctx context.Context, o *order.Order, table string, read []*replica, partials *partialsOf) (pieces []decoded, _ error) {
	needed := o.Scan.Columns()
	recipes := make([]recipe, len(needed))
	// Sealed replicas of one shape bar the same columns.
	unlike := slices.CompactFunc(slices.Clone(read), func(a, b *replica) bool { return !a.Growing && !b.Growing && a.shape == b.shape })
	for i, at := range needed {
		var reads []duck.Column
		recipes[i], reads = recipeOf(o, at)
		for _, column := range reads {
			if slices.ContainsFunc(unlike, func(r *replica) bool { return r.whyBarred(column.Name, o.Terms) != "" }) {
				return nil, scan.ErrDeclined // DuckDB's way says why.
			}
		}
	}
	var lacking []wanted
	var places []**scan.Column
	values := 0
	pieces = make([]decoded, 0, len(read))
	for _, r := range read {
		for _, p := range r.pieces {
			if p.rows == 0 {
				continue
			}
			pieces = append(pieces, decoded{replica: r, content: p.sha256, rows: p.rows})
			last := &pieces[len(pieces)-1]
			if last.partial = partials.find(last); last.partial != nil {
				continue
			}
			columns := make([]*scan.Column, len(o.Share.Columns))
			last.columns = columns
			for i, at := range needed {
				w := wanted{r, p, recipes[i]}
				var state scan.State
				if columns[at], state = e.cacheOf(&w).Peek(p.path, w.key()); state != scan.Made {
					lacking, places, values = append(lacking, w), append(places, &columns[at]), values+max(p.rows, valuesInCall)
				} else if columns[at] == nil {
					return nil, scan.ErrDeclined
				}
			}
		}
	}
	e.habits.note(table, recipes, len(lacking) == 0)
	if values > valuesToWaitFor {
		e.decodeLater(lacking)
		e.decodeAhead(table)
		return nil, errCold
	}
	for i := range lacking {
		var err error
		if *places[i], err = e.column(ctx, &lacking[i]); err != nil || ctx.Err() != nil {
			return nil, errors.Join(err, ctx.Err())
		}
	}
	return pieces, nil
}

// decoders bounds the decoding that no statement waits for. Each channel has an item for each place that is taken.
type decoders struct{ waiting, working, ahead, loading chan struct{} }

// newDecoders leaves most cores to statements. Each decoder keeps nearly two busy, with its DuckDB.
// Loads have places of their own, so that none waits for a client's formula.
func newDecoders() decoders {
	atOnce := min((runtime.GOMAXPROCS(0)+7)/8, 4)
	return decoders{
		waiting: make(chan struct{}, 64), working: make(chan struct{}, atOnce),
		ahead: make(chan struct{}, 1), loading: make(chan struct{}, atOnce),
	}
}

// start runs some decoding in its turn, and reports false if too many wait.
func (d decoders) start(decode func()) bool {
	return d.admit(func() {
		d.working <- struct{}{}
		defer func() { <-d.working }()
		decode()
	})
}

func (d decoders) admit(work func()) bool {
	select {
	case d.waiting <- struct{}{}:
	default:
		return false
	}
	go func() {
		defer func() { <-d.waiting }()
		work()
	}()
	return true
}

// decodeLater must be called by a query, whose files are then kept for it. If too many wait, a later statement will ask again.
func (e *engine) decodeLater(columns []wanted) {
	leave := e.sweeper.linger()
	started := e.decoders.start(func() {
		defer leave()
		for _, w := range columns {
			if _, state := e.cacheOf(&w).Peek(w.piece.path, w.key()); state != scan.Absent || e.replica(w.replica.ID) == nil {
				continue
			}
			if _, err := e.column(e.life, &w); err != nil {
				return // The statement needs them all.
			}
		}
	})
	if !started {
		leave()
	}
}

// decodeAhead decodes the columns and formulas in use for a table's other large replicas, newest first, while memory is plentiful.
// Routers may hardly ask for a replica until its twin's server fails, and that is the worst time to find it cold.
func (e *engine) decodeAhead(table string) {
	select {
	case e.decoders.ahead <- struct{}{}:
	default:
		return
	}
	admitted := e.decoders.admit(func() {
		defer func() { <-e.decoders.ahead }()
		for _, r := range e.largeReplicas(table) {
			for _, recipe := range slices.Concat(e.habits.of(table)) {
				w := wanted{r, r.pieces[0], recipe}
				if e.life.Err() != nil || !e.cacheOf(&w).IsRoomy() {
					return
				}
				e.decoders.working <- struct{}{}
				if e.replica(r.ID) == r && !e.cacheOf(&w).Has(w.piece.path, w.key()) {
					_, _ = e.column(e.life, &w) // A statement that needs it will be left to DuckDB.
				}
				<-e.decoders.working
			}
		}
	})
	if !admitted {
		<-e.decoders.ahead
	}
}

func (e *engine) largeReplicas(table string) (large []*replica) {
	for _, held := range e.held.Range {
		if r := held.(*replica); r.Table == table && !r.Growing && r.Rows >= rowsToWarm {
			large = append(large, r)
		}
	}
	slices.SortFunc(large, func(a, b *replica) int { return cmp.Compare(b.End, a.End) })
	return large
}

// habits notes which columns of each table scans have lately read.
type habits struct {
	mu   sync.Mutex
	read map[habit]time.Time
}

type habit struct {
	table string
	recipe
}

const lately, mostHabits = 10 * time.Minute, 4096

// note takes a formula only once it has been found ready, so never one that fails, or that was used only once.
func (h *habits) note(table string, recipes []recipe, wereReady bool) {
	now := time.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.read == nil || len(h.read) > mostHabits {
		h.read = map[habit]time.Time{}
	}
	for _, recipe := range recipes {
		if recipe.formula == "" || wereReady {
			h.read[habit{table, recipe}] = now
		}
	}
}

// mostFormulas bounds those that are worked out for a new file.
const mostFormulas = 8

// of returns a table's columns, and the formulas that were read last.
func (h *habits) of(table string) (columns, formulas []recipe) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for habit, at := range h.read {
		switch {
		case habit.table != table || time.Since(at) >= lately:
		case habit.formula == "":
			columns = append(columns, habit.recipe)
		default:
			formulas = append(formulas, habit.recipe)
		}
	}
	slices.SortFunc(formulas, func(a, b recipe) int { return h.read[habit{table, b}].Compare(h.read[habit{table, a}]) })
	return columns, formulas[:min(len(formulas), mostFormulas)]
}

// A column of fewer rows is decoded in a few milliseconds.
const rowsToWarm = 1 << 16

// warm decodes those columns of a replica that is being loaded, so that the scan goes on when it takes another's place.
func (e *engine) warm(ctx context.Context, r *replica) {
	if r.Rows < rowsToWarm {
		return
	}
	columns, formulas := e.habits.of(r.Table)
	for _, formula := range formulas { // A load must not wait for a client's SQL. But these are mostly ready before the columns are.
		e.decoders.start(func() { _, _ = e.column(e.life, &wanted{r, r.pieces[0], formula}) })
	}
	var decoders errgroup.Group
	decoders.SetLimit(cap(e.decoders.loading))
	for _, recipe := range columns {
		decoders.Go(func() (err error) {
			e.decoders.loading <- struct{}{}
			defer func() { <-e.decoders.loading }()
			if ctx.Err() == nil {
				_, err = e.column(ctx, &wanted{r, r.pieces[0], recipe})
			}
			return err
		})
	}
	_ = decoders.Wait() // A statement that needs such a column will be left to DuckDB.
}
