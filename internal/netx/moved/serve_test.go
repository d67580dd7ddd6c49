package moved_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/netx/moved"
)

func TestWaitingNodesCostAMemberNothingUntilTheMembersChange(t *testing.T) {
	const nodes, quiet = 300, 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		var looks atomic.Int32
		var members atomic.Pointer[[]string]
		members.Store(&[]string{"old"})
		handler := moved.Handler(t.Context(), "store", func() []string {
			looks.Add(1)
			return *members.Load()
		})
		began := time.Now()
		var waiting sync.WaitGroup
		for range nodes {
			waiting.Go(func() {
				reply := httptest.NewRecorder()
				handler.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, moved.Path+"?known=old", nil))
				if took := time.Since(began); !strings.Contains(reply.Body.String(), "new") || took > quiet+time.Second/4 {
					t.Errorf("got %s after %v", reply.Body, took)
				}
			})
		}
		synctest.Wait()
		looks.Store(0)
		time.Sleep(quiet)
		if n := looks.Load(); n >= nodes {
			t.Errorf("the member looked %d times while %d nodes waited", n, nodes)
		}
		members.Store(&[]string{"new"})
		waiting.Wait()
	})
}

func TestAMemberKeepsNothingOfRequestsThatHaveEnded(t *testing.T) {
	const requests = 50_000
	synctest.Test(t, func(t *testing.T) {
		handler := moved.Handler(t.Context(), "store", func() []string { return []string{"same"} })
		heapAfter := func(requests int) int64 {
			for range requests {
				ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
				handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, moved.Path+"?known=same", nil))
				cancel()
			}
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int64(stats.HeapAlloc)
		}
		before := heapAfter(1)
		if each := (heapAfter(requests) - before) / requests; each > 50 {
			t.Errorf("each request left %d bytes", each)
		}
	})
}
