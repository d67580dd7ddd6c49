package router

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidemark/tidemark/scatter"
)

// metrics are those of the query path. Every series is made at the start, so
// that a rate sees its first increase and a query looks up no label.
type metrics struct {
	query, route                  endpointMetrics
	invalid, stale, missing       prometheus.Counter
	first, retries, hedges, moves prometheus.Counter
	restarts, failures, dials     prometheus.Counter
	afterSilence                  prometheus.Counter
	shared                        prometheus.Counter
	fanOut                        prometheus.Histogram
	shortages                     map[string]prometheus.Counter
}

type endpointMetrics struct {
	complete, partial prometheus.Counter
	refused           map[scatter.Reason]prometheus.Counter
	duration          prometheus.Observer
}

func newMetrics(registry prometheus.Registerer) *metrics {
	add := promauto.With(prometheus.WrapRegistererWithPrefix("tidemark_router_", registry))
	counter := func(name, help string) prometheus.Counter {
		return add.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	answers := add.NewCounterVec(prometheus.CounterOpts{
		Name: "answers_total", Help: "Answers, by status and by the reason for a refusal.",
	}, []string{"endpoint", "status", "reason"})
	duration := add.NewHistogramVec(prometheus.HistogramOpts{
		Name: "answer_seconds", Help: "Time from reading a request to its answer.",
		Buckets: []float64{.00025, .0005, .001, .0025, .005, .01, .025, .05, .1, .25, 1, 5},
	}, []string{"endpoint"})
	endpoint := func(name string) endpointMetrics {
		m := endpointMetrics{
			complete: answers.WithLabelValues(name, string(scatter.Complete), ""),
			partial:  answers.WithLabelValues(name, string(scatter.Partial), ""),
			refused:  map[scatter.Reason]prometheus.Counter{},
			duration: duration.WithLabelValues(name),
		}
		for reason := range refusals {
			m.refused[reason] = answers.WithLabelValues(name, string(scatter.Refused), string(reason))
		}
		return m
	}
	requests := add.NewCounterVec(prometheus.CounterOpts{
		Name: "server_requests_total", Help: "Requests sent to servers, by kind.",
	}, []string{"kind"})
	overloads := add.NewCounterVec(prometheus.CounterOpts{
		Name: "overloads_total", Help: "Queries refused for the router's own load, by what it was short of.",
	}, []string{"short_of"})
	byShortage := map[string]prometheus.Counter{}
	for _, short := range shortages {
		byShortage[short.label] = overloads.WithLabelValues(short.label)
	}
	return &metrics{
		shortages: byShortage,
		query:     endpoint("query"), route: endpoint("route"),
		first: requests.WithLabelValues("first"), retries: requests.WithLabelValues("retry"), hedges: requests.WithLabelValues("hedge"),
		moves:        requests.WithLabelValues("move"),
		invalid:      counter("invalid_requests_total", "Requests that were not a valid query."),
		stale:        counter("stale_answers_total", "Complete or partial answers that were marked stale."),
		missing:      counter("missing_segments_total", "Segments missing from answers."),
		restarts:     counter("query_restarts_total", "Times that a query began again on a newer version."),
		failures:     counter("server_failures_total", "Requests to servers that ended in an error."),
		afterSilence: counter("silence_retries_total", "Retries that were made because nothing came from a server or its engine."),
		shared:       counter("shared_queries_total", "Queries answered from the run of an identical one."),
		dials:        counter("dials_total", "Attempts to connect to a server."),
		fanOut: add.NewHistogram(prometheus.HistogramOpts{
			Name: "fan_out_servers", Help: "Servers whose replies made up an answer.",
			Buckets: prometheus.ExponentialBuckets(1, 2, 10),
		}),
	}
}

func (m *metrics) answered(route bool, o *scatter.Outcome, took time.Duration) {
	endpoint := &m.query
	if route {
		endpoint = &m.route
	}
	endpoint.duration.Observe(took.Seconds())
	switch o.Status {
	case scatter.Complete:
		endpoint.complete.Inc()
	case scatter.Partial:
		endpoint.partial.Inc()
	case scatter.Refused:
		endpoint.refused[o.Reason].Inc()
	}
	if o.Stale && o.Status != scatter.Refused {
		m.stale.Inc()
	}
	count(m.missing, o.Missing.Count)
	m.ran(o)
}

// ran counts a run's requests.
func (m *metrics) ran(o *scatter.Outcome) {
	if o.Effort.Requests > 0 {
		m.fanOut.Observe(float64(o.Servers))
	}
	count(m.first, o.Effort.Requests-o.Effort.Retries-o.Effort.Hedges-o.Effort.Moves)
	count(m.moves, o.Effort.Moves)
	count(m.retries, o.Effort.Retries)
	count(m.afterSilence, o.Effort.AfterSilence)
	count(m.hedges, o.Effort.Hedges)
	count(m.restarts, o.Effort.Restarts)
}

func count(counter prometheus.Counter, n int) {
	if n > 0 {
		counter.Add(float64(n))
	}
}
