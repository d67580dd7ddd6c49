package engine

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// holdFirstUnload serves e at address, behind a proxy that fails the first unload and keeps its body.
func holdFirstUnload(t *testing.T, address string, e *enginetest.Engine) *atomic.Pointer[[]byte] {
	held := new(atomic.Pointer[[]byte])
	listener, err := testkit.Listen(new(netx.Network).Listen, address)
	clustertest.Must(t, err)
	proxy := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !enginetest.UnloadsIDs(r) || held.Load() != nil {
			e.ServeHTTP(w, r)
		} else if body, err := io.ReadAll(r.Body); err == nil {
			held.Store(&body)
			w.WriteHeader(http.StatusGatewayTimeout)
		}
	})}
	go func() { _ = proxy.Serve(listener) }() // It ends with the test.
	t.Cleanup(func() { proxy.Close() })
	return held
}

func TestAnUnloadThatTheSidecarsFolderHasForgottenIsRefused(t *testing.T) {
	for _, folder := range []string{"empty", "older"} {
		t.Run(folder, func(t *testing.T) {
			t.Parallel()
			c, others := startSidecars(t, 1, 1, "2s")
			e := enginetest.Start(t, server(1))
			held := holdFirstUnload(t, addSidecar(t, c), e)
			clustertest.Settle(t, c)
			node := c.Node("server:1")
			put := func(on string) uint64 {
				return clustertest.Apply(t, c, client.Op{Op: client.OpPut, Segment: client.Segment{Table: "t", Name: "a", Content: "1", Replicas: []string{on}}})
			}
			put(node.Name)
			catalog := filepath.Join(node.Dir, "sidecar.db")
			older := testkit.Must(os.ReadFile(catalog))

			put(server(0))
			clustertest.Eventually(t, clustertest.Patience, func() error {
				if held.Load() == nil {
					return fmt.Errorf("no unload has been sent for %v", e.Held())
				}
				return nil
			})
			node.Kill()
			if folder == "older" {
				clustertest.Must(t, os.WriteFile(catalog, older, 0o600))
			} else {
				clustertest.Must(t, node.Wipe())
			}
			clustertest.Must(t, node.Start())
			clustertest.Settle(t, c)

			version := put(node.Name)
			awaitHeld(t, others[0])
			e.FailLoads(true)
			e.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/unload", bytes.NewReader(*held.Load())))
			if len(e.Held()) == 0 {
				t.Fatal("the late unload took the last copy")
			}
			expectResult(t, c, fmt.Sprintf(`{"table":"t","min_version":%d,"merge":{"by":["segment"],"sum":["n"]}}`, version), `[{"segment":"a","n":1}]`)
		})
	}
}
