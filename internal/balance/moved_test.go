package balance

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/netx/moved"
)

func TestAWatchingBalancerFollowsAMemberThatIsReplaced(t *testing.T) {
	dialled := make(chan struct{})
	note := sync.OnceFunc(func() { close(dialled) })
	successor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != moved.Path { // So it is the balancer's own request, for the feed.
			note()
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(successor.Close)

	// The old member is replaced as soon as the balancer knows of it.
	var members atomic.Pointer[[]string]
	urls := moved.Handler(t.Context(), "test", func() []string { return *members.Load() })
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/v1/cluster":
			httpx.JSON(w, http.StatusOK, map[string]string{"identity": "test"})
		case moved.Path:
			if slices.Equal(r.URL.Query()["known"], *members.Load()) {
				members.Store(&[]string{successor.URL})
			}
			urls.ServeHTTP(w, r)
		default:
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(old.Close)
	members.Store(&[]string{old.URL})

	opts := Defaults
	opts.Watch, opts.Store = true, &client.Store{URLs: []string{old.URL}}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() {
		if _, err := Run(ctx, opts); err != nil {
			t.Error(err)
		}
	})
	select {
	case <-dialled:
	case <-time.After(30 * time.Second):
		t.Fatal("it never dialled the new member")
	}
}
