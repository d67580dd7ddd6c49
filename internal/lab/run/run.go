// Package run replays a workload on a running cluster, records the history and
// has it checked.
package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/run/load"
	"github.com/tidemark/tidemark/internal/lab/run/operator"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// DefaultTimeout is how long a query may take, and what a miss counts as.
const DefaultTimeout = 10 * time.Second

// Options describes a run.
type Options struct {
	// DefaultPatience has writers wait for a member as a user's would. Otherwise they soon send a change again, to test repeats.
	DefaultPatience bool
	// Cluster is a local cluster. Without one, give the URLs of Stores and
	// Routers; the trace can then have no faults.
	Cluster         cluster.Injector
	Stores, Routers []string
	Network         *netx.Network // Nil is plain TCP.

	Trace trace.Trace
	// Changes, if set, replaces the trace's with ones made for the placement
	// that the cluster has now.
	Changes func(placement iter.Seq[client.Segment]) []trace.Change
	// Operator may work beside the trace. The run then also takes a census of the
	// servers' copies every second or so.
	Operator operator.Mode
	// Route asks routers for plans rather than answers.
	Route bool
	// Echo says that the routers are bare echoes: there is no store, and the
	// answers are timed but not checked.
	Echo    bool
	Warmup  time.Duration
	Timeout time.Duration
	// Unwatched is the share of servers whose receipts are not collected.
	Unwatched float64
	// Dedicated says that the process does nothing else, so GOMAXPROCS may be
	// lowered to suit the load while it runs.
	Dedicated bool
	// Confine, if set, is called just before the load, and its undo just after.
	Confine func() (undo func() error, err error)

	// History is a new or empty folder to keep the history in. Without it, the
	// history is kept, in a temporary folder, only if it shows a violation.
	History string
	Check   check.Options
	Sharding
	// Progress, if set, is told of each step.
	Progress func(string)
}

// Result is the checker's report, and what the run cost.
type Result struct {
	check.Report
	Usage map[string]Usage `json:"usage,omitempty"`
	// Stolen is the cores that a hypervisor kept from this machine during the load, on average.
	Stolen  float64 `json:"stolen_cores,omitempty"`
	CheckS  float64 `json:"check_s"`
	History string  `json:"history,omitempty"`
}

// Print writes the result for people to read.
func (r Result) Print(w io.Writer) {
	r.Report.Print(w)
	if r.History != "" {
		fmt.Fprintf(w, "history     %s\n", r.History)
	}
}

// runner is one run in progress.
type runner struct {
	Options
	dir    recording.Dir
	header recording.Header
	http   *http.Client
	store  *client.Store
	driver *load.Driver
	zero   time.Time
	// servers holds the address of each server that this run may watch.
	servers map[string]string
	log     logTail
	// writing is shared by the requests that change the store. A restore has it alone.
	writing sync.RWMutex
	// interrupt is how a restore cuts short a large import, if one is under way.
	interrupt chan struct{}
}

// Run replays the workload and checks what happened. Violations are in the
// result; an error means that the run or the check could not be finished. A
// shard other than 0 hands its history to shard 0, and has no result of its own.
func Run(ctx context.Context, opts Options) (result Result, err error) {
	r := &runner{Options: opts, interrupt: make(chan struct{})}
	if err := r.prepare(); err != nil {
		return result, err
	}
	defer r.http.CloseIdleConnections()
	defer func() {
		if result.History = string(r.dir); r.History == "" && result.Violations == 0 {
			result.History, err = "", errors.Join(err, os.RemoveAll(string(r.dir)))
		}
	}()
	script, err := load.NewScript(r.Trace.Queries)
	if err != nil {
		return result, err
	}
	if r.Shard > 0 {
		return result, r.follow(ctx, script)
	}
	if r.Echo {
		return r.echo(ctx, script)
	}
	if result, err = r.lead(ctx, script); err != nil {
		return result, err
	}
	r.say("checking the history")
	began := time.Now()
	result.Report, err = check.Check(r.Check, string(r.dir))
	result.CheckS = time.Since(began).Round(10 * time.Millisecond).Seconds()
	return result, err
}

// Validate refuses settings that make no sense, whatever the cluster.
func (o *Options) Validate() error {
	if o.Timeout < 0 || o.Warmup < 0 || o.Check.Recovery < 0 {
		return errors.New("the timeout, warm-up and recovery time cannot be negative")
	}
	if !(o.Unwatched >= 0 && o.Unwatched <= 1) {
		return fmt.Errorf("the unwatched share, %v, is not from 0 to 1", o.Unwatched)
	}
	return o.checkShards()
}

func (r *runner) prepare() error {
	r.Network, r.Timeout = cmp.Or(r.Network, new(netx.Network)), cmp.Or(r.Timeout, DefaultTimeout)
	if r.Cluster != nil {
		m := r.Cluster.Manifest()
		r.Stores = cluster.URLs(m.Stores)
		if len(r.Routers) == 0 {
			r.Routers = cluster.URLs(m.Routers)
		}
	}
	if len(r.Routers) == 0 || len(r.Stores) == 0 && r.Shard == 0 && !r.Echo {
		return errors.New("a run needs at least one store member and one router")
	}
	if err := errors.Join(r.checkFaults(), r.Validate()); err != nil {
		return err
	}
	r.http = httpx.DialInTurn(r.Network.HTTPClient(netx.Stores))
	r.store = &client.Store{URLs: r.Stores, HTTP: r.http, Patience: time.Second}
	if r.DefaultPatience {
		r.store.Patience = 0
	}
	r.header = recording.Header{Warmup: recording.ToMicros(r.Warmup), Timeout: recording.ToMicros(r.Timeout), Shard: r.Shard, Shards: r.Shards}
	if r.History == "" {
		dir, err := os.MkdirTemp("", "tidemark-history-")
		r.dir = recording.Dir(dir)
		return err
	}
	if r.dir = recording.Dir(r.History); len(r.dir.Entries("*")) > 0 {
		return fmt.Errorf("the folder for the history, %s, is not empty", r.History)
	}
	return os.MkdirAll(r.History, 0o755)
}

func (r *runner) say(format string, args ...any) {
	if r.Progress != nil {
		r.Progress(fmt.Sprintf(format, args...))
	}
}

func (r *runner) now() recording.Micros { return r.at(time.Now()) }

func (r *runner) at(t time.Time) recording.Micros { return recording.ToMicros(t.Sub(r.zero)) }

// sleepUntil reports false if ctx ended first.
func (r *runner) sleepUntil(ctx context.Context, at trace.Millis) bool {
	return backoff.Sleep(ctx, time.Until(r.zero.Add(at.Duration())))
}
