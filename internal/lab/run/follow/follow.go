// Package follow puts a crowd of followers on a store, all in one process, and
// measures how soon they are ready and how soon each change reaches them.
package follow

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx"
)

// Options describes a run.
type Options struct {
	Store     *client.Store
	Network   *netx.Network
	Listener  net.Listener // where followers hand each other checkpoints
	Advertise string       // its URL; empty makes each follower fetch from others or the store, and hand nothing on
	Followers int
	Tables    []string // held by each follower, which is sent only their deltas
	Rate      float64  // of the run's own changes, a second
	Duration  time.Duration
}

// Report is what a run found.
type Report struct {
	Followers int     `json:"followers"`
	ReadyMS   float64 `json:"ready_ms"` // from their start until the last was ready
	FromStore uint64  `json:"checkpoints_from_store"`
	FromPeers uint64  `json:"checkpoints_from_peers"`

	Changes  int    `json:"changes"`  // the run's own
	Versions uint64 `json:"versions"` // from all writers
	// A change waits for its acknowledgement from when it was due.
	AckP50MS float64 `json:"ack_p50_ms"`
	AckP99MS float64 `json:"ack_p99_ms"`
	AckMaxMS float64 `json:"ack_max_ms"`
	// WarmAckP99MS leaves out the first seconds, in which the writer opens its connections.
	WarmAckP99MS float64 `json:"warm_ack_p99_ms"`
	// Lag runs from a change's acknowledgement to the last follower having it.
	LagP50MS float64 `json:"lag_p50_ms"`
	LagP99MS float64 `json:"lag_p99_ms"`
	LagMaxMS float64 `json:"lag_max_ms"`
	MaxAgeMS float64 `json:"max_age_ms"` // of any follower's view, as it was replaced
	// ApplyShare is the mean share of the time that a follower spent applying deltas.
	ApplyShare float64 `json:"apply_share"`
	Switches   uint64  `json:"switches"`
	// Violations counts changes that took over 2 s, repairs, and views that were
	// stale, refused or older than the one before.
	Violations int `json:"violations"`
	// Wrong counts those of them that no delay explains: repairs, and views older than the one before.
	Wrong int `json:"-"`
}

// Run starts the followers together, writes for the duration, and stops them.
func Run(ctx context.Context, o Options) (Report, error) {
	// The followers share one small heap, which would be collected all the time, and stall them all at once.
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	report := Report{Followers: o.Followers}
	w := &writer{store: o.Store, table: "lab_follow_" + rand.Text()[:8]}
	identity, err := w.prepare(ctx)
	if err != nil {
		return report, err
	}
	defer w.cleanUp(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	following, stop := context.WithCancel(ctx)
	defer stop()

	crowd, err := newCrowd(o, identity)
	if err != nil {
		return report, err
	}
	server := &http.Server{Handler: o.Network.Guard(netx.Read, crowd.mux), ReadHeaderTimeout: 10 * time.Second}
	defer server.Close()
	go server.Serve(o.Listener) //nolint:errcheck // ends when closed
	began := time.Now()
	for _, f := range crowd.feeds {
		running.Go(func() { _ = f.Run(following) })
	}
	if err := crowd.reach(ctx, 0); err != nil {
		return report, err
	}
	report.ReadyMS = milliseconds(time.Since(began))

	first := crowd.feeds[0].Stats().Version
	for _, f := range crowd.feeds {
		running.Go(func() { crowd.watch(following, f) })
	}
	began = time.Now()
	acks, err := w.write(ctx, o.Rate, o.Duration)
	if err != nil {
		return report, err
	}
	last := first
	for _, a := range acks {
		last = max(last, a.version)
	}
	if err := crowd.reach(ctx, last); err != nil {
		return report, err
	}
	report.Changes, report.Versions = len(acks), last-first
	took := time.Since(began)
	stop()
	running.Wait()
	crowd.summarise(&report, acks, took)
	return report, nil
}

const warmUp = 3 * time.Second

func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, time.Hour.Microseconds(), 3)
}

func (c *crowd) summarise(r *Report, acks []ack, took time.Duration) {
	waits, warmWaits, lags := newHistogram(), newHistogram(), newHistogram()
	for _, a := range acks {
		lag := max(0, c.lastArrival(a.version).Sub(a.at))
		_ = waits.RecordValue(a.at.Sub(a.due).Microseconds())
		if a.due.Sub(acks[0].due) >= warmUp {
			_ = warmWaits.RecordValue(a.at.Sub(a.due).Microseconds())
		}
		_ = lags.RecordValue(lag.Microseconds())
		if lag > 2*time.Second {
			r.Violations++
		}
	}
	r.AckP99MS, r.LagMaxMS = float64(waits.ValueAtQuantile(99))/1e3, float64(lags.Max())/1e3
	r.AckP50MS, r.AckMaxMS = float64(waits.ValueAtQuantile(50))/1e3, float64(waits.Max())/1e3
	r.WarmAckP99MS = float64(warmWaits.ValueAtQuantile(99)) / 1e3
	r.LagP50MS, r.LagP99MS = float64(lags.ValueAtQuantile(50))/1e3, float64(lags.ValueAtQuantile(99))/1e3
	r.MaxAgeMS, r.Violations = milliseconds(c.maxAge), r.Violations+c.violations
	for _, f := range c.feeds {
		s := f.Stats()
		r.FromStore, r.FromPeers, r.Switches = r.FromStore+s.FromStore, r.FromPeers+s.FromPeers, r.Switches+s.Switches
		r.Wrong += int(s.Repairs + s.Rejected)
		r.ApplyShare += s.ApplyTime.Seconds() / took.Seconds() / float64(len(c.feeds))
	}
	r.Wrong += int(c.backwards.Load())
	r.Violations += r.Wrong
}

func (r Report) String() string {
	return fmt.Sprintf(`%d followers ready in %.0f ms; checkpoints: %d from the store, %d from followers
%d changes among %d versions; acknowledged: p50 %.1f ms, p99 %.1f ms, max %.1f ms; p99 after the first %v, %.1f ms
acknowledgement to the last follower: p50 %.1f ms, p99 %.1f ms, max %.1f ms
oldest view %.0f ms; %.1f%% of a follower's time applying; %d changes of member
%d violations
`, r.Followers, r.ReadyMS, r.FromStore, r.FromPeers, r.Changes, r.Versions, r.AckP50MS, r.AckP99MS, r.AckMaxMS, warmUp, r.WarmAckP99MS,
		r.LagP50MS, r.LagP99MS, r.LagMaxMS, r.MaxAgeMS, 100*r.ApplyShare, r.Switches, r.Violations)
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1e3 }
