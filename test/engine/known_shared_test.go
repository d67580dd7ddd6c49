package engine

import (
	"errors"
	"log/slog"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sidecar"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestSidecarsThatShareAnEngineFromTwoMachinesKeepItsLastCopy(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, StoreFlags: []string{"--grace=100ms"}})
	engine := enginetest.Start(t)
	// A sidecar claims its engine's address on its own machine. A second address is as far from that claim as a second machine.
	alias := httptest.NewServer(engine)
	t.Cleanup(alias.Close)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for name, url := range map[string]string{"a": engine.URL, "b": alias.URL} {
		cfg := dataserver.Config{Name: name, Identity: c.Identity(), Stores: c.Store().URLs, Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
		running.Go(func() {
			if err := sidecar.Run(t.Context(), url, cfg); err != nil {
				t.Errorf("sidecar %s: %v", name, err)
			}
		})
		awaitState(t, c, name, client.Up)
	}
	segment := client.Segment{Table: "t", Name: "s", Rows: 1, Replicas: []string{"a", "b"}}
	clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: segment})
	if held := engine.Held(); len(held) != 1 {
		t.Fatalf("the engine holds %v", held)
	}

	// The other sidecar may soon have it loaded again, so look as the unload ends.
	var unloaded, emptied atomic.Bool
	engine.BeforeReply(func(path string) {
		if path == "/unload" && !unloaded.Load() {
			emptied.Store(len(engine.Held()) == 0)
			unloaded.Store(true)
		}
	})
	clustertest.Apply(t, c, client.Op{Op: client.OpReplicas, Segment: client.Segment{Table: "t", Name: "s", Replicas: []string{"a"}}})
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if !unloaded.Load() {
			return errors.New("nothing is unloaded")
		}
		return nil
	})
	testkit.KnownBug(t, "one engine's copy counts as two replicas, and is unloaded when one of them is taken away", emptied.Load())
}
