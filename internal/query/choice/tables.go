package choice

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// mostTables bounds the tables that are remembered, since dropped ones are never noticed.
	mostTables = 1 << 14
	// keptKinds is how many kinds of query a table remembers. One that comes back after
	// it was pushed out starts again from the table's commonest.
	keptKinds = 32
)

// Tables is one router's knowledge of what queries cost. It is safe for concurrent use.
type Tables struct {
	mu     sync.Mutex
	byName map[string]*Table

	overall struct {
		sync.Mutex
		Cost
	}
	slow slowKinds
	network
}

// Table is the knowledge of one table. Each has a budget of its own, so one whose
// servers are slow takes no hedges from another.
type Table struct {
	Budget
	failures
	floods

	all      *Tables
	answered atomic.Int64 // an Instant

	mu    sync.Mutex
	kinds []kindCost // most lately used first, roughly
}

type kindCost struct {
	kind uint64
	Cost
}

// Of returns the named table's record.
func (t *Tables) Of(name string) *Table {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byName == nil || len(t.byName) > mostTables {
		t.byName = map[string]*Table{}
	}
	if t.byName[name] == nil {
		t.byName[name] = &Table{all: t}
	}
	return t.byName[name]
}

// Cost returns the best estimate for a kind of query: its own, or else that of its table's commonest kind,
// raised if it is slow on another table, or else that of all tables. Call it once for each query.
func (t *Table) Cost(kind uint64) Cost {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.cost(kind)
}

func (t *Table) cost(kind uint64) Cost {
	for i := range t.kinds {
		if t.kinds[i].kind == kind {
			t.kinds[i].verdict.age()
			return t.kinds[i].Cost
		}
	}
	if len(t.kinds) > 0 {
		return t.all.slow.adjust(kind, t.kinds[0].inherited())
	}
	t.all.overall.Lock()
	defer t.all.overall.Unlock()
	return t.all.overall.inherited()
}

// Learn records the time that a server ran a request for. It does not allow for that server's
// pace, which is measured against these estimates: the two could then drift off together.
func (t *Table) Learn(now Instant, kind uint64, segments int, ran time.Duration) {
	took := float32(bounded(ran) + Handling)
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.use(kind)
	wasSlow := own.slow
	own.learn(now, segments, took)
	if own.slow = ran > slowRequest; own.slow || wasSlow {
		t.all.slow.note(kind, own)
	}
	if overall := &t.all.overall; overall.TryLock() { // It can spare a sample.
		overall.learn(now, segments, took)
		own.witness.deferTo(&overall.witness)
		overall.Unlock()
	}
}

// AssumeLinear is for a request of so many segments that has taken far longer than one of
// them alone, and is to be cut before its time is known.
func (t *Table) AssumeLinear(kind uint64, segments int, one, timeout time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.use(kind)
	fixed := float32(one) / leastFixed
	*own = Cost{Request: fixed, Segment: float32(one) - fixed, Usual: float32(segments), Result: own.Result, costly: own.costly, witness: own.witness}
	own.sawSmall()
	// The witness hears only of requests that end. If it kept these whole, and they timed out, it would never learn.
	if own.Of(own.Usual) > float32(timeout) {
		own.witness.bearOut(own.Segment)
	}
}

// WantProbe makes a kind's next large query send a probe at its start.
func (t *Table) WantProbe(kind uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.use(kind).untilProbe = 0
}

// SawResult records the size of a result. The estimate rises at once and falls slowly,
// since to split a query with large results costs far more than not to split another.
func (t *Table) SawResult(kind uint64, size int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.use(kind)
	own.Result = max(float32(size), own.Result*(1-leastWeight))
}

// Answered records that some server has answered a request of this table.
func (t *Table) Answered(now Instant) { t.answered.Store(int64(now)) }

// LastAnswered returns when that last was, or zero.
func (t *Table) LastAnswered() Instant { return Instant(t.answered.Load()) }

// use returns a kind's own Cost, and moves it one place forward. A new kind takes the
// last place, so a stream of kinds that never come back pushes out only one.
func (t *Table) use(kind uint64) *Cost {
	for i := range t.kinds {
		if t.kinds[i].kind == kind {
			ahead := max(i-1, 0)
			t.kinds[i], t.kinds[ahead] = t.kinds[ahead], t.kinds[i]
			return &t.kinds[ahead].Cost
		}
	}
	added := kindCost{kind, t.cost(kind)}
	t.kinds = append(t.kinds[:min(len(t.kinds), keptKinds-1)], added)
	return &t.kinds[len(t.kinds)-1].Cost
}
