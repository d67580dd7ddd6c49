package roster

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "tidemark_roster_"

type metrics struct {
	confirmed, unloads, unloadsRefused, deaths, audits prometheus.Counter
	leasedBytes                                        prometheus.Gauge
	scans                                              prometheus.Histogram
}

func newMetrics(r *Roster) *metrics {
	factory := promauto.With(r.cfg.Registerer)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	gauge := func(name, help string, of func(*server) int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 {
			r.mu.Lock()
			defer r.mu.Unlock()
			sum := 0
			for _, s := range r.servers {
				sum += of(s)
			}
			return float64(sum)
		})
	}
	one := func(holds bool) int {
		if holds {
			return 1
		}
		return 0
	}
	gauge("servers_connected", "Servers with a link to this member.", func(s *server) int { return one(s.link != nil) })
	gauge("servers_dead", "Registered servers that are listed as not alive, or as unheard.", func(s *server) int {
		return one(s.listed && !s.record.Heard() && !s.record.External)
	})
	gauge("servers_unheard", "Servers that the sequencer has lost, and that stay up because others reach them.", func(s *server) int {
		return one(s.listed && s.record.Unheard())
	})
	gauge("replicas_awaited", "Replicas that are offline until their server reports them.", func(s *server) int {
		return r.listingOf(s).awaited
	})
	gauge("replicas_failing", "Listed replicas that their server cannot load, or that have other data than their segment.", func(s *server) int {
		if s.session == nil {
			return 0
		}
		return len(s.session.problems)
	})
	gauge("replicas_lagging", "Growing replicas that are offline for being behind.", func(s *server) int {
		if s.session == nil {
			return 0
		}
		return s.session.lagging
	})
	gauge("replicas_warning", "Growing replicas of which their server says that something is amiss, such as a stall.", func(s *server) int {
		if s.session == nil {
			return 0
		}
		return len(r.warningsOf(s.session))
	})
	gauge("replicas_pinned", "Loads for changes that are not yet committed.", func(s *server) int { return len(s.pins) })
	gauge("orphans", "Replicas that servers keep from before a restore, and that are not listed.", func(s *server) int {
		if s.link == nil {
			return 0
		}
		return int(s.link.orphans.Load())
	})
	return &metrics{
		confirmed:      counter("confirmations_total", "Loads that servers confirmed."),
		unloads:        counter("unloads_total", "Unloads allowed after the grace period."),
		unloadsRefused: counter("unloads_refused_total", "Unloads put off because the replica is wanted again or may be the only copy."),
		deaths:         counter("deaths_total", "Servers marked down or unheard for silence."),
		audits:         counter("audits_total", "Servers compared in full with their listing, because the digests differed."),
		leasedBytes:    factory.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + "leased_bytes", Help: "Bytes of old replicas that leases keep on the server that has most."}),
		scans: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "scan_seconds", Help: "Scans of the whole placement, each serving any number of audits.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
		}),
	}
}
