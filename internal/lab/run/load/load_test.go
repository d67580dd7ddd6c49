package load_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/jsonl"
	"github.com/tidemark/tidemark/internal/lab/run/load"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
	"github.com/tidemark/tidemark/internal/netx"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const queries = 200

// drive sends a query every millisecond to routers named "a", "b" and so on,
// and returns the exchanges that were not probes.
func drive(t *testing.T, timeout time.Duration, before func(*load.Driver), routers ...http.HandlerFunc) (sent []recording.Exchange) {
	t.Helper()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	script, err := load.NewScript(func(yield func(trace.Query, error) bool) {
		for i := 0; i < queries && yield(trace.Query{At: trace.Millis(i), Query: client.Query{Table: fmt.Sprint(i)}}, nil); i++ {
		}
	})
	must(err)
	var out bytes.Buffer
	cfg := load.Config{Network: new(netx.Network), Timeout: timeout, Out: &out}
	for i, h := range routers {
		server := httptest.NewServer(h)
		defer server.Close()
		cfg.Routers = append(cfg.Routers, load.Router{Name: string(rune('a' + i)), URL: server.URL})
	}
	d, err := load.Connect(t.Context(), cfg, script)
	must(err)
	before(d)
	must(d.Start(t.Context(), time.Now())())
	must(d.Close())
	for x, err := range jsonl.Read[recording.Exchange](&out, trace.Strict) {
		if must(err); x.Sent < x.Due || x.Done < x.Sent {
			t.Fatalf("times out of order: %+v", x)
		} else if !x.Probe {
			sent = append(sent, x)
		}
	}
	if len(sent) != queries {
		t.Fatalf("%d of %d queries are in the history", len(sent), queries)
	}
	return sent
}

func answer(w http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(w, "{\n\"status\": \"complete\"\n}\n")
}

func TestQueriesLeaveWhileEarlierOnesAreUnanswered(t *testing.T) {
	var arrived atomic.Int32
	all := make(chan struct{})
	for _, x := range drive(t, time.Minute, func(*load.Driver) {}, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if probe := bytes.Contains(body, []byte(`"start"`)); !probe && arrived.Add(1) == queries {
			close(all) // A closed loop would never get this far.
		}
		<-all
		answer(w, r)
	}) {
		if x.Answer.Status != client.Complete || x.Done < (queries-2)*recording.Millisecond {
			t.Fatalf("%+v", x)
		}
	}
}

func TestEveryWayOfNotAnsweringIsRecorded(t *testing.T) {
	for name, h := range map[string]http.HandlerFunc{
		"silence":  func(_ http.ResponseWriter, r *http.Request) { _, _ = io.ReadAll(r.Body); <-r.Context().Done() },
		"hang-up":  func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"not JSON": func(w http.ResponseWriter, _ *http.Request) { http.Error(w, `bad "gateway"`, http.StatusBadGateway) },
	} {
		for _, x := range drive(t, 500*time.Millisecond, func(*load.Driver) {}, h) {
			if x.Error == "" || x.HTTP != 0 {
				t.Fatalf("%s: %+v", name, x)
			}
		}
	}
}

func TestASkippedRouterGetsOnlyProbes(t *testing.T) {
	for _, x := range drive(t, time.Minute, func(d *load.Driver) { d.Skip("a") }, answer, answer) {
		if x.Router != "b" {
			t.Fatalf("%+v", x)
		}
	}
}

func TestARouterThatDoesNotAnswerGetsFewQueriesByTheRuleOfLeastOpen(t *testing.T) {
	var arrived atomic.Int32
	all := make(chan struct{})
	count := func(r *http.Request) {
		if body, _ := io.ReadAll(r.Body); !bytes.Contains(body, []byte(`"start"`)) && arrived.Add(1) == queries {
			close(all)
		}
	}
	stuck := func(w http.ResponseWriter, r *http.Request) { count(r); <-all; answer(w, r) }
	sound := func(w http.ResponseWriter, r *http.Request) { count(r); answer(w, r) }
	sent := drive(t, time.Minute, func(d *load.Driver) { d.LeastOpen = true }, stuck, sound)
	// However slow the host, the stuck one gets a query only while the other has as many open.
	var stuckGot, mostOpen int
	for _, x := range sent {
		if x.Router == "a" {
			stuckGot++
		}
		open := 0
		for _, other := range sent {
			if other.Router == "b" && other.Due <= x.Due && x.Due <= other.Done {
				open++
			}
		}
		mostOpen = max(mostOpen, open)
	}
	if stuckGot == 0 || stuckGot > 2*mostOpen+2 {
		t.Fatalf("the stuck router got %d queries, while the sound one had at most %d open", stuckGot, mostOpen)
	}
}
