package router

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/readiness"
	"github.com/tidemark/tidemark/internal/testkit"
)

// wordsByHost are neighbours, of which the one at the host "cut" has lost the store.
type wordsByHost struct{}

func (wordsByHost) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(readiness.Word{Name: r.Host, CutOff: r.Host == "cut"})
	return w.Result(), err
}

func TestANeighbourThatHasLostTheStoreIsStillCalled(t *testing.T) {
	unrun := testkit.Must(feed.New(feed.Config{Name: "r", Identity: "test", Stores: []string{"http://127.0.0.1:1"}}))
	synctest.Test(t, func(t *testing.T) {
		r := &Router{running: t.Context(), feed: unrun}
		r.neighbours.client = &http.Client{Transport: wordsByHost{}}
		r.neighbours.named([]string{"http://cut", "http://replaced"})
		for range 3 * neighbourLasts / time.Second {
			r.tellNeighbours()
			time.Sleep(time.Second)
			r.neighbours.named(nil)
		}
		if got := *r.neighbours.urls.Load(); !slices.Equal(got, []string{"http://cut"}) {
			t.Errorf("it calls %q", got)
		}
	})
}
