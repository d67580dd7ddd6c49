package engine

import (
	"errors"
	"log/slog"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sidecar"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

// A watchedLog notes whether some text was logged.
type watchedLog struct {
	text string
	seen atomic.Bool
}

func (w *watchedLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.text) {
		w.seen.Store(true)
	}
	return len(line), nil
}

func TestSidecarsThatShareAnEngineFromTwoMachinesKeepItsLastCopy(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, StoreFlags: []string{"--grace=100ms"}})
	engine := enginetest.Start(t)
	// A sidecar claims its engine's address on its own machine. A second address is as far from that claim as a second machine.
	alias := httptest.NewServer(engine)
	t.Cleanup(alias.Close)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	refusal := &watchedLog{text: "another server's sidecar uses this engine"}
	for name, url := range map[string]string{"a": engine.URL, "b": alias.URL} {
		cfg := dataserver.Config{Name: name, Identity: c.Identity(), Stores: c.Store().URLs, Dir: t.TempDir(), Logger: slog.New(slog.NewTextHandler(refusal, nil))}
		running.Go(func() {
			if err := sidecar.Run(t.Context(), url, cfg); err != nil {
				t.Errorf("sidecar %s: %v", name, err)
			}
		})
		awaitState(t, c, name, client.Up)
	}
	segment := client.Segment{Table: "t", Name: "s", Rows: 1, Replicas: []string{"a", "b"}}
	clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: segment})

	// With its source gone, a copy that is unloaded stays so.
	engine.FailLoads(true)
	clustertest.Apply(t, c, client.Op{Op: client.OpReplicas, Segment: client.Segment{Table: "t", Name: "s", Replicas: []string{"a"}}})
	clustertest.Eventually(t, clustertest.Patience, func() error {
		refused := refusal.seen.Load()
		if held, _ := copiesIn(engine); !slices.Equal(held, []string{"s"}) {
			t.Fatalf("the engine has %v", engine.Held())
		}
		if !refused {
			return errors.New("the unload is neither sent nor refused")
		}
		return nil
	})
}
