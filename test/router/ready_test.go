package router_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/router"
)

const isReady = `"ready":true`

// awaitProbe waits until a router's /readyz says so.
func awaitProbe(t *testing.T, c *cluster.Cluster, url, says string) {
	t.Helper()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if code, body := get(t, c, url+"/readyz"); !strings.Contains(body, says) || (code == http.StatusOK) != (says == isReady) {
			return fmt.Errorf("/readyz gives %d %s", code, body)
		}
		return nil
	})
}

// keepAsking sends a router a query every 100 ms, until the test ends.
func keepAsking(t *testing.T, to *client.Router, q client.Query) {
	var asking sync.WaitGroup
	t.Cleanup(asking.Wait)
	asking.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			asking.Go(func() { _, _ = to.Query(t.Context(), q) }) // Many are meant to fail.
		}
	})
}

// embed runs one more router, in this process.
func embed(t *testing.T, c *cluster.Cluster, cfg router.Config) *router.Router {
	cfg.Name, cfg.Identity, cfg.Stores, cfg.Dir = "embedded", c.Identity(), c.Store().URLs, t.TempDir()
	cfg.Listen, cfg.Loops, cfg.DrainDelay, cfg.Logger = "127.0.0.1:0", 1, -1, slog.New(slog.DiscardHandler)
	r, err := router.New(cfg)
	clustertest.Must(t, err)
	stopped := make(chan error)
	go func() { stopped <- r.Run(t.Context()) }()
	t.Cleanup(func() { clustertest.Must(t, <-stopped) })
	awaitProbe(t, c, r.URL(), isReady)
	return r
}

func TestARouterThatLosesItsServersIsOutUntilTheOthersLoseThemToo(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		loses   []string
		timeout time.Duration
	}{
		"queries are held":      {[]string{netx.Servers}, clustertest.Patience},
		"queries fail":          {[]string{netx.Servers}, 50 * time.Millisecond},
		"it can only be called": {[]string{netx.Servers, netx.Stores, netx.Routers}, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			list := segments("s", 2, "server-000", "server-001")
			c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 2, Faults: true, Placement: clustertest.Placement(t, list...)})
			sick, other := c.Node("router:0"), c.Node("router:1")
			awaitNeighbours(t, c)
			clustertest.Must(t, sick.Cut(test.loses...))
			keepAsking(t, c.Router(0), client.Query{Table: table, TimeoutMS: test.timeout.Milliseconds()})
			awaitProbe(t, c, sick.URL, "cannot reach servers")

			clustertest.Must(t, other.Cut(netx.Servers))
			awaitProbe(t, c, sick.URL, isReady)
			awaitProbe(t, c, other.URL, isReady)

			clustertest.Must(t, other.Heal())
			awaitProbe(t, c, sick.URL, "cannot reach servers")
			clustertest.Must(t, sick.Heal())
			awaitProbe(t, c, sick.URL, isReady)
		})
	}
}

func awaitNeighbours(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	routers := c.Nodes(cluster.Router)
	clustertest.Eventually(t, clustertest.Patience, func() error {
		for _, r := range routers {
			if n := clustertest.Metric(t, c, r, "tidemark_router_neighbours"); int(n) != len(routers)-1 {
				return fmt.Errorf("%s has %v neighbours", r.Name, n)
			}
		}
		return nil
	})
}

func TestARouterThatIsStarvedOfCPUIsOut(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 2, Servers: 1})
	awaitNeighbours(t, c)
	starved := c.Node("router:0")
	cure, err := starved.Starve(490 * time.Millisecond)
	clustertest.Must(t, err)
	cure = sync.OnceValue(cure)
	defer func() { clustertest.Must(t, cure()) }()
	awaitProbe(t, c, starved.URL, "too little CPU")
	clustertest.Must(t, cure())
	awaitProbe(t, c, starved.URL, isReady)
}

func TestARouterWithAStuckLoopIsOut(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Placement: clustertest.Placement(t, segments("s", 1, "server-000")...)})
	stuck, free := context.WithCancel(t.Context())
	defer free()
	r := embed(t, c, router.Config{Merge: func(dst []byte, _ router.Query, _ [][]byte) ([]byte, error) {
		<-stuck.Done()
		return append(dst, '0'), nil
	}})
	keepAsking(t, &client.Router{URL: r.URL(), HTTP: c.HTTP()}, withPayload(`{"pad":%d}`, 0))
	awaitProbe(t, c, r.URL(), "loop is stuck")
	free()
	awaitProbe(t, c, r.URL(), isReady)
}

func TestARouterThatIsGivenAnotherAuthoritysCertificateIsOut(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, TLS: true, Placement: clustertest.Placement(t, segments("s", 1, "server-000")...)})
	foreign, dir := t.TempDir(), filepath.Join(t.TempDir(), "tls")
	clustertest.Must(t, netx.WriteTrialCerts(foreign, []string{"127.0.0.1"}, time.Hour))
	use := func(certs string) {
		clustertest.Must(t, os.Symlink(filepath.Join(certs, "node"), dir+".new"))
		clustertest.Must(t, os.Rename(dir+".new", dir))
	}
	use(c.Manifest().Certs)
	r := embed(t, c, router.Config{TLSDir: dir})
	await := func(want string) {
		clustertest.Eventually(t, clustertest.Patience, func() error {
			if got := r.NotReady(); got != want {
				return fmt.Errorf("the reason is %q, want %q", got, want)
			}
			return nil
		})
	}
	// With that certificate it can meet no neighbour, so it must have one first.
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if n := clustertest.Metric(t, c, c.Node("router:0"), "tidemark_router_neighbours"); n != 1 {
			return fmt.Errorf("the other router has %v neighbours", n)
		}
		return nil
	})
	use(foreign)
	await("no member accepts its new certificate")
	use(c.Manifest().Certs)
	await("")
}

func TestARouterWhoseSegmentsHaveMovedSinceItWasCutOffIsOut(t *testing.T) {
	t.Parallel()
	list := segments("s", 1, "server-000")
	c := clustertest.Start(t, clustertest.Options{
		Stores: 1, Routers: 2, Servers: 2, Faults: true, StoreFlags: []string{"--grace", "100ms"}, Placement: clustertest.Placement(t, list...),
	})
	awaitNeighbours(t, c)
	sick := c.Node("router:0")
	clustertest.Must(t, sick.Cut(netx.Stores))
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if got := ask(t, c, everything); got.AgeMS < 2000 {
			return fmt.Errorf("its answer is only %v ms old", got.AgeMS)
		}
		return nil
	})
	clustertest.Apply(t, c, client.Op{Op: client.OpMove, Segment: client.Segment{Table: table, Name: list[0].Name}, From: "server-000", To: "server-001"})
	keepAsking(t, c.Router(0), everything)
	awaitProbe(t, c, sick.URL, "cut off from the store")

	clustertest.Must(t, sick.Heal())
	awaitProbe(t, c, sick.URL, isReady)
}

// farServer starts two routers and one segment on an external server, with another server that has nothing.
func farServer(t *testing.T) (c *cluster.Cluster, far *scripted) {
	c = clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 2, Faults: true})
	far = declare(t, c, "far", holdsAll)
	declare(t, c, "near", holdsAll)
	add(t, c, segments("s", 1, "far"))
	awaitNeighbours(t, c)
	return c, far
}

func TestARouterIsOutForASegmentThroughAPauseButNotOnceThatHasGone(t *testing.T) {
	t.Parallel()
	c, _ := farServer(t)
	sick := c.Node("router:0")
	clustertest.Must(t, sick.Cut(netx.Servers))
	if got := ask(t, c, client.Query{Table: table, TimeoutMS: 1000}); got.err == nil {
		t.Fatal("the query was answered")
	}
	awaitProbe(t, c, sick.URL, "cannot reach servers")

	cure, err := sick.Starve(490 * time.Millisecond)
	clustertest.Must(t, err)
	cure = sync.OnceValue(cure)
	defer func() { clustertest.Must(t, cure()) }()
	awaitProbe(t, c, sick.URL, "too little CPU")
	clustertest.Must(t, cure())
	awaitProbe(t, c, sick.URL, "cannot reach servers")

	commit(t, c, client.Op{Op: client.OpDrop, Segment: client.Segment{Table: table, Name: "s-0"}})
	awaitProbe(t, c, sick.URL, isReady)
}

func TestARouterWhoseServerWasReplacedSinceItWasCutOffIsOut(t *testing.T) {
	t.Parallel()
	c, far := farServer(t)
	sick := c.Node("router:0")
	clustertest.Must(t, sick.Cut(netx.Stores))
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if got := ask(t, c, everything); got.AgeMS < 2000 {
			return fmt.Errorf("its answer is only %v ms old", got.AgeMS)
		}
		return nil
	})
	clustertest.Apply(t, c, client.Op{Op: client.OpMove, Segment: client.Segment{Table: table, Name: "s-0"}, From: "far", To: "near"})
	far.stop()
	keepAsking(t, c.Router(0), everything)
	awaitProbe(t, c, sick.URL, "cannot reach servers")

	clustertest.Must(t, sick.Heal())
	awaitProbe(t, c, sick.URL, isReady)
}
