// Package load sends queries in an open loop: each leaves when it is due,
// whatever became of the ones before it. Replies are copied into the history
// unparsed, so that a run costs little more than its system calls.
package load

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/netx"
)

// Router is one target of the load.
type Router struct{ Name, URL string }

// Config describes where load goes.
type Config struct {
	Network *netx.Network
	Routers []Router
	// Route asks for plans rather than answers.
	Route   bool
	Timeout time.Duration
	// LeastOpen sends each query to the router with the fewest unanswered, as the manual tells load balancers to.
	// Without it each gets an even share, so that a run on one machine tries them all alike, and a slow one shows.
	// See journal/choosing-a-router.md.
	LeastOpen bool
	// Out gets a [recording.Exchange] a line.
	Out io.Writer
}

// Driver runs one script.
type Driver struct {
	Config
	script *Script
	pools  []*pool
	spool  *spool
	zero   time.Time
	open   sync.WaitGroup // Queries that have not ended.
	latest atomic.Int64   // The index of a query sent just now.
	closed context.Context
	close  context.CancelFunc
	tasks  sync.WaitGroup
}

// perLane is how many queries a second one pacing goroutine sends. A write to
// a socket takes it 10 to 20 µs, in which the next query should seldom fall due,
// even on a busy machine that gives its thread only part of a core.
const perLane = 8000

func (s *Script) pacers() int {
	return 1 + int(float64(s.Len())/max(1, s.End().Duration().Seconds())/perLane)
}

// Threads is the best GOMAXPROCS for sending s. With more, the scheduler wakes
// another thread for almost every reply, which doubles the CPU used and makes
// queries leave later.
func (s *Script) Threads() int { return 1 + 2*s.pacers() }

// Connect opens connections to the routers ahead of the script.
func Connect(ctx context.Context, cfg Config, script *Script) (*Driver, error) {
	d := &Driver{Config: cfg, script: script, spool: newSpool(cfg.Out)}
	d.closed, d.close = context.WithCancel(context.Background())
	errs := make([]error, len(cfg.Routers))
	var wg sync.WaitGroup
	for i, r := range cfg.Routers {
		p, err := newPool(d, r)
		if errs[i] = err; err == nil {
			d.pools = append(d.pools, p)
			wg.Go(func() { errs[i] = p.warm(ctx) })
		}
	}
	wg.Wait()
	if err := errors.Join(errs...); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *Driver) now() recording.Micros { return recording.ToMicros(time.Since(d.zero)) }

// Start sends the script, with times counted from zero, and probes the routers
// until Close. The function returned waits until every query has ended.
func (d *Driver) Start(ctx context.Context, zero time.Time) (wait func() error) {
	d.zero = zero
	errs := make([]error, min(d.script.pacers(), max(1, runtime.GOMAXPROCS(0)/2)))
	var pacers sync.WaitGroup
	for pacer := range errs {
		pacers.Go(func() { errs[pacer] = d.pace(ctx, pacer, len(errs)) })
	}
	for _, p := range d.pools {
		d.tasks.Go(func() { d.probe(p) })
	}
	return func() error {
		pacers.Wait()
		d.open.Wait()
		return errors.Join(errs...)
	}
}

func (d *Driver) pace(ctx context.Context, pacer, pacers int) error {
	alarm, err := newAlarm()
	if err != nil {
		return err
	}
	defer alarm.close()
	for i := pacer; i < d.script.Len(); i += pacers {
		due := d.script.entries[i].due
		for wait := due - d.now(); wait > 0 && ctx.Err() == nil; wait = due - d.now() {
			if err := alarm.sleep(min(wait.Duration(), 100*time.Millisecond)); err != nil {
				return err
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		d.latest.Store(int64(i))
		d.open.Add(1)
		p := d.choose()
		p.open.Add(1)
		p.send(job{body: d.script.body(i), due: due})
	}
	return nil
}

// choose picks among the routers not known to be faulted, or among all if all are.
func (d *Driver) choose() *pool {
	first := rand.IntN(len(d.pools))
	if d.LeastOpen {
		return d.leastOpen(first)
	}
	for try := range 2 * len(d.pools) {
		i := (first + try) % len(d.pools)
		if 0 < try && try <= len(d.pools) { // Not the neighbour, which would get a double share.
			i = rand.IntN(len(d.pools))
		}
		if d.pools[i].healthy() {
			return d.pools[i]
		}
	}
	return d.pools[first]
}

// leastOpen settles a tie by the order from the pool at first.
func (d *Driver) leastOpen(first int) *pool {
	best := d.pools[first]
	for i := range d.pools {
		if p := d.pools[(first+i)%len(d.pools)]; p.healthy() && (!best.healthy() || p.open.Load() < best.open.Load()) {
			best = p
		}
	}
	return best
}

// Skip steers queries away from a router until resume is called and the router
// has answered a probe. It does nothing for a name that is not a router's.
func (d *Driver) Skip(name string) (resume func()) {
	for _, p := range d.pools {
		if p.Name == name {
			p.skipped.Add(1)
			return func() { p.failing.Store(true); p.skipped.Add(-1) }
		}
	}
	return func() {}
}

// maxProbes bounds a router's open probes. One would not do: while it waited for
// a paused server, a well router would get no traffic and seem to lag.
const maxProbes = 16

// probe sends cheap queries to a router that has not answered lately. So a
// faulted or idle router is still checked, and lag is seen to within a tick.
func (d *Driver) probe(p *pool) {
	if d.script.Len() == 0 {
		return
	}
	every := max(10*time.Millisecond, time.Duration(len(d.pools))*time.Millisecond/2)
	timer := time.NewTimer(time.Until(d.zero))
	defer timer.Stop()
	for {
		select {
		case <-d.closed.Done():
			return
		case <-timer.C:
		}
		quiet := (d.now() - recording.Micros(p.answered.Load())).Duration()
		if quiet >= every {
			if quiet = 0; p.probes.Load() < maxProbes {
				p.probes.Add(1)
				p.send(job{body: d.script.probe(int(d.latest.Load())), due: d.now(), probe: true})
			}
		}
		timer.Reset(every - quiet)
	}
}

// Close ends the probes and the connections, and flushes the history.
func (d *Driver) Close() error {
	d.close()
	d.tasks.Wait()
	for _, p := range d.pools {
		p.shut()
	}
	return d.spool.close()
}
