package balance

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/netx/moved"
)

// Options describes a run.
type Options struct {
	Store *client.Store
	Limits
	// Rate is the most segments that are changed in a second.
	Rate float64
	// Watch keeps going until the context ends.
	Watch bool
	// DryRun returns the plan, and changes nothing.
	DryRun bool
	// Force lets retention shrink a table sharply.
	Force bool
}

// Defaults are the options of `tidemark balance`. See journal/balancing.md.
var Defaults = Options{Rate: 5000, Limits: Limits{Extra: 0.05, LostAfter: time.Minute, MaxLoading: 1000, LoadTimeout: 10 * time.Minute}}

// Result is what a run did, or in a dry run would do.
type Result struct {
	Version uint64 `json:"version"`
	Added   int    `json:"added"`   // Replicas.
	Removed int    `json:"removed"` // Replicas.
	Dropped int    `json:"dropped"` // Segments.
	Plan    []Step `json:"plan,omitempty"`
	Status
}

const (
	// tick is the shortest round.
	tick          = time.Second / roundsASecond
	roundsASecond = 10
	// upkeepEvery spaces the looks at retention, and the retries of what was refused.
	upkeepEvery = time.Minute
	// outageTimeout is how long the store may be out of reach before a single run gives up.
	outageTimeout = time.Minute
	// reportEvery spaces the log's lines on progress.
	reportEvery = 5 * time.Second
)

// runner is one run in progress.
type runner struct {
	Options
	listener
	diskListener
	feed    *feed.Feed
	planner *Planner
	result  Result
	logged  Result // As it was when the log last told of it.
	rounds  rounds
	// sent guards the result and the planner while a round's changes are being sent.
	sent sync.Mutex
	// dropRefused says that the store refused a drop in the last round, so a late segment may have come.
	dropRefused bool

	// storeAhead is how far a member's clock was ahead of this machine's.
	storeAhead time.Duration

	observed, upkept, reported, dated time.Time
	youngNotice, dateWarning          sync.Once
}

// Run brings every table to its targets. What could not be done is in the result's
// Problems. An error means that the run was cut short.
func Run(ctx context.Context, opts Options) (Result, error) {
	cluster, err := reach(ctx, opts)
	if opts.Watch && errors.Is(err, context.Canceled) {
		return Result{}, nil
	} else if err != nil {
		return Result{}, err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if given := opts.Store; opts.Watch {
		following := moved.Follow(ctx, cmp.Or(given.HTTP, http.DefaultClient), cluster.Identity, given.URLs, slog.Default())
		opts.Store = &client.Store{URLs: given.URLs, Identity: cluster.Identity, HTTP: following, Patience: given.Patience, Writer: given.Writer}
	}
	opts.Once = !opts.Watch
	r := &runner{Options: opts, planner: NewPlanner(opts.Limits), observed: time.Now(), reported: time.Now()}
	r.planner.Disks(cluster.Servers)
	r.disksAsked = time.Now()
	r.feed, err = feed.New(feed.Config{
		Name: "balance-" + strings.ToLower(rand.Text()[:6]), Transient: true, NoQueries: true,
		Identity: cluster.Identity, Stores: opts.Store.URLs, HTTPClient: opts.Store.HTTP, RecentBytes: -1,
	})
	if err != nil {
		return Result{}, err
	}
	var following sync.WaitGroup
	following.Go(func() { _ = r.feed.Run(ctx) }) // It fails only if it is called twice.
	defer following.Wait()
	defer stop()

	err = r.loop(ctx)
	if r.Watch && errors.Is(err, context.Canceled) {
		err = nil
	}
	return r.result, err
}

// reach asks the store who it is. A watching balancer waits for that as it would in any later outage.
func reach(ctx context.Context, opts Options) (client.Cluster, error) {
	if opts.Watch {
		first, cancel := context.WithTimeout(ctx, feed.StaleAfter)
		defer cancel()
		cluster, err := opts.Store.Cluster(first)
		if err == nil || first.Err() == nil || ctx.Err() != nil {
			return cluster, err
		}
		slog.Warn("balance: waiting for the store", "reason", err)
	}
	return opts.Store.Cluster(ctx)
}

func (r *runner) loop(ctx context.Context) error {
	// Each round sends what the rate allows in the time that the last one took.
	for allowance := tick; ctx.Err() == nil; {
		began := time.Now()
		r.rounds.begin()
		if err := r.observe(ctx); err != nil {
			return err
		}
		if !r.mayStep() {
			backoff.Sleep(ctx, tick)
			continue
		}
		if r.DryRun {
			r.plan()
			return nil
		}
		steps := r.planner.Next(int(math.Ceil(r.Rate * allowance.Seconds())))
		r.report(r.planner.Status())
		if !r.Watch && !r.result.Busy() {
			return nil
		}
		r.rounds.end(planning)
		if err := r.commit(ctx, steps); err != nil {
			return err
		}
		r.rounds.end(committing)
		allowance = min(max(tick, time.Since(began)), time.Second)
		owed := time.Duration(float64(len(steps)) / r.Rate * float64(time.Second))
		if !backoff.Sleep(ctx, max(tick, owed)-time.Since(began)) {
			break
		}
	}
	return ctx.Err()
}

// observe shows the planner a fresh snapshot that has this run's changes.
func (r *runner) observe(ctx context.Context) error {
	r.hearDisks(ctx)
	view, err := r.freshView(ctx)
	if err != nil {
		return err
	}
	if err := r.tellDates(ctx, view.Snapshot); err != nil {
		return err
	}
	r.rounds.end(following)
	// Time for which this process was paused says nothing about the servers.
	r.planner.Observe(view.Snapshot, min(time.Since(r.observed), feed.StaleAfter))
	r.observed = time.Now()
	r.rounds.end(planning)
	r.listen(ctx)
	r.rounds.end(hearing)
	r.result.Version = view.Snapshot.Version()
	if r.dropRefused {
		r.dropRefused = false
		if _, young, err := r.date(ctx); err == nil { // Otherwise the next refusal asks again.
			r.planner.KeepYoung(young)
		}
	}
	if time.Since(r.upkept) < upkeepEvery {
		return nil
	}
	r.planner.RetryRefused()
	if r.planner.HasRetention() {
		now, young, err := r.date(ctx)
		if err != nil && !r.Watch {
			return err
		} else if err != nil {
			slog.Warn("balance: retention is put off", "error", err)
		} else {
			r.planner.KeepYoung(young)
			r.planner.Expire(now, r.Force)
		}
	}
	r.upkept = time.Now()
	return nil
}

func (r *runner) freshView(ctx context.Context) (*feed.View, error) {
	for began, warned := time.Now(), false; ; {
		view := r.feed.View()
		if view.Err() == nil && !view.Stale() {
			if view.Snapshot.Version() >= r.result.Version {
				return view, nil
			}
		} else {
			r.planner.Interrupt()
			r.observed = time.Now()
		}
		waited, trouble := time.Since(began), r.feed.Stats().Trouble
		// The feed outlasts any fault, but no wait gives a certificate another role.
		if waited > outageTimeout && !r.Watch || strings.Contains(trouble, "HTTP 403") {
			return nil, fmt.Errorf("cannot follow the store: %s", trouble)
		}
		if waited > feed.StaleAfter && !warned {
			slog.Warn("balance: waiting for the store", "reason", trouble)
			warned = true
		}
		select {
		case <-view.Replaced():
		case <-time.After(time.Second):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// date returns the earlier of this machine's date and the store's, and [client.Cluster.Young].
func (r *runner) date(ctx context.Context) (_ time.Time, young map[string][][2]int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, feed.StaleAfter)
	defer cancel()
	cluster, err := r.Store.Cluster(ctx)
	if err == nil {
		r.storeAhead = time.Until(time.UnixMilli(cluster.Time))
	}
	if err == nil && cluster.Time-cluster.Date > (24*time.Hour).Milliseconds() {
		r.dateWarning.Do(func() {
			slog.Warn("balance: the date for retention and age_tiers is over a day behind; unless the store is idle, run `tidemark date set`", "date", time.UnixMilli(cluster.Date).UTC())
		})
	}
	return time.UnixMilli(min(cluster.Date, time.Now().UnixMilli())), cluster.Young, err
}

func (r *runner) plan() {
	r.result.Plan = r.planner.Foretell()
	r.result.Status = r.planner.Status()
	for _, step := range r.result.Plan {
		r.result.Added += len(step.Add)
		r.result.Removed += len(step.Remove)
		r.result.Dropped += ifSo(step.Drop)
	}
}

// report logs what is new in the status.
func (r *runner) report(status Status) {
	last := r.result.Status
	r.result.Status = status
	if len(status.Down) > 0 && !slices.Equal(status.Down, last.Down) {
		slog.Info("balance: waiting before replicas are replaced", "down", status.Down, "lost_after", r.LostAfter)
	}
	if r.Watch && status.Young > 0 {
		r.youngNotice.Do(func() { slog.Info("balance: some segments are "+keptAsYoung, "segments", status.Young) })
	}
	// Under a stream of changes, work starts and ends many times a second.
	if time.Since(r.reported) < reportEvery {
		return
	}
	was, is := r.logged, r.result
	r.logged = is
	r.reported = time.Now()
	slowest := r.rounds.takeSlowest()
	if is.Added != was.Added || is.Removed != was.Removed || is.Dropped != was.Dropped || is.Pending != was.Pending {
		slog.Info("balance: progress", "added", is.Added, "removed", is.Removed, "dropped", is.Dropped, "pending", is.Pending, "slowest_round", slowest)
	}
	for _, problem := range is.Problems {
		if r.Watch && !slices.Contains(was.Problems, problem) {
			slog.Warn("balance: " + problem)
		}
	}
}
