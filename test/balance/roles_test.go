package balance

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/build"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/upgrade"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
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

// ask sends a member a request for a part of the feed, with a role's certificate. The reply has one of the wanted statuses.
func ask(t *testing.T, c *cluster.Cluster, role, path string, header http.Header, want ...int) *http.Response {
	t.Helper()
	network := testkit.Must(netx.New(t.Context(), netx.Config{TLSDir: filepath.Join(c.Manifest().Certs, role)}))
	req := testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, c.Node("store:0").URL+path, nil))
	req.Header = header
	feedwire.StateFormat(header)
	req.Header.Set(feedwire.IdentityHeader, c.Identity())
	resp := testkit.Must(network.HTTPClient(netx.Stores).Transport.RoundTrip(req))
	if !slices.Contains(want, resp.StatusCode) {
		t.Fatalf("a %s, with %v: got %s, want %d", role, header, resp.Status, want)
	}
	return resp
}

func askForSession(t *testing.T, c *cluster.Cluster, role, onlooker string, want int) *http.Response {
	t.Helper()
	header := upgrade.Header(feedwire.Protocol)
	header.Set(feedwire.OnlookerHeader, onlooker)
	return ask(t, c, role, feedwire.SessionPath, header, want)
}

// join opens a session, says first, and keeps asking until the test ends. It returns once the member has sent five messages.
func join(t *testing.T, c *cluster.Cluster, role, onlooker string, first ...feedwire.Message) {
	t.Helper()
	resp := askForSession(t, c, role, onlooker, http.StatusSwitchingProtocols)
	t.Cleanup(func() { resp.Body.Close() })
	conn := testkit.Must(upgrade.Conn(resp))
	for _, msg := range first {
		testkit.Must(conn.Write(feedwire.Encode(msg)))
	}
	go func() {
		var err error
		for id := uint64(1); err == nil; id++ {
			_, err = conn.Write(feedwire.Encode(&feedwire.Ask{ID: id}))
			time.Sleep(100 * time.Millisecond)
		}
	}()
	for range 5 {
		testkit.Must(feedwire.Read(conn, feedwire.MaxFromMember, nil))
	}
}

func TestOnlookersThatKeepTheirTurnsDoNotStopARouterStarting(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Servers: 1, Routers: 1, TLS: true})
	router := c.Node("router:0")
	clustertest.Must(t, router.Wipe())
	for range hub.StoreSlots {
		join(t, c, "writer", "1", &feedwire.Hello{Name: "idler", Format: build.Format}, &feedwire.Want{Direct: true})
	}
	clustertest.Must(t, router.Start())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	clustertest.Must(t, router.WaitReady(ctx))
}

func TestAWriterThatStallsItsDownloadsTakesNoRoutersSlot(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, TLS: true})
	clustertest.Apply(t, c, client.Op{Op: client.OpServer, Server: "external", State: "up"})
	for range 20 { // About 20 MB, which no socket holds.
		ops := make([]client.Op, 1000)
		for i := range ops {
			name := make([]byte, 750)
			testkit.Must(rand.Read(name))
			segment := client.Segment{Table: "t", Name: base64.RawURLEncoding.EncodeToString(name), Replicas: []string{"external"}}
			ops[i] = client.Op{Op: client.OpAdd, Segment: segment}
		}
		clustertest.Apply(t, c, ops...)
	}
	// A member ends a stalled download after a while, so on a busy machine the writer may need to begin more.
	var began []time.Time
	refused := func() bool {
		now := time.Now()
		resp := ask(t, c, "writer", feedwire.CheckpointPath, http.Header{}, http.StatusOK, http.StatusTooManyRequests)
		t.Cleanup(func() { resp.Body.Close() })
		oldest := len(began) - hub.StoreSlots // of those that would fill the slots
		if resp.StatusCode == http.StatusTooManyRequests {
			if oldest < 0 {
				t.Fatalf("the writer was refused after %d downloads", len(began))
			}
			return true
		}
		if oldest >= 0 && time.Since(began[oldest]) < 4*feedwire.StallTimeout {
			t.Fatalf("the writer has over %d downloads at once", hub.StoreSlots)
		}
		began = append(began, now)
		return false
	}
	clustertest.Eventually(t, 5*time.Minute, func() error {
		if !refused() {
			return errors.New("the writer has slots left")
		}
		ask(t, c, "node", feedwire.CheckpointPath, http.Header{}, http.StatusOK).Body.Close()
		if !refused() {
			return errors.New("a download of the writer's ended meanwhile")
		}
		return nil
	})
}

func TestAWriterCannotFollowTheFeedAsARouter(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Servers: 1, TLS: true})
	askForSession(t, c, "writer", "", http.StatusForbidden).Body.Close()
	askForSession(t, c, "reader", "1", http.StatusForbidden).Body.Close()
	resp := askForSession(t, c, "writer", "1", http.StatusSwitchingProtocols)
	defer resp.Body.Close()
	conn := testkit.Must(upgrade.Conn(resp))

	t.Log("an onlooker that greets as a router gets neither its name nor its address")
	testkit.Must(conn.Write(feedwire.Encode(&feedwire.Hello{Name: "router-9", Format: build.Format, URL: c.Node("server:0").URL})))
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
