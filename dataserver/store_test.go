package dataserver_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/netx/moved"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnEnginesClientOfTheStoreFollowsAMemberThatIsReplaced(t *testing.T) {
	linked, asked := make(chan struct{}), new(atomic.Bool)
	noteLink := sync.OnceFunc(func() { close(linked) })
	successor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case holdings.Path:
			noteLink()
		case "/v1/changes":
			asked.Store(true)
		}
		http.NotFound(w, r)
	}))
	t.Cleanup(successor.Close)

	// The old member is replaced as soon as the server knows of it.
	var members atomic.Pointer[[]string]
	urls := moved.Handler(t.Context(), identity, func() []string { return *members.Load() })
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

	server := testkit.Must(dataserver.New(dataserver.Config{
		Name: name, Identity: identity, Stores: []string{old.URL}, Dir: t.TempDir(), Storage: storage{}, Logger: slog.New(slog.DiscardHandler),
		Query: func(context.Context, *dataserver.Result, *dataserver.Request) error { return nil },
	}))
	store := server.Store()
	var running sync.WaitGroup
	running.Go(func() { testkit.Check(server.Run(t.Context())) })
	t.Cleanup(running.Wait)
	select {
	case <-linked:
	case <-time.After(patience):
		t.Fatal("the server never dialled the new member")
	}
	reply := testkit.Must(store.HTTP.Do(testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, store.URLs[0]+"/v1/changes", nil))))
	defer reply.Body.Close()
	if !asked.Load() {
		t.Error("the engine's request went to the old member")
	}
}
