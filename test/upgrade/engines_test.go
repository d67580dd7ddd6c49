package upgrade

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

func TestTheLastReleasesEngineServesAndHoldsUpTheFinishUntilItGivesItsName(t *testing.T) {
	t.Parallel()
	const name = "server-000"
	engine := enginetest.Start(t, "")
	var mended atomic.Bool
	guarded := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !mended.Load() && !strings.HasSuffix(r.Header.Get("Tidemark-Server"), "/"+name) {
			http.Error(w, "not my sidecar", http.StatusForbidden)
			return
		}
		engine.ServeHTTP(w, r)
	}))
	t.Cleanup(guarded.Close)
	c := clustertest.Start(t, clustertest.Options{Binary: clustertest.Release(t, lastRelease), Routers: 1, Servers: 1, ServerFlags: []string{"--engine=" + guarded.URL}})
	serves := func(segments int) {
		t.Helper()
		version := clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "t", Name: fmt.Sprint(segments), Replicas: []string{name}}})
		router := client.Router{URL: c.Node("router:0").URL, HTTP: c.HTTP()}
		clustertest.Eventually(t, clustertest.Patience, func() error {
			answer, err := router.Query(t.Context(), client.Query{Table: "t", MinVersion: version})
			if err != nil || answer.Status != client.Complete || answer.Segments != segments {
				return fmt.Errorf("got %+v: %w", answer, err)
			}
			return nil
		})
	}
	serves(1)
	for _, n := range c.All() {
		restart(t, n, clustertest.Binary(t))
	}
	awaitUnready(t, c, "engine/"+name)
	serves(2)
	if out, err := command(t, c, "upgrade", "finish", "--accept", "engine/"+name); err == nil || !strings.Contains(out, "GET /segments") {
		t.Fatalf("the finish gave %v: %s", err, out)
	}

	engine.SetName(name)
	mended.Store(true)
	awaitUnready(t, c)
	clustertest.FinishUpgrade(t, c)
	clustertest.Settle(t, c)
	serves(3)
}
