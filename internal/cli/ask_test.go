package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidemark/tidemark/client"
)

func TestAQueryGoesToARouterThatFollowsItsTable(t *testing.T) {
	router := func(ready bool, status int, answer string) string {
		s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			if r.Method == http.MethodGet {
				fmt.Fprintf(w, `{"ready":%v}`, ready)
				return
			}
			w.WriteHeader(status)
			fmt.Fprint(w, answer)
		}))
		t.Cleanup(s.Close)
		return s.URL
	}
	const refusal = `{"status":"refused","reason":"table_not_followed"}`
	// Only the routers that lack the table say that they are ready, so they are asked first.
	routers := []string{
		router(true, http.StatusServiceUnavailable, refusal),
		router(true, http.StatusServiceUnavailable, refusal),
		router(false, http.StatusOK, `{"status":"complete"}`),
	}
	for _, planOnly := range []bool{false, true} {
		if answer, err := Ask(t.Context(), http.DefaultClient, routers, client.Query{Table: "t"}, planOnly); err != nil {
			t.Errorf("got %s, %v", answer.Reason, err)
		}
		if answer, err := Ask(t.Context(), http.DefaultClient, routers[:2], client.Query{Table: "t"}, planOnly); err == nil || answer.Reason != "table_not_followed" {
			t.Errorf("where no router follows it, got %q, %v", answer.Reason, err)
		}
	}
}
