package client_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx/moved"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAHolderFollowsAMemberThatIsReplaced(t *testing.T) {
	dialled := make(chan struct{})
	note := sync.OnceFunc(func() { close(dialled) })
	successor := httptest.NewServer(linksOnly(func(http.ResponseWriter, *http.Request) { note() }))
	t.Cleanup(successor.Close)

	// The old member is replaced as soon as the holder knows of it.
	var members atomic.Pointer[[]string]
	urls := moved.Handler(t.Context(), "test", func() []string { return *members.Load() })
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == holdings.Path {
			testkit.Must(holdings.Upgrade(w)).Close()
			return
		}
		if slices.Equal(r.URL.Query()["known"], *members.Load()) {
			members.Store(&[]string{successor.URL})
		}
		urls.ServeHTTP(w, r)
	}))
	t.Cleanup(old.Close)
	members.Store(&[]string{old.URL})

	holder := testkit.Must(client.NewHolder(client.HolderConfig{
		Name: "a", Address: "127.0.0.1:1", Identity: "test", Stores: []string{old.URL}, Storage: new(memory), Dir: t.TempDir(),
	}))
	var running sync.WaitGroup
	running.Go(func() { holder.Run(t.Context()) })
	t.Cleanup(running.Wait)
	select {
	case <-dialled:
	case <-time.After(30 * time.Second):
		t.Fatal("it never dialled the new member")
	}
}
