package copies

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestARetiredZoneLeavesNoRouterThatLacksSegments(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Routers: 2, Servers: 2})
	routers := s.Nodes(cluster.Router)
	for i, zone := range []string{"lost", "kept"} {
		s.must(routers[i].Terminate(t.Context()))
		routers[i].Configure(func(o *cluster.NodeOptions) { o.Flags = append(o.Flags, "--zone="+zone) })
		s.must(routers[i].Start())
	}
	clustertest.Settle(t, s.Cluster)
	s.apply(`{"op":"server","server":"A","zone":"lost"}`, `{"op":"server","server":"B","zone":"kept"}`)
	s.apply(`{"op":"add","table":"t","segment":"s","replicas":["A","B"]}`, `{"op":"table","table":"t","settings":{"require_zone":"local"}}`)

	routers[0].Kill()
	s.Node(a).Kill()
	s.eventually(func() error {
		view, err := s.Store().Cluster(t.Context())
		if err != nil {
			return err
		}
		return is(fmt.Sprint(view.Routers[0].Connected, view.Servers[0].Connected, " ", view.Servers[0].State), "false false down")
	})
	if out, err := s.command("retire", "--zone", "lost"); err != nil || !strings.Contains(out, " 0 unavailable") {
		t.Fatalf("%v: %s", err, out)
	}
	view, err := s.Store().Cluster(t.Context())
	if s.must(err); len(view.Routers) != 1 || view.Routers[0].Zone != "kept" {
		t.Errorf("the store lists the routers %+v", view.Routers)
	}
}

func TestALostZoneIsRetiredButForAServerWithALastCopy(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Servers: 3})
	s.apply(`{"op":"server","server":"A","zone":"lost"}`, `{"op":"server","server":"B","zone":"lost"}`, `{"op":"server","server":"C","zone":"kept"}`)
	s.apply(`{"op":"add","table":"t","segment":"shared","replicas":["A","B","C"]}`, `{"op":"table","table":"t","settings":{"require_zone":"local"}}`,
		`{"op":"add","table":"u","segment":"only","replicas":["A"]}`)
	refuses := func(zone string, words ...string) {
		t.Helper()
		out, err := s.command("retire", "--zone", zone)
		for _, word := range words {
			if err == nil || !strings.Contains(out, word) {
				t.Fatalf("want %q, and got %v: %s", word, err, out)
			}
		}
	}
	hasServers := func(want string) func() error {
		return func() error {
			view, err := s.Store().Cluster(t.Context())
			var got []string
			for _, server := range view.Servers {
				if got = append(got, fmt.Sprint(server.Name, " ", server.State)); server.Connected && server.State == client.Down {
					return fmt.Errorf("%s is down and connected", server.Name)
				}
			}
			if err != nil {
				return err
			}
			return is(strings.Join(got, ", "), want)
		}
	}

	refuses("lots", "no server in zone")
	s.must(s.Node(a).Terminate(t.Context()))
	s.eventually(hasServers("server-000 down, server-001 up, server-002 up"))
	refuses("lost", b, "is running")
	s.must(s.Node(b).Terminate(t.Context()))
	s.eventually(hasServers("server-000 down, server-001 down, server-002 up"))

	refuses("lost", "retired 1 of the zone's 2", a, `segment "only"`)
	s.eventually(hasServers("server-000 down, server-002 up"))
	s.apply(`{"op":"drop","table":"u","segment":"only"}`)
	if out, err := s.command("retire", "--zone", "lost"); err != nil || !strings.Contains(out, "Retired zone lost") {
		t.Fatalf("%v: %s", err, out)
	}
	s.eventually(hasServers("server-002 up"))
}
