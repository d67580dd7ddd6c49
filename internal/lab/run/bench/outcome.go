package bench

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/run"
)

// Outcome is a round's result, and what is known besides of a drill.
type Outcome struct {
	run.Result
	Recoveries []check.Recovery `json:"recoveries,omitempty"`
	NewLeaders []NewLeader      `json:"new_leaders,omitempty"`
	Lag        *LagCost         `json:"lag,omitempty"`
	Zone       *ZoneCost        `json:"zone,omitempty"`
	Absences   []Absence        `json:"absences,omitempty"`
	Tenant     *TenantCost      `json:"tenant,omitempty"`
	// WorkersLost counts the times that engines were sent a fatal query.
	WorkersLost int64 `json:"workers_lost,omitempty"`
	// AllDownMS is how long after the start of the first fault every server was listed as down, if ever.
	AllDownMS int64 `json:"all_down_ms,omitempty"`
	// Missed says which of the drill's targets were not met.
	Missed []string `json:"missed,omitempty"`
}

// NewLeader is a member that began to sequence changes, so long after the start of the first fault.
type NewLeader struct {
	Name    string `json:"name"`
	AfterMS int64  `json:"after_ms"`
}

// Err is nil if there was no violation, and no target was missed.
func (o Outcome) Err() error {
	if err := o.Result.Err(); err != nil || len(o.Missed) == 0 {
		return err
	}
	return fmt.Errorf("a drill missed its target: %s", strings.Join(o.Missed, "; "))
}

// Print writes the outcome for people to read.
func (o Outcome) Print(w io.Writer) {
	o.Result.Print(w)
	for _, leader := range o.NewLeaders {
		fmt.Fprintf(w, "new leader  %s, %d ms after the first fault began\n", leader.Name, leader.AfterMS)
	}
	for _, a := range o.Absences {
		fmt.Fprintf(w, "not ready   %s, from %d to %d ms after the first fault began\n", a.Router, a.FromMS, a.ToMS)
	}
	if lag := o.Lag; lag != nil {
		fmt.Fprintf(w, "lag         %.2f%% of queries were slow, and %.2f%% outside it; its server had %.1f%% of the requests before, %.1f%% during and %.1f%% after\n",
			100*lag.SlowDuring, 100*lag.SlowOutside, 100*lag.ShareBefore, 100*lag.ShareDuring, 100*lag.ShareAfter)
	}
	if z := o.Zone; z != nil {
		fmt.Fprintf(w, "zone        changes took up to %.0f ms, but for %d that needed it; elsewhere the p99 was %.1f ms before, and %.1f ms in second %d of the loss\n",
			z.ChangeMaxMS, z.Stranded, z.CalmP99MS, z.WorstP99MS, z.WorstSecond)
	}
	if t := o.Tenant; t != nil {
		fmt.Fprintf(w, "tenant      %d of its %d slow queries were answered; others' p99 was %.1f ms alone and %.1f ms beside them\n", t.Answered, t.Sent, t.AloneP99MS, t.BesideP99MS)
	}
	if o.WorkersLost > 0 {
		fmt.Fprintf(w, "workers     %d were killed by fatal queries\n", o.WorkersLost)
	}
	for _, miss := range o.Missed {
		fmt.Fprintf(w, "missed      %s\n", miss)
	}
}

// Play runs a round, and holds a drill to its targets.
func (b *Bench) Play(ctx context.Context, opts run.Options, round Round) (o Outcome, err error) {
	if len(round.Targets) == 0 {
		o.Result, err = b.Run(ctx, opts, round.Traffic, round.Faults...)
	} else {
		o, err = b.runWatched(ctx, opts, round)
	}
	if round.Name != "" {
		o.Recoveries = o.Result.Recoveries
	}
	for _, target := range round.Targets {
		if miss := target(o); miss != nil {
			o.Missed = append(o.Missed, miss.Error())
		}
	}
	return o, err
}

// runWatched is [Bench.Run] with a record of who leads, and of servers going down.
func (b *Bench) runWatched(ctx context.Context, opts run.Options, round Round) (o Outcome, err error) {
	reigns, err := b.WatchReigns(ctx)
	if err != nil {
		return o, err
	}
	defer reigns.Stop()
	faults := &timedInjector{Injector: b.Cluster}
	absences := b.watchRouters(ctx)
	defer func() { o.Absences = absences(faults.first.Load()) }()
	watching, stop := context.WithCancel(ctx)
	allDownAt := make(chan time.Time, 1)
	go func() { allDownAt <- b.awaitAllDown(watching) }()
	lag, lostBefore := &lagWatch{Injector: faults, bench: b}, b.workersLost()
	opts.Cluster = lag
	opts.DefaultPatience = round.LosesZone
	opts.Check.Greedy = round.Greedy
	o.Result, err = b.runAndRead(ctx, opts, round, func(history recording.Dir) (err error) {
		if round.tenant != nil {
			o.Tenant, err = tenantCost(history)
			return err
		}
		if o.Lag, err = lag.cost(history); err == nil && round.LosesZone {
			o.Zone, err = zoneCost(history, opts.Warmup)
		}
		return err
	})
	o.WorkersLost = b.workersLost() - lostBefore
	stop()
	if at, first := <-allDownAt, faults.first.Load(); first != nil && at.After(*first) {
		o.AllDownMS = at.Sub(*first).Milliseconds()
	}
	for _, reign := range reigns.Seen() {
		if first := faults.first.Load(); first != nil && reign.Began.After(*first) {
			o.NewLeaders = append(o.NewLeaders, NewLeader{reign.Leader, reign.Began.Sub(*first).Milliseconds()})
		}
	}
	return o, err
}

// timedInjector notes when it is first asked for a fault.
type timedInjector struct {
	cluster.Injector
	first atomic.Pointer[time.Time]
}

func (t *timedInjector) Inject(ctx context.Context, kind, target string, d time.Duration) (cluster.Injected, error) {
	t.first.CompareAndSwap(nil, new(time.Now()))
	return t.Injector.Inject(ctx, kind, target, d)
}
