package servers

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
)

// wantNobodyMarkedDown first gives the store longer than it takes to call a server dead.
func (s *scene) wantNobodyMarkedDown(since uint64) {
	s.t.Helper()
	clustertest.Apply(s.t, s.Cluster, client.Op{Op: client.OpAdd, Segment: segment(len(s.segments), 0, 1, 2)})
	time.Sleep(6 * time.Second)
	for _, line := range s.logAfter(since) {
		s.must(is("servers changed", line.Servers, "map[]"))
	}
	s.must(is("offline", s.offline(), "[]"))
}

func TestPausingTheWholeStoreMarksNoServerDown(t *testing.T) {
	s := start(t, 1, 3, ring(6, 3, 1)...)
	s.keepQuerying()
	before := s.head()
	_, err := s.Inject(t.Context(), cluster.Pause, "store:all", 30*time.Second)
	s.must(err)
	s.wantNobodyMarkedDown(before)
}

func TestLosingTheLeaderMarksNoServerDown(t *testing.T) {
	for _, fault := range []string{cluster.Kill, cluster.Pause, cluster.Cut} {
		t.Run(fault, func(t *testing.T) {
			s := start(t, 1, 3, ring(6, 3, 1)...)
			s.keepQuerying()
			before := s.head()
			_, err := s.Inject(t.Context(), fault, "store:leader", 7*time.Second)
			s.must(err)
			s.wantNobodyMarkedDown(before)
		})
	}
}

func TestRollingRestartOfServersWhileARouterLagsFailsNoQuery(t *testing.T) {
	s := start(t, 2, 4, ring(40, 4, 2)...)
	s.keepQuerying()
	s.must(s.Node("router:1").Cut(netx.Stores))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for i, n := range s.Nodes(cluster.Server) {
		s.must(n.Terminate(ctx))
		s.must(is("down as it exits", s.down(), "["+name(i)+"]"))
		s.restart(n)
	}
	s.must(s.Node("router:1").Heal())
	s.must(s.WaitVersion(ctx, s.head()))
}

func TestServerRefusesADiskOfAnotherStore(t *testing.T) {
	s := start(t, 0, 1, segment(0, 0))
	clustertest.AllowExits(s.Cluster)
	n := s.server(0)
	n.Kill()
	n.Configure(func(o *cluster.NodeOptions) { o.Flags = []string{"--identity", "another"} })
	s.must(n.Start())
	s.eventually(func() error {
		return is("exited, saying why", !n.Running() && strings.Contains(n.Tail(5), `belongs to server "server-000" of store`), "true")
	})
}

func TestRollingRestartOfServersBesideAWriterFailsNoQuery(t *testing.T) {
	s := start(t, 1, 2, segment(0, 0, 1))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	first := s.server(0)
	s.must(first.Terminate(ctx))
	s.segments = append(s.segments, segment(1, 0, 1))
	clustertest.Apply(t, s.Cluster, client.Op{Op: client.OpAdd, Segment: s.segments[1]})

	first.Configure(func(o *cluster.NodeOptions) { o.Flags = []string{"--load-delay", "2s"} })
	s.must(first.Start())
	s.eventually(func() error {
		resp, err := s.HTTP().Get(first.URL + "/readyz")
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		return is("/readyz", resp.StatusCode, "200")
	})
	s.must(is("offline once it is ready", s.offline(), "[]"))
	s.must(s.server(1).Terminate(ctx))
	answer, err := s.query(0, false)
	s.must(err)
	s.must(covers(answer, s.segments))
}
