package feed_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAFeedsHandlerTellsARestoreWhoseItIs(t *testing.T) {
	f := testkit.Must(feed.New(feed.Config{Name: "broker", Identity: "store", Stores: []string{"http://127.0.0.1:0"}}))
	ask := func(identity string) *httptest.ResponseRecorder {
		reply, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, feedwire.StatusPath, nil)
		r.Header.Set(feedwire.IdentityHeader, identity)
		f.Handler().ServeHTTP(reply, r)
		return reply
	}
	var status struct {
		Name, Identity string
		Feed           *feed.Stats
	}
	if err := json.NewDecoder(ask("store").Body).Decode(&status); err != nil || status.Name != "broker" || status.Identity != "store" || status.Feed == nil {
		t.Errorf("its own store got %+v, %v", status, err)
	}
	if reply := ask("other"); reply.Code != http.StatusConflict {
		t.Errorf("another store got %d", reply.Code)
	}
}
