// Package choice_test holds the choice of replica, and servers' queues, to their promises on
// real clusters. It counts requests and looks at their order, and sets no limit on a time.
package choice_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/lab/stub"
)

const a, b, c, d = "server-000", "server-001", "server-002", "server-003"

type scene struct {
	*cluster.Cluster
	t *testing.T
}

func start(t *testing.T, opts clustertest.Options, segments ...client.Segment) *scene {
	t.Helper()
	opts.Stores, opts.Routers, opts.Placement = 1, 1, clustertest.Placement(t, segments...)
	opts.RouterFlags = append(opts.RouterFlags, "--query-timeout", "1m")
	return &scene{clustertest.Start(t, opts), t}
}

// table makes n segments of one row each.
func table(name string, n int, replicas ...string) (segments []client.Segment) {
	for i := range int64(n) {
		segments = append(segments, client.Segment{Table: name, Name: fmt.Sprint("s-", i), Start: new(i), End: new(i + 1), Rows: 1, Replicas: replicas})
	}
	return segments
}

// taking is a query that holds a stub's worker for so long. Whatever the time, it is of one kind.
func taking(table string, ms int) client.Query {
	return client.Query{Table: table, Payload: fmt.Appendf(nil, `{"delay_ms":%d}`, ms)}
}

var serial atomic.Int64

// unshared keeps a query from sharing a run, which would spare the servers. Digits do not change its kind.
func unshared(q client.Query) client.Query {
	if len(q.Payload) > 0 {
		q.Payload = fmt.Appendf(nil, `{"serial":%d,%s`, serial.Add(1), q.Payload[1:])
	}
	return q
}

// complete may be called from any goroutine. The answer's Plan has every server that was asked.
func (s *scene) complete(q client.Query) client.Answer {
	s.t.Helper()
	q.Explain = true
	answer, err := s.Router(0).Query(s.t.Context(), unshared(q))
	if err != nil || answer.Status != client.Complete {
		s.t.Errorf("a query of %s got %s %s %s, %v", q.Table, answer.Status, answer.Reason, answer.Error, err)
	}
	return answer
}

// repeat has so many clients ask again and again until the test ends, and counts their outcomes.
func (s *scene) repeat(clients int, q client.Query) (answered, refused *atomic.Int64) {
	return s.repeatEach(clients, func() client.Query { return q })
}

func (s *scene) repeatEach(clients int, next func() client.Query) (answered, refused *atomic.Int64) {
	answered, refused = new(atomic.Int64), new(atomic.Int64)
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	s.t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	for range clients {
		running.Go(func() {
			for ctx.Err() == nil {
				switch answer, _ := s.Router(0).Query(ctx, unshared(next())); {
				case answer.Status == client.Complete:
					answered.Add(1)
				case answer.Reason == "overloaded":
					refused.Add(1)
				}
			}
		})
	}
	return answered, refused
}

func (s *scene) until(what string, holds func() bool) {
	s.t.Helper()
	clustertest.Eventually(s.t, clustertest.Patience, func() error {
		if !holds() {
			return fmt.Errorf("still waiting until %s", what)
		}
		return nil
	})
}

func (s *scene) server(i int) *cluster.Node { return s.Nodes(cluster.Server)[i] }

func (s *scene) serverMetric(i int, name string) int {
	return int(clustertest.Metric(s.t, s.Cluster, s.server(i), "tidemark_server_"+name))
}

func (s *scene) delayReplies(server, ms int) {
	s.t.Helper()
	reply, err := s.HTTP().Post(s.server(server).URL+stub.DelaysPath, "application/json", strings.NewReader(fmt.Sprintf(`{"reply_ms":%d}`, ms)))
	clustertest.Must(s.t, err)
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		s.t.Fatal(reply.Status)
	}
}
