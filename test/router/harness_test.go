// Package router_test holds the query path to its promises on real clusters.
package router_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

const table = "events"

var everything = client.Query{Table: table}

// segments makes n segments of one row each, named prefix-0 and so on.
func segments(prefix string, n int, replicas ...string) []client.Segment {
	out := make([]client.Segment, n)
	for i := range out {
		out[i] = client.Segment{
			Table: table, Name: fmt.Sprint(prefix, "-", i), Start: new(int64(i)), End: new(int64(i + 1)),
			Rows: 1, Replicas: replicas,
		}
	}
	return out
}

// commit applies ops and waits until every router has them.
func commit(t *testing.T, c *cluster.Cluster, ops ...client.Op) uint64 {
	t.Helper()
	version := clustertest.Apply(t, c, ops...)
	clustertest.Must(t, c.WaitVersion(t.Context(), version))
	return version
}

func add(t *testing.T, c *cluster.Cluster, list []client.Segment) uint64 {
	t.Helper()
	ops := make([]client.Op, len(list))
	for i, s := range list {
		ops[i] = client.Op{Op: client.OpAdd, Segment: s}
	}
	return commit(t, c, ops...)
}

func checksum(list []client.Segment) string {
	var sum uint64
	for _, s := range list {
		hash := sha256.Sum256([]byte(s.Name))
		sum += binary.BigEndian.Uint64(hash[:])
	}
	return fmt.Sprintf("%016x", sum)
}

type result struct {
	client.Answer
	err error
}

func ask(t *testing.T, c *cluster.Cluster, q client.Query) result {
	answer, err := c.Router(0).Query(t.Context(), q)
	return result{answer, err}
}

// hold starts a query, and returns once the router has it.
func hold(t *testing.T, c *cluster.Cluster, q client.Query) <-chan result {
	t.Helper()
	q.TimeoutMS = clustertest.Patience.Milliseconds()
	answered := make(chan result, 1)
	go func() { answered <- ask(t, c, q) }()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if n := metric(t, c, "tidemark_router_queries_in_flight"); n != 1 {
			return fmt.Errorf("%v queries in flight", n)
		}
		return nil
	})
	return answered
}

// counts checks that the answer is complete and counts n segments of one row, each once.
func (r result) counts(t *testing.T, n int) result {
	t.Helper()
	if r.err != nil || r.Status != client.Complete || r.Segments != n || r.Rows != int64(n) {
		t.Fatalf("got %+v (missing %+v), %v; want %d segments", r.Answer, r.Missing, r.err, n)
	}
	return r
}

// covers checks that the answer is complete and from exactly these segments.
func (r result) covers(t *testing.T, list []client.Segment) result {
	t.Helper()
	if want := checksum(list); r.counts(t, len(list)).Checksum != want {
		t.Fatalf("checksum %s, want %s", r.Checksum, want)
	}
	return r
}

func get(t *testing.T, c *cluster.Cluster, url string) (int, string) {
	t.Helper()
	response, err := c.HTTP().Get(url)
	clustertest.Must(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	clustertest.Must(t, err)
	return response.StatusCode, string(body)
}

func metric(t *testing.T, c *cluster.Cluster, series string) float64 {
	t.Helper()
	return clustertest.Metric(t, c, c.Node("router:0"), series)
}

// scripted is an external server that misbehaves in ways that a stub will not.
type scripted struct {
	address string
	asked   atomic.Int64 // segments
	stopped atomic.Int64 // requests
	script  script
	stop    func()
}

// script fills in the reply to a request for ids.
type script func(version uint64, ids []uint64, reply *scriptedReply)

type scriptedReply struct {
	dataserver.Sums
	Missing  []uint64
	Body     []byte
	Progress int64
	// Long writes the body beside the server's loop. A loop that is held up sends no beats, so
	// after 3 s the router replaces its connection, and the results that are parked on that are lost.
	Long func(io.Writer) error
	// Silent holds the reply back until the router gives the request up.
	Silent bool
}

// Start implements dataserver.Engine.
func (s *scripted) Start(_ time.Time, call *dataserver.Call) {
	s.asked.Add(int64(len(call.IDs)))
	var reply scriptedReply
	if s.script(call.Version, call.IDs, &reply); !reply.Silent {
		call.Result.SetSums(reply.Sums)
		call.Result.SetProgress(reply.Progress)
		call.Result.Lack(reply.Missing...)
		if reply.Long != nil {
			go func() { call.FinishAsync(reply.Long(&call.Result)) }()
			return
		}
		_, err := call.Result.Write(reply.Body)
		call.Finish(err)
	}
}

// Stop implements dataserver.Engine. It never finishes the call, so the router hears no end to it.
func (s *scripted) Stop(time.Time, *dataserver.Call) { s.stopped.Add(1) }

// Turn implements dataserver.Engine.
func (*scripted) Turn(time.Time) time.Time { return time.Time{} }

// holdsAll answers for every segment, with one row each.
func holdsAll(_ uint64, ids []uint64, reply *scriptedReply) {
	reply.Segments, reply.Rows = uint64(len(ids)), uint64(len(ids))
}

func listen(t *testing.T, c *cluster.Cluster, address, name, identity string, answer script) *scripted {
	t.Helper()
	listener, err := testkit.Listen(c.Network().Listen, address)
	clustertest.Must(t, err)
	s := &scripted{address: listener.Addr().String(), script: answer}
	data := dataserver.NewHandler(dataserver.HandlerConfig{Name: name, Identity: identity, Engine: s, Workers: 1 << 20})
	server := &http.Server{Handler: data}
	go func() { _ = server.Serve(listener) }()
	s.stop = func() {
		_ = server.Close()
		_ = listener.Close()
		data.Close()
	}
	t.Cleanup(s.stop)
	return s
}

// declare starts a scripted server and tells the store of it.
func declare(t *testing.T, c *cluster.Cluster, name string, answer script) *scripted {
	t.Helper()
	// Some tests listen here again, and any connection could take a port from ":0" meanwhile.
	address, err := c.SparePort()
	clustertest.Must(t, err)
	s := listen(t, c, address, name, c.Identity(), answer)
	commit(t, c, client.Op{Op: client.OpServer, Server: name, State: client.Up, Address: s.address})
	return s
}

// lastResort makes plans choose the servers only when no other has the segment.
func lastResort(t *testing.T, c *cluster.Cluster, name string) {
	t.Helper()
	commit(t, c, client.Op{Op: client.OpServer, Server: name, State: client.Draining})
}

// overBothTransports runs a test on plain connections and under TLS. Both can be cut.
func overBothTransports(t *testing.T, opts clustertest.Options, test func(*testing.T, *cluster.Cluster)) {
	for name, secure := range map[string]bool{"plain": false, "tls": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			opts := opts
			opts.TLS, opts.Faults = secure, true
			test(t, clustertest.Start(t, opts))
		})
	}
}
