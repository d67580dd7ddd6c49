package ingest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/mirror"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAChangeKeepsItsIDWhileServersLoadAndNoLonger(t *testing.T) {
	var problem, sent atomic.Value
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			fmt.Fprint(w, `{"version":1,"ready":true,"digest":"0"}`)
			return
		}
		var change client.Change
		testkit.Check(json.NewDecoder(r.Body).Decode(&change))
		sent.Store(change.ID)
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprintf(w, `{"error":"no server confirmed","code":"unconfirmed","problem":%q}`, problem.Load())
	}))
	defer member.Close()
	store, change := &client.Store{URLs: []string{member.URL}}, new(client.Change)
	mirror.AwaitLoads(store)
	var ids []any
	for _, said := range []string{"", "", "a load has failed", ""} {
		problem.Store(said)
		if _, err := send(t.Context(), store, change); err == nil || mirror.MayPassLater(err) != (said == "") {
			t.Fatalf("with the problem %q: %v", said, err)
		}
		ids = append(ids, sent.Load())
	}
	if ids[0] != ids[1] || ids[1] != ids[2] || ids[2] == ids[3] {
		t.Errorf("the attempts had the ids %v", ids)
	}
}

func TestAChangeWhoseBaseHasGoneGetsAnother(t *testing.T) {
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusGone)
		fmt.Fprint(w, `{"error":"the log no longer reaches back to it","code":"unknown_base"}`)
	}))
	defer member.Close()
	change := &client.Change{ID: "before the restore", Base: new(uint64(7))}
	if _, err := send(t.Context(), &client.Store{URLs: []string{member.URL}}, change); worthRepeating(err) || change.ID != "" {
		t.Errorf("it would be sent again as %q: %v", change.ID, err)
	}
}
