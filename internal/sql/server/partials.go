package server

// This file keeps what each sealed piece gave to a scan, so that a panel whose window slides reads only the window's edges.
// A partial is named by all that it depends on. So none is ever out of date, and one that is no longer asked for just ages out.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"math"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/scan"
)

// partialKey has a piece's content, the way that its rows are selected, and what [questionOf] gives.
type partialKey struct {
	content         string
	shape, question [sha256.Size]byte
}

// partialBytes is what the cache takes for each partial, beside the partial itself.
const partialBytes = 512

// partial has its piece's extent too, so that a replay needs no column.
type partial struct {
	scan.Partial
	extent scan.Extent
}

func (p partial) bytes() int64 { return partialBytes + int64(cap(p.Partial)) }

// partials drops those that were used longest ago.
type partials struct {
	limit int64
	// hits and misses count the sealed pieces that a window covered.
	hits, misses, bytes atomic.Int64

	mu   sync.Mutex
	kept *simplelru.LRU[partialKey, partial]
}

func newPartials(limit int64) *partials {
	c := &partials{limit: limit}
	dropped := func(_ partialKey, p partial) { c.bytes.Add(-p.bytes()) }
	c.kept, _ = simplelru.NewLRU(math.MaxInt, dropped) // Only a size below 1 fails.
	return c
}

func (c *partials) register(metrics prometheus.Registerer) {
	add := promauto.With(prometheus.WrapRegistererWithPrefix("tidemark_server_partial_", metrics))
	read := func(n *atomic.Int64) func() float64 { return func() float64 { return float64(n.Load()) } }
	add.NewCounterFunc(prometheus.CounterOpts{Name: "hits_total", Help: "Sealed segments that a scan took from a partial result."}, read(&c.hits))
	add.NewCounterFunc(prometheus.CounterOpts{Name: "misses_total", Help: "Sealed segments that were scanned, though the window covered them."}, read(&c.misses))
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "bytes", Help: "Memory that partial results take."}, read(&c.bytes))
}

func (c *partials) get(key partialKey) (partial, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.kept.Get(key)
}

func (c *partials) keep(key partialKey, p partial) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.bytes() > c.limit {
		return
	}
	c.kept.Remove(key) // A plan with no window may have left one with no extent.
	for c.bytes.Load()+p.bytes() > c.limit {
		c.kept.RemoveOldest()
	}
	c.kept.Add(key, p)
	c.bytes.Add(p.bytes())
}

// partialsOf is one request's use of them. If it is nil, every piece is scanned.
type partialsOf struct {
	*partials
	order    *order.Order
	isTime   func(column int) bool
	window   scan.Window
	question func() ([sha256.Size]byte, error)
}

// of takes an order whose plan is complete and checked.
func (c *partials) of(o *order.Order, types []scan.Type) *partialsOf {
	if c == nil || o.Scan.First != nil {
		return nil
	}
	time := o.Share.Place(o.Share.Time)
	isTime := func(at int) bool { return at == time || time < 0 && types[at].IsTime() }
	window, rest := o.Scan.CutWindow(isTime)
	return &partialsOf{c, o, isTime, window, sync.OnceValues(func() ([sha256.Size]byte, error) { return questionOf(*o, &rest) })}
}

// keyOf has none for a segment that reaches past the order's range. Most short windows then need no question.
func (c *partialsOf) keyOf(p *decoded) (key partialKey, ok bool) {
	r := p.replica
	if c == nil || r.Growing || r.hasRange() && (r.Start < c.order.Start || r.End > c.order.End) {
		return key, false
	}
	question, err := c.question()
	return partialKey{p.content, r.shape, question}, err == nil
}

// find returns nil if the piece must be scanned.
func (c *partialsOf) find(p *decoded) scan.Partial {
	if key, ok := c.keyOf(p); ok {
		if kept, found := c.get(key); found && c.window.Covers(kept.extent) {
			return kept.Partial
		}
	}
	return nil
}

// add takes a piece that has either its partial or its columns.
func (c *partialsOf) add(ctx context.Context, g *scan.Groups, p *decoded) error {
	if p.partial != nil {
		c.hits.Add(1)
		return cmp.Or(ctx.Err(), g.Replay(p.partial))
	}
	key, ok := c.keyOf(p)
	if !ok {
		return g.Scan(ctx, p.columns, p.rows)
	}
	extent := scan.ExtentOf(p.columns, c.isTime)
	if !c.window.Covers(extent) {
		return g.Scan(ctx, p.columns, p.rows)
	}
	c.misses.Add(1)
	recorded, err := g.Record(ctx, p.columns, p.rows)
	if recorded != nil {
		c.keep(key, partial{recorded, extent})
	}
	return err
}

// questionOf sums up the whole order but for its window, so a field that orders gain is in the key without further thought.
// That has the schema, the zone and the token's filter, and the gateway has compiled the dialect and the values into the plan.
// The gateway also pairs a join's groups itself, so no other table bears on a partial.
//
// The filter is in the plan too, but only the order tells it from a statement's own condition.
// So a quick answer never shows what was asked under another filter.
func questionOf(o order.Order, plan *scan.Plan) ([sha256.Size]byte, error) {
	o.Scan, o.Start, o.End = plan, 0, 0
	text, err := o.MarshalJSON()
	return sha256.Sum256(text), err
}
