package servers

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnUnheardServerAnswersThroughAnElectionWithTLS(t *testing.T) {
	t.Parallel()
	only := segment(0, 0)
	s := &scene{t: t, segments: []client.Segment{only}, Cluster: clustertest.Start(t, clustertest.Options{
		Routers: 1, Servers: 2, Faults: true, TLS: true, Placement: clustertest.Placement(t, only),
	})}
	s.keepQuerying()
	s.must(s.server(0).Cut(netx.Stores))
	s.awaitUnheard("[server-000]")
	leader, err := s.Leader(t.Context())
	s.must(err)
	leader.Kill()
	time.Sleep(8 * time.Second) // The next sequencer must have lost it too.
	s.awaitUnheard("[server-000]")
	s.must(s.server(0).Heal())
	s.awaitUnheard("[]")
}

func TestNoMemberVouchesForAnUnheardServerThatHasRestarted(t *testing.T) {
	s := start(t, 1, 2, segment(0, 0, 1))
	s.keepQuerying()
	leader, err := s.Leader(t.Context())
	s.must(err)
	s.must(s.server(0).Cut(strings.TrimPrefix(leader.URL, "http://")))
	s.awaitUnheard("[server-000]")
	_, err = s.Inject(t.Context(), cluster.Wipe, "server:0", 0)
	s.must(err)
	s.eventually(func() error { return is("down", s.down(), "[server-000]") })
}

func TestAnAddGivesAReplicaToARequiredZoneWhoseServersAreUnheard(t *testing.T) {
	s := start(t, 1, 2, segment(0, 0, 1))
	router := s.Node("router:0")
	router.Kill()
	router.Configure(func(o *cluster.NodeOptions) { o.Flags = []string{"--zone=a"} })
	s.restart(router)
	for server, zone := range []string{"a", "b"} {
		s.apply(client.Op{Op: client.OpServer, Server: name(server), Zone: &zone})
	}
	s.apply(setting("replicas", "2"), setting("require_zone", "local"))
	s.must(s.server(0).Cut(netx.Stores))
	s.awaitUnheard("[server-000]")
	askZoneA := func() error {
		_, err := s.Router(0).Query(t.Context(), client.Query{Table: table, MinVersion: s.head()})
		return err
	}
	s.eventually(askZoneA)
	s.must(is("offline", s.add(1).Offline, "[server-000]"))
	testkit.KnownBug(t, "an unheard zone's routers refuse queries of a new segment", askZoneA() != nil)
	s.must(s.server(0).Heal())
	s.awaitAllOn("[server-000 server-001]", func(client.Segment) bool { return true })
	s.eventually(askZoneA)
}
