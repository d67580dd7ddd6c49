package gateway

// This file times statements, and lets operators see and cancel them. Its records have no SQL, which is users' data.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/tenant"
)

// Cancelled is the reason of a statement that an operator or its own tenant has cancelled.
const Cancelled = "cancelled"

var errCancelled = &Refusal{Reason: Cancelled, Message: "the statement was cancelled by its request id"}

// phase is what a statement's time counts toward.
type phase int

const (
	waiting phase = iota
	planning
	onServers
	finishing
	phases
)

var doing = [phases]string{"waiting for a place or its version", "planning", "waiting for servers", "combining rows"}

// watch follows one statement. It travels in the statement's context, and its methods do nothing if there is none.
type watch struct {
	id     string
	grant  *tenant.Grant // nil if it will be refused for that
	began  time.Time
	cancel context.CancelCauseFunc

	mu     sync.Mutex
	tables []string
	parts  int // with the router now
	phase  phase
	since  time.Time
	spent  [phases]time.Duration
}

type watchKey struct{}

func watchIn(ctx context.Context) *watch {
	w, _ := ctx.Value(watchKey{}).(*watch)
	return w
}

// enter needs the lock.
func (w *watch) enter(next phase) {
	now := time.Now()
	w.spent[w.phase] += now.Sub(w.since)
	w.phase, w.since = next, now
}

// plan notes that the statement has its place and its version.
func (w *watch) plan() {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.enter(planning)
}

// ask times a part's stay with the router.
func (w *watch) ask(ctx context.Context, q client.RouteQuery, ask asker) (client.Answer, error) {
	if w == nil {
		return ask(ctx, q)
	}
	w.mu.Lock()
	if !slices.Contains(w.tables, q.Table) {
		w.tables = append(w.tables, q.Table)
	}
	w.parts++
	w.enter(onServers)
	w.mu.Unlock()
	defer func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.parts--; w.parts == 0 {
			w.enter(finishing)
		}
	}()
	return ask(ctx, q)
}

func (w *watch) timings() client.StatementTimings {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.enter(w.phase)
	t := client.StatementTimings{
		Wait: w.spent[waiting].Microseconds(), Plan: w.spent[planning].Microseconds(),
		Servers: w.spent[onServers].Microseconds(), Finish: w.spent[finishing].Microseconds(),
	}
	t.Total = t.Wait + t.Plan + t.Servers + t.Finish
	return t
}

func (w *watch) record() client.QueryRecord {
	t := w.timings()
	w.mu.Lock()
	defer w.mu.Unlock()
	record := client.QueryRecord{
		RequestID: w.id, At: w.began, Tables: append([]string{}, w.tables...),
		Doing: doing[w.phase], Timings: client.Timings{Total: t.Total}, Statement: &t,
	}
	if w.grant != nil {
		record.Client = w.grant.Client
	}
	return record
}

// watches has the statements under way, by id. A streamed one leaves with its first rows, and the router has its part from then on.
type watches struct {
	mu   sync.Mutex
	byID map[string]*watch
	// streamed has each until its last rows, since the router cannot tell whose a part is.
	streamed map[string]*watch
}

// Running implements router.Statements.
func (ws *watches) Running() (records []client.QueryRecord) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for _, w := range ws.byID {
		records = append(records, w.record())
	}
	return records
}

// Cancel implements router.Statements.
func (ws *watches) Cancel(id string) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock() // So a statement that has left knows whether it was cancelled.
	w := ws.byID[id]
	if w != nil {
		w.cancel(errCancelled)
	}
	return w != nil
}

func (ws *watches) add(w *watch) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.byID[w.id] = w
}

func (ws *watches) remove(w *watch) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	delete(ws.byID, w.id)
}

// stream notes that a statement's rows are on their way, until end is called.
func (ws *watches) stream(w *watch) (end func()) {
	if w == nil {
		return func() {}
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.streamed[w.id] = w
	return func() {
		ws.mu.Lock()
		defer ws.mu.Unlock()
		delete(ws.streamed, w.id)
	}
}

// watched gives an answer its id and timings. The id is random: a count would tell a tenant
// how busy the others are, and its own choice could be the id of another's statement.
func (g *Gateway) watched(ctx context.Context, s Statement, answer func(context.Context, Statement) Answer) Answer {
	now := time.Now()
	w := &watch{id: fmt.Sprintf("%016x", rand.Uint64()), grant: s.Grant, began: now, since: now}
	ctx, w.cancel = context.WithCancelCause(context.WithValue(ctx, watchKey{}, w))
	defer w.cancel(nil)
	g.watches.add(w)
	a := func() Answer {
		defer g.watches.remove(w)
		return answer(ctx, s)
	}()
	// Its work may have ended first, but the operator has been told that it was cancelled.
	if errors.Is(context.Cause(ctx), errCancelled) {
		a.Close()
		a.Release()
		a = Answer{View: a.View, Named: a.Named, Refusal: errCancelled}
	}
	a.RequestID, a.Timings = w.id, w.timings()
	// As in the router, refusals for load would push out the records that someone may ask about.
	if a.Timings.Total < g.router.SlowAfter().Microseconds() || a.Refusal != nil && statuses[a.Refusal.Reason] == http.StatusTooManyRequests {
		return a
	}
	record := w.record()
	record.Doing, record.Status = "", client.Complete
	if a.Refusal != nil {
		record.Status, record.Reason = client.Refused, a.Refusal.Reason
		if record.Reason == Timeout && errors.Is(ctx.Err(), context.Canceled) { // Its client gave it up.
			record.Reason = Cancelled
		}
	} else if a.More() {
		record.Status = "streamed"
	}
	g.router.KeepSlow(record)
	g.keepOwn(s.Grant, record)
	return a
}
