package servers

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
)

func (s *scene) awaitUnheard(want string) {
	s.t.Helper()
	s.eventually(func() error {
		var names []string
		servers, _ := collect(s, func(ctx context.Context) (*client.Stream[client.Server], error) { return s.Store().Servers(ctx, nil) })
		for _, server := range servers {
			if server.State == client.Down {
				s.t.Fatalf("%s is down", server.Name)
			}
			if server.Unheard {
				names = append(names, server.Name)
			}
		}
		return is("unheard", names, want)
	})
}

func TestAServerThatOnlyRoutersReachAnswersAndConfirmsNothing(t *testing.T) {
	s := start(t, 2, 2, segment(0, 0), segment(1, 0, 1))
	s.keepQuerying()
	s.must(s.server(0).Cut(netx.Stores))
	s.awaitUnheard("[server-000]")

	if status, reply := s.attempt(client.Op{Op: client.OpDrain, Server: name(1)}); status != http.StatusConflict || !strings.Contains(reply, "s1") {
		t.Errorf("draining the other server gave %d %s", status, reply)
	}
	clustertest.Apply(t, s.Cluster,
		client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: map[string]string{"replicas": "2"}},
		client.Op{Op: client.OpAdd, Segment: segment(9)})
	s.must(is("segments with an offline replica", s.offline(), "[]"))

	time.Sleep(5 * time.Second) // One word of a router does not last so long.
	s.must(s.server(0).Heal())
	s.awaitUnheard("[]")
}

func TestAnUnheardServerThatRestartsIsMarkedDown(t *testing.T) {
	s := start(t, 1, 2, segment(0, 0, 1))
	s.must(s.server(0).Cut(netx.Stores))
	s.awaitUnheard("[server-000]")
	_, err := s.Inject(t.Context(), cluster.Wipe, "server:0", 0)
	s.must(err)
	s.eventually(func() error { return is("down", s.down(), "[server-000]") })
}

func TestAServerThatOnlyTheLeaderCannotHearStaysUp(t *testing.T) {
	t.Parallel()
	s := &scene{t: t, Cluster: clustertest.Start(t, clustertest.Options{Stores: 3, Servers: 2, Faults: true})}
	leader, err := s.Leader(t.Context())
	s.must(err)
	s.must(s.server(0).Cut(strings.TrimPrefix(leader.URL, "http://")))
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		s.must(is("down", s.down(), "[]"))
	}
}
