package duck

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	c "github.com/duckdb/duckdb-go-bindings"
)

const (
	// memoryForWorker is about twice what one takes for a small statement.
	memoryForWorker = 64 << 20
	// lookEvery is how often the workers' memory is added up. Each can take some tens of MiB in that time.
	lookEvery = 20 * time.Millisecond
	// A worker that has been idle for so long is ended.
	idleLimit = time.Minute
)

// Workers returns how many connections of a database under [Config.Apart] can run at once. Others wait.
func Workers(memory int64) int { return int(max(2, memory/memoryForWorker)) }

// pool keeps a database's workers, and holds them all together to Config.Memory.
type pool struct {
	cfg    Config
	places chan struct{}

	mu         sync.Mutex
	busy, idle []*process // The last idle one was used last.
	watching   bool
}

func newPool(cfg Config) *pool {
	return &pool{cfg: cfg, places: make(chan struct{}, Workers(cfg.Memory))}
}

var errRetired = &Error{Message: "DuckDB's process was no longer needed"}

func (p *pool) get(ctx context.Context) (w *process, err error) {
	select {
	case p.places <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if w = p.takeIdle(); w == nil {
		if w, err = startProcess(p.cfg); err != nil {
			<-p.places
			return nil, err
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.busy = append(p.busy, w)
	if !p.watching {
		p.watching = true
		time.AfterFunc(lookEvery, p.watch)
	}
	return w, nil
}

func (p *pool) takeIdle() *process {
	p.retire(func(w *process) bool { return !w.isAlive() })
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == 0 {
		return nil
	}
	w := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	w.retirement.Stop()
	return w
}

// put ends a worker that has stayed large. DuckDB keeps the footer of each file that it has read, even one that is gone,
// and the next statement would be blamed for them.
func (p *pool) put(w *process) {
	kept := w.memory()
	if kept > max(p.cfg.Memory/4, memoryForWorker) {
		w.kill(errRetired)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	w.kept = kept
	isIt := func(other *process) bool { return other == w }
	p.busy = slices.DeleteFunc(p.busy, isIt)
	p.idle = append(p.idle, w)
	w.retirement = time.AfterFunc(idleLimit, func() { p.retire(isIt) })
	<-p.places
}

// retire ends some idle workers.
func (p *pool) retire(which func(*process) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = slices.DeleteFunc(p.idle, func(w *process) bool {
		if !which(w) {
			return false
		}
		w.retirement.Stop()
		w.kill(errRetired)
		return true
	})
}

func (p *pool) close() { p.retire(func(*process) bool { return true }) }

// watch kills workers until the rest fit: first the idle ones, and then the largest.
func (p *pool) watch() {
	p.mu.Lock()
	defer p.mu.Unlock()
	sizes, total := map[*process]int64{}, int64(0)
	for _, w := range slices.Concat(p.idle, p.busy) {
		if w.isAlive() {
			sizes[w] = w.memory()
			total += sizes[w]
		}
	}
	slices.SortFunc(p.busy, func(a, b *process) int { return cmp.Compare(sizes[b], sizes[a]) })
	for _, w := range slices.Concat(p.idle, p.busy) {
		if total > p.cfg.Memory {
			w.kill(&Error{Message: "the statement needs more memory than is free", kind: c.ErrorTypeOutOfMemory, greedy: sizes[w]-w.kept > p.cfg.Memory/2})
			total -= sizes[w]
		}
	}
	if p.watching = len(p.busy) > 0; p.watching {
		time.AfterFunc(lookEvery, p.watch)
	}
}
