package intake

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/internal/backoff"
)

// Writers wait for a router for as long as it makes headway, so by default only an operator can end a long
// wait. This file tells them which router to stop.

// warnAfter is how long a router holds up writers before it is named, and spaces the log's lines.
const warnAfter = 5 * time.Second

// holdup is a router for which one version has waited long.
type holdup struct {
	router string
	waited time.Duration
}

// timeHoldups follows one version until it may be acknowledged, and then the newest.
func (in *Intake) timeHoldups(ctx context.Context) {
	var version uint64
	since, electedAt := time.Now(), time.Now()
	warn := rate.Sometimes{Interval: warnAfter}
	for backoff.Sleep(ctx, lookEvery) {
		router, waits := in.awaited(in.rears.all(), version)
		if !in.cfg.Peers.Reign().Self {
			electedAt = time.Now()
		} else if waits && in.cfg.HeldUp != nil {
			in.cfg.HeldUp(ctx, router, version, time.Since(since), time.Since(electedAt))
		}
		switch {
		case !waits:
			version, _ = in.rears.wants()
			since = time.Now()
			in.holdup.Store(nil)
		case time.Since(since) >= warnAfter:
			in.holdup.Store(&holdup{router, time.Since(since)})
			warn.Do(func() {
				in.cfg.Logger.Warn("writers are waiting for a slow router; stop it to free them", "router", router, "version", version)
			})
		}
	}
}

// Trouble names a router that has held up writers for long, if there is one.
func (in *Intake) Trouble() string {
	h := in.holdup.Load()
	if h == nil {
		return ""
	}
	return fmt.Sprintf("writers have waited %v for slow router %q; stop it to free them", h.waited.Round(time.Second), h.router)
}

var heldSeconds = prometheus.NewDesc("tidemark_store_writers_held_seconds",
	"How long writers have waited for a slow router, from 5 s on. Stop that router to free them.", []string{"router"}, nil)

// Describe is for [prometheus.Collector].
func (*Intake) Describe(out chan<- *prometheus.Desc) { out <- heldSeconds }

// Collect is for [prometheus.Collector].
func (in *Intake) Collect(out chan<- prometheus.Metric) {
	if h := in.holdup.Load(); h != nil {
		out <- prometheus.MustNewConstMetric(heldSeconds, prometheus.GaugeValue, h.waited.Seconds(), strings.ToValidUTF8(h.router, "?"))
	}
}
