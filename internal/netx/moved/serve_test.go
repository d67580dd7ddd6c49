package moved_test

import (
	"net/http"
	"net/http/httptest"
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
