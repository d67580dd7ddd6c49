package balance

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/upgrade"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestTheBalancerNeedsNoCertificateThatCanActAsANode(t *testing.T) {
	s := start(t, clustertest.Options{TLS: true})
	as := func(role string) string { return "--tls-dir=" + filepath.Join(s.Manifest().Certs, role) }
	s.set("t", "replicas=3")
	s.does("+60 -0 x0", "--dry-run", as("node"))
	s.does("+60 -0 x0", as("writer"))
	s.has(45, 45, 45, 45)
}

func TestAWriterCannotFollowTheFeedAsARouter(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Servers: 1, TLS: true})
	open := func(role, onlooker string, want int) *http.Response {
		network := testkit.Must(netx.New(t.Context(), netx.Config{TLSDir: filepath.Join(c.Manifest().Certs, role)}))
		req := testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, c.Node("store:0").URL+feedwire.SessionPath, nil))
		req.Header = upgrade.Header(feedwire.Protocol)
		req.Header.Set(feedwire.IdentityHeader, c.Identity())
		req.Header.Set(feedwire.OnlookerHeader, onlooker)
		resp := testkit.Must(network.HTTPClient(netx.Stores).Transport.RoundTrip(req))
		if resp.StatusCode != want {
			t.Fatalf("a %s, with onlooker %q: got %s, want %d", role, onlooker, resp.Status, want)
		}
		return resp
	}
	open("writer", "", http.StatusForbidden).Body.Close()
	open("reader", "1", http.StatusForbidden).Body.Close()
	resp := open("writer", "1", http.StatusSwitchingProtocols)
	defer resp.Body.Close()
	conn := testkit.Must(upgrade.Conn(resp))

	t.Log("an onlooker that greets as a router gets neither its name nor its address")
	testkit.Must(conn.Write(feedwire.Encode(&feedwire.Hello{Name: "router-9", URL: c.Node("server:0").URL})))
	id := uint64(0)
	clustertest.Eventually(t, time.Minute, func() error {
		id++
		testkit.Must(conn.Write(feedwire.Encode(&feedwire.Ask{ID: id, Ready: true, Source: true})))
		view, err := c.Store().Cluster(t.Context())
		for _, r := range view.Routers {
			if r.Name == "router-9.onlooker" && r.URL == "" {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("the routers are %+v", view.Routers))
	})
}
