package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/tenant"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/router"
)

func TestAPartKeepsToItsRoutersLimitsAndSaysWhichItMet(t *testing.T) {
	for _, c := range []struct{ sql, missing, want string }{
		{"", "timeout", Timeout}, {"", "unreachable", Incomplete}, {strings.Repeat("x", 1<<20), "", Unsupported},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var q client.RouteQuery
			if err := json.NewDecoder(r.Body).Decode(&q); err != nil || q.TimeoutMS > router.MaxTimeout.Milliseconds() {
				t.Errorf("a router takes no timeout of %d ms: %v", q.TimeoutMS, err)
			}
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(http.StatusServiceUnavailable)
			_, _ = fmt.Fprintf(w, `{"status":"refused","reason":"incomplete","missing":{"count":2,"segments":[{"reason":"timeout"},{"reason":%q}]}}`, c.missing)
		}))
		t.Cleanup(server.Close)
		a := attempt{
			Gateway:   &Gateway{toRouter: client.Router{URL: server.URL, HTTP: server.Client()}},
			Statement: Statement{Grant: tenant.Everything()}, snapshot: new(placement.Snapshot),
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		_, err := a.send(ctx, &split.Part{SQL: c.sql, Table: &split.Table{Name: "t"}})
		cancel()
		if got := refusalOf(err).Reason; got != c.want {
			t.Errorf("got %s, want %s: %v", got, c.want, err)
		}
	}
}
