package router_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// unhurried is an engine that takes so long for each call, while its server goes on beating.
type unhurried time.Duration

func (d unhurried) Start(_ time.Time, call *dataserver.Call) {
	ids := uint64(len(call.IDs))
	time.AfterFunc(time.Duration(d), func() {
		call.Result.SetSums(dataserver.Sums{Segments: ids, Rows: ids})
		call.FinishAsync(nil)
	})
}

func (unhurried) Stop(time.Time, *dataserver.Call) {}
func (unhurried) Turn(time.Time) time.Time         { return time.Time{} }

func declareEngine(t *testing.T, c *cluster.Cluster, name string, engine dataserver.Engine) {
	t.Helper()
	listener, err := c.Network().Listen("127.0.0.1:0")
	clustertest.Must(t, err)
	data := dataserver.NewHandler(dataserver.HandlerConfig{Name: name, Identity: c.Identity(), Engine: engine, Workers: 1 << 20})
	server := &http.Server{Handler: data}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		_ = server.Close()
		data.Close()
	})
	commit(t, c, client.Op{Op: client.OpServer, Server: name, State: client.Up, Address: listener.Addr().String()})
}

// within sends the panel's query with this timeout.
func (s *turnstile) within(timeout time.Duration) <-chan result {
	q := panel
	q.TimeoutMS = timeout.Milliseconds()
	return s.send(s.t.Context(), 1, q)
}

func TestAJoinerNamesOnlyTheSegmentsThatWentUnanswered(t *testing.T) {
	const timeout = 6 * time.Second
	for _, leaders := range []time.Duration{timeout, clustertest.Patience} {
		t.Run(fmt.Sprint("leader with ", leaders), func(t *testing.T) {
			s := newTurnstile(t, false)
			declareEngine(t, s.Cluster, "sound", unhurried(500*time.Millisecond))
			add(t, s.Cluster, segments("b", 3, "sound"))
			s.within(leaders)
			s.await(1)
			r := <-s.within(timeout)
			want := []client.MissingSegment{{Name: "a", Reason: "timeout", Server: "x"}}
			if r.Reason != "incomplete" || r.Missing.Count != 1 || !slices.Equal(r.Missing.Segments, want) {
				t.Fatalf("got %+v (missing %+v), %v", r.Answer, r.Missing, r.err)
			}
		})
	}
}

func TestAJoinerTriesAgainThoughTheFaultIsPastTheNamedSegments(t *testing.T) {
	s := newTurnstile(t, false)
	declare(t, s.Cluster, "gone", holdsAll)
	add(t, s.Cluster, segments("b", 100, "gone"))
	commit(t, s.Cluster, client.Op{Op: client.OpServer, Server: "gone", State: client.Down})
	q := panel
	q.AllowPartial, q.TimeoutMS = true, 6000
	first := s.send(t.Context(), 1, q)
	s.await(1)
	time.Sleep(3 * time.Second) // So the joiner has half of its time left when the run ends.
	joiner := s.send(t.Context(), 1, q)
	<-first
	s.until("a second call, or the joiner's answer", func() bool { return len(s.calls) > 1 || len(joiner) > 0 })
	if len(joiner) == 0 {
		s.pass(2)
	}
	if r := <-joiner; r.Status != client.Partial || r.Missing.Count != 100 {
		t.Fatalf("got %+v with %d missing, %v", r.Answer, r.Missing.Count, r.err)
	}
}

func TestAQueryIsRetriedByItsOwnTimeoutWhateverItsTwinsIs(t *testing.T) {
	// The query is retried after 3 s. By its twin's timeout, or twice its own, that would be too late.
	const timeout, takes = 9 * time.Second, 3200 * time.Millisecond
	for _, twins := range []time.Duration{timeout - time.Second, clustertest.Patience} {
		t.Run(fmt.Sprint("twin with ", twins), func(t *testing.T) {
			s := newTurnstile(t, false)
			declareEngine(t, s.Cluster, "cold", unhurried(takes))
			commit(t, s.Cluster, client.Op{Op: client.OpDrop, Segment: client.Segment{Table: table, Name: "a"}})
			add(t, s.Cluster, segments("b", 1, "x", "cold"))
			lastResort(t, s.Cluster, "cold")
			s.within(twins)
			s.await(1)
			(<-s.within(timeout)).counts(t, 1)
		})
	}
}
