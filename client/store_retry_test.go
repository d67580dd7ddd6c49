package client_test

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
)

func TestApplyMovesOnAndKeepsItsID(t *testing.T) {
	ids := make(chan string, 100)
	member := func(reply http.HandlerFunc) string {
		s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var c client.Change
			body, _ := io.ReadAll(r.Body)
			_ = json.Unmarshal(body, &c)
			if r.Method == http.MethodPost {
				ids <- c.ID
			}
			reply(w, r)
		}))
		t.Cleanup(s.Close)
		return s.URL
	}
	store := &client.Store{Identity: "test", Patience: 200 * time.Millisecond, URLs: []string{
		member(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }),
		member(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }),
		member(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"version":9}`) }),
	}}
	if v, err := store.Apply(t.Context(), client.Change{Base: new(uint64)}); v != 9 || err != nil {
		t.Fatalf("got %d, %v", v, err)
	}
	if a, b, c := <-ids, <-ids, <-ids; a == "" || a != b || b != c {
		t.Fatalf("the attempts had ids %q, %q and %q", a, b, c)
	}

	invalid := &client.Store{URLs: []string{member(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error":"op 0: no such table"}`, http.StatusBadRequest)
	})}}
	_, err := invalid.Apply(t.Context(), client.Change{Base: new(uint64)})
	if reply, ok := errors.AsType[*client.Error](err); !ok || reply.Message != "op 0: no such table" {
		t.Fatalf("got %v", err)
	}
}
