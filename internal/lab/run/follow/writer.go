package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
)

const (
	// segments bounds the run's table: later changes overwrite earlier ones.
	segments = 10_000
	// maxInFlight bounds the changes sent and not yet acknowledged. It must not bound their
	// rate: at 6,000 a second it allows each 250 ms. Each takes a connection.
	maxInFlight = 1500
)

// writer changes a table of its own, on an external server of the same name, so
// that it needs no data server and disturbs no query.
type writer struct {
	store *client.Store
	table string
}

type ack struct {
	version uint64
	due, at time.Time
}

// prepare returns the store's identity.
func (w *writer) prepare(ctx context.Context) (identity string, err error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	server := client.Op{Op: client.OpServer, Server: w.table, State: "up"}
	if _, err := w.store.Apply(ctx, client.Change{Ops: []client.Op{server, w.put(0)}}); err != nil {
		return "", err
	}
	for _, url := range w.store.URLs {
		status, bad := client.NodeStatus(ctx, w.store.HTTP, url)
		if bad == nil {
			return status.Identity, nil
		}
		err = errors.Join(err, bad)
	}
	return "", err
}

func (w *writer) put(i int) client.Op {
	return client.Op{Op: client.OpPut, Segment: client.Segment{
		Table: w.table, Name: fmt.Sprint("segment_", i%segments), Rows: int64(i) + 1, Replicas: []string{w.table},
	}}
}

// write makes changes on a fixed schedule, and returns them in order of version.
func (w *writer) write(ctx context.Context, rate float64, d time.Duration) ([]ack, error) {
	var (
		mu   sync.Mutex
		acks []ack
	)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxInFlight)
	began := time.Now()
	for i := 1; i <= int(rate*d.Seconds()) && ctx.Err() == nil; i++ {
		due := began.Add(time.Duration(float64(i) / rate * float64(time.Second)))
		select {
		case <-time.After(time.Until(due)):
		case <-ctx.Done():
		}
		group.Go(func() error {
			version, err := w.store.Apply(ctx, client.Change{Ops: []client.Op{w.put(i)}})
			a := ack{version, due, time.Now()}
			mu.Lock()
			defer mu.Unlock()
			acks = append(acks, a)
			return err
		})
	}
	err := group.Wait()
	slices.SortFunc(acks, func(a, b ack) int { return cmp.Compare(a.version, b.version) })
	return acks, err
}

func (w *writer) cleanUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
	defer cancel()
	for _, op := range []client.Op{{Op: client.OpDropTable, Segment: client.Segment{Table: w.table}}, {Op: client.OpRetireServer, Server: w.table}} {
		if _, err := w.store.Apply(ctx, client.Change{Ops: []client.Op{op}, Force: true}); err != nil {
			slog.Warn("the run's table or server is left in the store", "name", w.table, "error", err)
			return
		}
	}
}
