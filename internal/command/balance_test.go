package command

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
)

// Other commands first give the store 15 s to list its servers.
func TestAWatchingBalancerPutsNoLimitOnItsFirstWaitForTheStore(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		stop()
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer store.Close()
	cmd := newBalanceCommand()
	cmd.SetArgs([]string{"--watch", "--stores", store.URL})
	if err := cmd.ExecuteContext(ctx); err != nil {
		t.Errorf("stopped while it waited, it ended with %v", err)
	}
}
