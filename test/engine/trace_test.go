package engine

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	collect "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	otlp "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/grpc"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

const (
	traceID, clientSpan = "0af7651916cd43dd8448eb211c80319c", "b7ad6b7169203331"
	sampled             = "00-" + traceID + "-" + clientSpan + "-01"
	notSampled          = "00-" + traceID + "-" + clientSpan + "-00"
)

// collector keeps the spans that it is sent.
type collector struct {
	collect.UnimplementedTraceServiceServer
	url   string
	mu    sync.Mutex
	spans []*otlp.Span
}

func startCollector(t *testing.T) *collector {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	clustertest.Must(t, err)
	c, server := &collector{url: "http://" + listener.Addr().String()}, grpc.NewServer()
	collect.RegisterTraceServiceServer(server, c)
	go func() { _ = server.Serve(listener) }() // It ends at Stop.
	t.Cleanup(server.Stop)
	return c
}

func (c *collector) Export(_ context.Context, request *collect.ExportTraceServiceRequest) (*collect.ExportTraceServiceResponse, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, resource := range request.ResourceSpans {
		for _, scope := range resource.ScopeSpans {
			c.spans = append(c.spans, scope.Spans...)
		}
	}
	return new(collect.ExportTraceServiceResponse), nil
}

func (c *collector) received() []*otlp.Span {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.spans)
}

// describe gives a span's name, the values of these attributes, and its error.
func describe(span *otlp.Span, keys ...string) string {
	words := []string{span.Name}
	for _, a := range span.Attributes {
		if slices.Contains(keys, strings.TrimPrefix(a.Key, "tidemark.")) {
			words = append(words, a.Value.GetStringValue())
		}
	}
	return strings.TrimSpace(strings.Join(append(words, span.Status.GetMessage()), " "))
}

// traced is a router, and a sidecar whose engine has one segment of table t.
type traced struct {
	*cluster.Cluster
	t      *testing.T
	engine *enginetest.Engine
}

func startTraced(t *testing.T, tls bool, routerFlags ...string) traced {
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, TLS: tls, RouterFlags: routerFlags})
	engine := enginetest.StartAt(t, server(0), addSidecar(t, c))
	clustertest.Settle(t, c)
	version := clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "t", Name: "a", Replicas: []string{server(0)}}})
	clustertest.Must(t, c.WaitVersion(t.Context(), version))
	return traced{c, t, engine}
}

// ask returns the answer, and the headers of the engine's latest query.
func (c traced) ask(table, requestID, traceParent string) (answer client.Answer, atEngine http.Header) {
	c.t.Helper()
	request, err := http.NewRequest(http.MethodPost, c.Node("router:0").URL+"/v1/query", strings.NewReader(fmt.Sprintf(`{"table":%q}`, table)))
	clustertest.Must(c.t, err)
	request.Header = http.Header{"X-Request-Id": {requestID}, "Traceparent": {traceParent}}
	reply, err := c.HTTP().Do(request)
	clustertest.Must(c.t, err)
	defer reply.Body.Close()
	clustertest.Must(c.t, json.NewDecoder(reply.Body).Decode(&answer))
	queries := c.engine.Queries()
	return answer, queries[len(queries)-1].Header
}

func TestIDsReachAnEngineBehindASidecarUnderTLS(t *testing.T) {
	t.Parallel()
	c := startTraced(t, true)
	const id = `order/17 "a\b" <i>`
	answer, got := c.ask("t", id, sampled)
	if answer.Status != client.Complete || answer.RequestID != id || got.Get("X-Request-Id") != id || got.Get("Traceparent") != sampled {
		t.Errorf("the answer is %+v, and the engine got %q", answer, got)
	}
	// The same connections must not carry those ids to the next query.
	answer, got = c.ask("t", "", "")
	if len(answer.RequestID) != 16 || got["X-Request-Id"] != nil || got["Traceparent"] != nil {
		t.Errorf("with no ids, the answer is %+v, and the engine got %q", answer, got)
	}

	c.engine.Stop()
	c.ask("t", id, "")
	record, err := c.Router(0).Incomplete(t.Context(), id)
	if err != nil || record.Answer.RequestID != id || record.Answer.Status != client.Refused {
		t.Errorf("the record is %+v: %v", record, err)
	}

	// The engine's loss and return reach the store under TLS too.
	awaitState(t, c.Cluster, server(0), client.Down)
	c.engine.Wipe()
	c.engine.Restart(t)
	awaitHeld(t, c.engine, "a")
	awaitState(t, c.Cluster, server(0), client.Up)
}

func TestASampledQueryGivesSpansThatJoinItsClientToItsEngine(t *testing.T) {
	t.Parallel()
	spans := startCollector(t)
	c := startTraced(t, false, "--trace-endpoint="+spans.url, "--trace-share=0")
	if _, got := c.ask("t", "", notSampled); got.Get("Traceparent") != notSampled {
		t.Errorf("the engine got %q", got)
	}
	c.ask("t", "", "")
	_, got := c.ask("t", "mine", sampled)
	// A router that stops sends what it has.
	clustertest.Must(t, c.Node("router:0").Terminate(t.Context()))
	all := spans.received()
	if len(all) != 2 {
		t.Fatalf("the collector has %v", all)
	}
	call, query := all[0], all[1]
	if text := describe(query, "request_id", "table", "status") + ", " + describe(call, "server", "kind"); text != "query mine t complete, server request server-000 first" {
		t.Errorf("the spans are %q", text)
	}
	querySpan := hex.EncodeToString(query.SpanId)
	if hex.EncodeToString(query.TraceId) != traceID || hex.EncodeToString(query.ParentSpanId) != clientSpan || hex.EncodeToString(call.ParentSpanId) != querySpan {
		t.Errorf("the spans are not joined: %v", all)
	}
	if want := "00-" + traceID + "-" + querySpan + "-01"; got.Get("Traceparent") != want {
		t.Errorf("the engine got %q, want %s", got, want)
	}
}

func TestARouterBeginsTracesAndMarksFailures(t *testing.T) {
	t.Parallel()
	spans := startCollector(t)
	c := startTraced(t, false, "--trace-endpoint="+spans.url, "--trace-share=1")
	_, got := c.ask("t", "", "")
	c.engine.Stop()
	c.ask("t", "", "")
	c.ask("absent", "", "not a traceparent")
	clustertest.Must(t, c.Node("router:0").Terminate(t.Context()))
	var texts []string
	for _, span := range spans.received() {
		texts = append(texts, describe(span, "status"))
	}
	for _, want := range []string{"query complete", "query refused incomplete", "query refused unknown_table"} {
		if !slices.Contains(texts, want) {
			t.Fatalf("no %q among the spans %q", want, texts)
		}
	}
	if first := hex.EncodeToString(spans.received()[0].TraceId); !strings.Contains(got.Get("Traceparent"), first) {
		t.Errorf("the engine got %q, not the trace %s", got, first)
	}
}

func TestClientsThatSampleEverythingGetABoundedNumberOfSpans(t *testing.T) {
	t.Parallel()
	spans := startCollector(t)
	c := startTraced(t, false, "--trace-endpoint="+spans.url, "--trace-rate=1")
	began, unchanged := time.Now(), 0
	const queries = 100
	for range queries {
		if _, got := c.ask("t", "", sampled); got.Get("Traceparent") == sampled {
			unchanged++
		}
	}
	most := 1 + int(time.Since(began).Seconds())
	clustertest.Must(t, c.Node("router:0").Terminate(t.Context()))
	if traced := len(spans.received()) / 2; traced == 0 || traced > most || traced+unchanged != queries {
		t.Errorf("%d queries got spans, where %d may, and %d passed on their header", traced, most, unchanged)
	}
}

func TestACollectorThatNeverAnswersHoldsUpNoQuery(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	clustertest.Must(t, err)
	defer silent.Close()
	c := startTraced(t, false, "--trace-endpoint=http://"+silent.Addr().String(), "--trace-share=1", "--trace-rate=100000")
	// Their spans are more than the exporter's queue and its batch hold.
	for range 1500 {
		if _, err := c.Router(0).Query(t.Context(), client.Query{Table: "t"}); err != nil {
			t.Fatal(err)
		}
	}
	clustertest.Must(t, c.Node("router:0").Terminate(t.Context()))
}

func TestNoPublicPackageDependsOnTheExporter(t *testing.T) {
	list := exec.Command("go", "list", "-deps", "./client", "./dataserver", "./feed", "./partition", "./placement", "./plan", "./router", "./scatter")
	list.Dir = "../.."
	out, err := list.Output()
	clustertest.Must(t, err)
	for _, heavy := range []string{"otel/sdk", "otel/exporters", "google.golang.org/grpc"} {
		if strings.Contains(string(out), heavy) {
			t.Errorf("a public package depends on %s", heavy)
		}
	}
}
