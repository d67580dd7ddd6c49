package router

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/scatter"
)

// Tracing turns on OpenTelemetry spans: one for a sampled query, and one for each of its
// requests to servers. It is off without a Provider, since spans need somewhere to go.
// See journal/metrics-and-spans.md for what a span costs.
type Tracing struct {
	Provider trace.TracerProvider
	// Share is the part of the queries without a traceparent header that is sampled,
	// from 0 to 1. A query with that header is sampled if the header says so.
	Share float64
	// Rate is the most queries sampled in a second. The default is DefaultTraceRate.
	Rate int

	limit *rate.Limiter
}

// DefaultTraceRate keeps spans under 1% of a core, even if clients ask for them with every query.
const DefaultTraceRate = 100

func (t *Tracing) complete() {
	t.Rate = cmp.Or(t.Rate, DefaultTraceRate)
	t.limit = rate.NewLimiter(rate.Limit(t.Rate), t.Rate)
}

const (
	traceParentHeader = "traceparent"
	// mostCallSpans keeps one wide query from filling the exporter's queue.
	mostCallSpans = 64
)

var kindNames = map[scatter.Kind]string{scatter.First: "first", scatter.Again: "retry", scatter.Hedge: "hedge", scatter.Moved: "move"}

// queryTrace is the spans of a sampled query. It is nil for any other, and then its methods do nothing.
type queryTrace struct {
	tracer trace.Tracer
	ctx    context.Context
	span   trace.Span
	calls  []trace.Span // as job.calls
}

// samples is all that a query pays unless it is sampled.
func (t *Tracing) samples(traceParent []byte) bool {
	const flagAt = len("00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-0")
	if t.Provider == nil {
		return false
	}
	if len(traceParent) <= flagAt {
		return rand.Float64() < t.Share
	}
	// The lowest bit of the flags says whether the caller has sampled it.
	return bytes.IndexByte([]byte("13579bdf"), traceParent[flagAt]) >= 0
}

// startTrace begins the job's span if it is sampled, and makes that the parent that servers are given.
func (j *job) startTrace() {
	tracing, given := &j.router.cfg.Tracing, j.exchange.TraceParent()
	j.shared.TraceParent = given
	if !tracing.samples(given) || !tracing.limit.Allow() {
		return
	}
	name := "query"
	if j.body.route {
		name = "route"
	}
	t := &queryTrace{tracer: tracing.Provider.Tracer("github.com/tidemark/tidemark/router")}
	header := propagation.MapCarrier{traceParentHeader: string(given)}
	parent := propagation.TraceContext{}.Extract(context.Background(), header)
	t.ctx, t.span = t.tracer.Start(parent, name, trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(j.began))
	propagation.TraceContext{}.Inject(t.ctx, header)
	j.shared.TraceParent = []byte(header[traceParentHeader])
	j.trace = t
}

// sent begins the span of the job's next call.
func (t *queryTrace) sent(request *scatter.Request) {
	if t == nil || len(t.calls) == mostCallSpans {
		return
	}
	server, _ := request.Snapshot.Server(request.Server)
	_, span := t.tracer.Start(t.ctx, "server request", trace.WithSpanKind(trace.SpanKindClient), trace.WithAttributes(
		attribute.String("tidemark.server", server.Name),
		attribute.String("tidemark.kind", kindNames[request.Kind]),
		attribute.Int("tidemark.segments", len(request.IDs)),
	))
	t.calls = append(t.calls, span)
}

// replied ends a call's span if the reply is its last.
func (t *queryTrace) replied(token uint64, reply *datawire.Reply) {
	if t == nil || token >= uint64(len(t.calls)) || !reply.Kind.Final() {
		return
	}
	span := t.calls[token]
	span.SetAttributes(
		attribute.Float64("tidemark.wait_ms", milliseconds(reply.Queued)),
		attribute.Float64("tidemark.work_ms", milliseconds(reply.Ran)),
	)
	// An engine's words may quote the query, so they stay out of the span.
	switch reply.Kind {
	case datawire.Rejected:
		span.SetStatus(codes.Error, "rejected")
	case datawire.Failed:
		span.SetStatus(codes.Error, "failed")
	case datawire.Full:
		span.SetStatus(codes.Error, "full")
	case datawire.Cancelled:
		span.SetStatus(codes.Error, "timeout")
	}
	span.End()
}

// failed ends the span of a call that got no reply.
func (t *queryTrace) failed(token uint64, err error) {
	if t != nil && token < uint64(len(t.calls)) {
		t.calls[token].SetStatus(codes.Error, err.Error())
		t.calls[token].End()
	}
}

// cancelled ends the span of a call that is no longer awaited.
func (t *queryTrace) cancelled(token int) {
	if t != nil && token < len(t.calls) {
		t.calls[token].SetAttributes(attribute.Bool("tidemark.cancelled", true))
		t.calls[token].End()
	}
}

// judged records the verdict.
func (t *queryTrace) judged(j *job, o *scatter.Outcome, requestID []byte) {
	if t == nil {
		return
	}
	t.span.SetAttributes(
		attribute.String("tidemark.request_id", string(requestID)),
		attribute.String("tidemark.table", string([]byte(j.query.Table))), // The span outlives the job's buffers.
		attribute.String("tidemark.status", string(o.Status)),
		attribute.Int64("tidemark.version", int64(o.Version)),
		attribute.Bool("tidemark.stale", o.Stale),
		attribute.Int("tidemark.missing", o.Missing.Count),
		attribute.Int("tidemark.requests", o.Effort.Requests),
	)
	if o.Status == scatter.Refused {
		t.span.SetStatus(codes.Error, string(o.Reason))
	}
}

// end ends the query's span, which has no verdict if the client had gone.
func (t *queryTrace) end() {
	if t != nil {
		t.span.End()
	}
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
