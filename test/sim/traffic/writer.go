// Package traffic is the store's callers. They never give force and never lie, and they tell the model what
// they mean and what they hear. [Writer] is for scenarios, and [Generator] draws its calls from a seed.
package traffic

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/world"
)

// patience is how long the client may go on trying one call.
const patience = 12 * time.Second

// Writer is a client of the store whose writes the model knows of.
type Writer struct {
	Store *client.Store

	world  *world.World
	model  *model.Model
	serial atomic.Int64
}

// NewWriter returns a writer on a host of its own.
func NewWriter(w *world.World, name string) *Writer {
	return &Writer{Store: w.Client(name), world: w, model: w.Model}
}

// newName returns one that no writer has used.
func (w *Writer) newName() string { return fmt.Sprint(w.Store.Writer, "-", w.serial.Add(1)) }

// patiently makes a call that ends within patience.
func patiently[T any](call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return call(ctx)
}

// begin records a write, and traces its request.
func (w *Writer) begin(kind string, intent model.Intent, request any) *model.Write {
	write := w.model.Begin(w.newName(), intent)
	w.model.Notef("%s: %s, rows +%d -%d: %s", write.Name, kind, len(intent.Brings), len(intent.Deletes), testkit.Must(json.Marshal(request)))
	return write
}

// Request sends one write, and returns a version that has it. To call it again is to repeat the same write.
type Request func() (uint64, error)

// Apply sends a change.
func (w *Writer) Apply(intent model.Intent, ops ...client.Op) (uint64, error) {
	return w.Change(intent, client.Change{Ops: ops})()
}

// Change prepares a change, and gives it an id.
func (w *Writer) Change(intent model.Intent, change client.Change) Request {
	write := w.begin("change", intent, change)
	change.ID, change.Base = write.Name, new(w.model.Head())
	return func() (uint64, error) {
		version, err := patiently(func(ctx context.Context) (uint64, error) { return w.Store.Apply(ctx, change) })
		if err != nil {
			w.model.Failed(write, err, !errors.Is(err, client.ErrOutcomeUnknown) && refused(err))
			return 0, err
		}
		w.model.Committed(write, version)
		return version, nil
	}
}

// refused reports whether a member has said no for good.
func refused(err error) bool {
	reply, answered := errors.AsType[*client.Error](err)
	return answered && reply.StatusCode < http.StatusInternalServerError
}

// NewData writes new rows to a file.
func (w *Writer) NewData(table, name string, rows int) *model.Data {
	return w.model.Seal(table, name, w.newRows(table, rows))
}

func (w *Writer) newRows(table string, n int) (rows []*model.Row) {
	for i := range n {
		rows = append(rows, w.model.NewRow(table, time.Now().UnixMilli()+int64(i)))
	}
	return rows
}

// Add adds a segment of four new rows.
func (w *Writer) Add(table, name string, servers ...string) (*model.Data, error) {
	data := w.NewData(table, name, 4)
	_, err := w.Apply(model.Intent{Brings: data.Rows}, client.Op{Op: client.OpAdd, Segment: Line(data, servers...)})
	return data, err
}

// Drain drains a server, and has the model check that nothing depends on it.
func (w *Writer) Drain(server string) error { return w.dismiss("a drain", client.OpDrain, server) }

// Retire is like [Writer.Drain], for a server that has been stopped. Its disk stays.
func (w *Writer) Retire(server string) error {
	return w.dismiss("a retirement", client.OpRetireServer, server)
}

func (w *Writer) dismiss(how string, kind client.OpKind, server string) error {
	sent := time.Now()
	_, err := w.Apply(model.Intent{}, client.Op{Op: kind, Server: server})
	if err == nil {
		w.model.Dismiss(how, server, sent)
	}
	return err
}
