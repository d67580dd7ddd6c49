// Package writers loads the store with single-segment changes from many
// writers at once, and checks that each was made exactly once.
package writers

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
)

// changeTimeout bounds one change, retries included.
const changeTimeout = 30 * time.Second

// Options describes a run.
type Options struct {
	Stores, Routers []string // URLs. Routers are optional, and give the lag.
	// Bystanders are routers that are asked nothing, and so show what following costs.
	Bystanders []string
	HTTP       *http.Client
	Rate       float64 // Changes a second, as Poisson arrivals.
	Duration   time.Duration
	Writers    int // Each is one request at a time, on segments of its own.
	Seed       uint64
	// Report, if set, is given each stretch of Every as it ends.
	Report func(Stretch)
	Every  time.Duration
}

// Run sends adds, moves and drops, open loop, to the leader once a member has named it. Waits are
// timed from when each change was due. The error says what was wrong, if anything.
func Run(ctx context.Context, o Options) (Stretch, error) {
	if o.Rate <= 0 || o.Writers <= 0 || o.Duration <= 0 || o.Every <= 0 {
		return Stretch{}, errors.New("the rate, writers, duration and reporting interval must be above 0")
	}
	// Its own heap is small, so by default it would be collecting, and late, often.
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	store := &client.Store{URLs: o.Stores, HTTP: o.HTTP}
	writers, err := newWriters(ctx, store, o)
	if err != nil {
		return Stretch{}, err
	}
	meter := newMeter(ctx, o)
	due := make(chan time.Time, int(o.Rate*changeTimeout.Seconds()))
	var running sync.WaitGroup
	for _, w := range writers {
		running.Go(func() {
			for at := range due {
				w.write(ctx, at, meter)
			}
		})
	}
	random := mathrand.New(mathrand.NewPCG(o.Seed, 0))
	for at, end := time.Now(), time.Now().Add(o.Duration); at.Before(end) && ctx.Err() == nil; {
		time.Sleep(time.Until(at))
		due <- at
		at = at.Add(time.Duration(random.ExpFloat64() / o.Rate * float64(time.Second)))
	}
	close(due)
	running.Wait()
	total, err := meter.finish()
	if err != nil {
		return total, err
	}
	return total, verify(ctx, store, writers)
}

// writer makes changes that are valid whatever the others do.
type writer struct {
	store    *client.Store
	random   *mathrand.Rand
	prefix   string
	servers  []string
	owned    []client.Segment
	dropped  []client.SegmentRef
	versions []uint64
}

const (
	ownedAtFirst = 400 // By each writer: enough to spread changes over many leaves.
	keptDrops    = 400 // The latest, for the check.
)

func newWriters(ctx context.Context, store *client.Store, o Options) ([]*writer, error) {
	view, err := store.Cluster(ctx)
	if err != nil {
		return nil, err
	}
	var servers []string
	for _, s := range view.Servers {
		if s.State == client.Up {
			servers = append(servers, s.Name)
		}
	}
	segments, run := 0, rand.Text()[:6]
	for _, t := range view.Tables {
		segments += t.Segments
	}
	writers := make([]*writer, o.Writers)
	for i := range writers {
		first := i % len(o.Stores)
		writers[i] = &writer{
			store:  &client.Store{URLs: slices.Concat(o.Stores[first:], o.Stores[:first]), HTTP: o.HTTP},
			random: mathrand.New(mathrand.NewPCG(o.Seed, uint64(i+1))), prefix: fmt.Sprintf("%s_%d_", run, i), servers: servers,
		}
	}
	dealt := 0
	err = eachSegment(ctx, store, max(1, segments/(o.Writers*ownedAtFirst)), func(s client.Segment) {
		if len(s.Offline) == 0 {
			w := writers[dealt%len(writers)]
			w.owned, dealt = append(w.owned, s), dealt+1
		}
	})
	if err == nil && dealt < len(writers) {
		err = fmt.Errorf("%d writers need a segment each to start from, and the store has %d", len(writers), dealt)
	}
	return writers, err
}

// write makes one change: 40% are moves, 30% adds and 30% drops.
func (w *writer) write(ctx context.Context, due time.Time, m *meter) {
	i := w.random.IntN(len(w.owned))
	s, to := w.owned[i], w.servers[w.random.IntN(len(w.servers))]
	id := fmt.Sprint(w.prefix, len(w.versions))
	op := client.Op{Segment: client.Segment{Table: s.Table, Name: s.Name}}
	switch kind := w.random.IntN(10); {
	case kind < 4 && !slices.Contains(s.Replicas, to):
		from := w.random.IntN(len(s.Replicas))
		op.Op, op.From, op.To = client.OpMove, s.Replicas[from], to
		w.owned[i].Replicas = slices.Sorted(slices.Values(slices.Concat(s.Replicas[:from], s.Replicas[from+1:], []string{to})))
	case kind >= 7 && len(w.owned) > 1:
		op.Op, w.owned[i] = client.OpDrop, w.owned[len(w.owned)-1]
		w.owned = w.owned[:len(w.owned)-1]
		w.dropped = append(w.dropped[max(0, len(w.dropped)-keptDrops):], client.SegmentRef{Table: s.Table, Name: s.Name})
	default:
		s.Name = s.Table + "__" + id
		op.Op, op.Segment, w.owned = client.OpAdd, s, append(w.owned, s)
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	version, err := w.store.ApplyNew(ctx, client.Change{ID: id, Ops: []client.Op{op}})
	w.versions = append(w.versions, version)
	m.record(version, time.Since(due), err)
}
