package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestEachRequestForAChangeNumbersItsOwnAttempts(t *testing.T) {
	ids := make(chan string, 3)
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ids <- r.Header.Get("X-Request-Id")
		if len(ids) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, `{"version":1}`)
	}))
	defer member.Close()
	store := client.Store{URLs: []string{member.URL}}
	for range 2 {
		testkit.Must(store.Apply(t.Context(), client.Change{ID: "same"}))
	}
	first, retry, next := <-ids, <-ids, <-ids
	request, numbered := strings.CutSuffix(first, ";attempt=1")
	if !numbered || retry != request+";attempt=2" || next == first || !strings.HasSuffix(next, ";attempt=1") {
		t.Errorf("an attempt, its retry and another request were sent as %q, %q and %q", first, retry, next)
	}
}
