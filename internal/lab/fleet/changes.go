package fleet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
)

const (
	mostChangesInFlight = 4096
	// backlogPatience is how long after a run's end its changes may still be acknowledged.
	backlogPatience = time.Minute
)

// Lot is some segments of one table, which the writer adds together, and then changes together.
type Lot []client.Segment

// Changer makes changes to lots that no change is under way for, so none waits for another.
type Changer struct {
	fleet *gen.Fleet
	r     *rand.Rand
	keep  int // About how many lots of a size there are.

	mu   sync.Mutex
	idle map[int][]Lot // By size.
}

// NewChanger returns one for so many changes a second.
func NewChanger(fleet *gen.Fleet, seed uint64, rate float64) *Changer {
	return &Changer{fleet: fleet, r: rand.New(rand.NewPCG(seed, 'c')), keep: 1 + int(rate), idle: map[int][]Lot{}}
}

// Put frees a lot for other changes, once its last has been committed.
func (c *Changer) Put(l Lot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.idle[len(l)] = append(c.idle[len(l)], l)
}

// take returns nil the more often, the fewer lots there are.
func (c *Changer) take(size int) Lot {
	c.mu.Lock()
	defer c.mu.Unlock()
	idle := c.idle[size]
	if c.r.IntN(c.keep) >= len(idle) {
		return nil
	}
	i := c.r.IntN(len(idle))
	l := idle[i]
	idle[i] = idle[0]
	c.idle[size] = idle[1:]
	return l
}

// Next returns a change with so many ops, and the lot that it leaves, if any. In the long run
// a fifth each add, reload, move, replace and drop.
func (c *Changer) Next(label string, size int) ([]client.Op, Lot) {
	l := c.take(size)
	if l == nil { // A burst is spread evenly, or it would multiply what popular queries read.
		l = c.fleet.Fresh(c.r, size == 1 && c.r.IntN(2) == 0, label, size)
		return opsOn(client.OpAdd, l), l
	}
	kind := []client.OpKind{client.OpPut, client.OpReplicas, client.OpReplace, client.OpDrop}[c.r.IntN(4)]
	ops := make([]client.Op, len(l))
	for i := range l {
		s := &l[i]
		ops[i] = client.Op{Op: kind, Segment: client.Segment{Table: s.Table, Name: s.Name}}
		switch op := &ops[i]; kind {
		case client.OpPut:
			s.Rows++
			op.Segment = *s
		case client.OpReplicas:
			s.Replicas = c.fleet.Elsewhere(c.r, s.Table)
			op.Replicas = s.Replicas
		case client.OpReplace:
			op.Name, op.Drop = "", []string{s.Name}
			s.Name = fmt.Sprintf("%s__%s__%d", s.Table, label, i)
			op.Add = []client.Segment{*s}
			op.Add[0].Table = ""
		}
	}
	if kind == client.OpDrop {
		return ops, nil
	}
	return ops, l
}

func opsOn(kind client.OpKind, segments []client.Segment) []client.Op {
	ops := make([]client.Op, len(segments))
	for i, s := range segments {
		ops[i] = client.Op{Op: kind, Segment: s}
	}
	return ops
}

// sendChanges sends each change when it is due, and returns how they all ended.
func (p *play) sendChanges(ctx context.Context) (writes []recording.Write) {
	ctx, cancel := context.WithDeadline(ctx, p.zero.Add(p.Run.Length.Duration()+backlogPatience))
	defer cancel()
	c := NewChanger(p.fleet, p.seed(), p.Run.Changes)
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(mostChangesInFlight)
	for n, due := 0, time.Duration(0); due < p.Run.Length.Duration(); n++ {
		p.sleepUntil(ctx, due) // Once ctx has ended, the rest fail at once, and are counted.
		size := 1
		if slices.ContainsFunc(p.Run.Events, func(e scene.Event) bool {
			return e.Kind == scene.Burst && e.At.Duration() <= due && due < e.End().Duration()
		}) {
			size = scene.BurstOps
		}
		id := fmt.Sprint(p.ID, "-", n)
		ops, left := c.Next(id, size)
		w := recording.Write{ID: id, Ops: ops, Due: recording.ToMicros(due)}
		group.Go(func() error {
			w.Sent = p.now()
			version, err := p.store.ApplyNew(ctx, client.Change{ID: id, Ops: ops})
			if w.Version, w.Done = version, p.now()+1; err != nil {
				w.Error, w.Rejected = err.Error(), !errors.Is(err, client.ErrOutcomeUnknown)
			} else if left != nil {
				c.Put(left)
			}
			mu.Lock()
			defer mu.Unlock()
			writes = append(writes, w)
			return nil
		})
		due += time.Duration(c.r.ExpFloat64() / p.Run.Changes * float64(time.Second))
	}
	_ = group.Wait() // Nothing fails.
	return writes
}
