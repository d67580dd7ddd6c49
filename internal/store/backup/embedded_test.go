package backup

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/testkit"
)

// altered is a router that answers some paths in its own way.
func altered(t *testing.T, router string, paths map[string]http.HandlerFunc) string {
	rest := httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(router)))
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		if own, found := paths[r.URL.Path]; found {
			own(w, r)
			return
		}
		rest.ServeHTTP(w, r)
	})
}

func says(format string, args ...any) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, format, args...) }
}

func TestARestoreRollsForwardFromARouterWhoseOwnStatusNamesNoStore(t *testing.T) {
	backup := backedUp()
	head := backup.put("n", "n0")
	ofFeed := says(`{"identity":"store","feed":{"Floor":%d}}`, head.Version())
	for name, paths := range map[string]map[string]http.HandlerFunc{
		"it has only its feed's":      {feedwire.StatusPath: ofFeed, "/v1/status": http.NotFound},
		"its own is of another kind":  {feedwire.StatusPath: ofFeed, "/v1/status": says(`{"identity":"broker-7"}`)},
		"it is of an earlier release": {feedwire.StatusPath: http.NotFound, "/v1/status": says(`{"version":%d}`, head.Version())},
	} {
		t.Run(name, func(t *testing.T) { restores(t, t.TempDir(), backup, head, true, altered(t, head.router(t), paths)) })
	}
	t.Run("its feed is another store's", func(t *testing.T) {
		restores(t, t.TempDir(), backup, backup, true, altered(t, head.router(t), map[string]http.HandlerFunc{
			feedwire.StatusPath: http.NotFound, "/v1/status": says(`{"version":%d}`, head.Version()),
			feedwire.CheckpointPath: func(w http.ResponseWriter, r *http.Request) { feedwire.CheckIdentity(w, r, "other") },
		}))
	})
	t.Run("it gives no version either", func(t *testing.T) {
		router := altered(t, head.router(t), map[string]http.HandlerFunc{feedwire.StatusPath: http.NotFound, "/v1/status": says(`{"ready":true}`)})
		if r, _, err := restoreIn(t, t.TempDir(), backup, Options{Routers: []string{router}}); err == nil {
			t.Errorf("it was passed over: %+v", r)
		}
	})
}
