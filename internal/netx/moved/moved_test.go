package moved_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/netx/moved"
	"github.com/tidemark/tidemark/internal/testkit"
)

type transport func(*http.Request) (*http.Response, error)

func (f transport) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestRequestsForAMemberThatLeftGoToOneThatJoined(t *testing.T) {
	type step struct{ members, reached string } // One letter a host.
	for name, test := range map[string]struct {
		given, identity string
		steps           []step
	}{
		"replaced in turn":    {"abc", "store", []step{{"abc", "abc"}, {"abd", "abd"}, {"aed", "aed"}, {"fed", "fed"}, {"feg", "feg"}}},
		"added, then removed": {"abc", "store", []step{{"abc", "abc"}, {"abcd", "abc"}, {"bcd", "dbc"}, {"bcda", "abc"}}},
		"behind proxies":      {"apq", "store", []step{{"abc", "apq"}, {"bc", "apq"}, {"bcd", "dpq"}}},
		"another store":       {"abc", "other", []step{{"abc", "abc"}, {"abd", "abc"}}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				urls := func(hosts string) (all []string) {
					for _, host := range hosts {
						all = append(all, "http://"+string(host))
					}
					return all
				}
				var members atomic.Pointer[[]string]
				members.Store(new(urls(test.steps[0].members)))
				handler := moved.Handler(t.Context(), test.identity, func() []string { return *members.Load() })
				direct := &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
					w := httptest.NewRecorder()
					if w.Header().Set("Reached", "http://"+r.URL.Host); r.URL.Path == moved.Path {
						handler.ServeHTTP(w, r)
					}
					return w.Result(), nil
				})}
				c := moved.Follow(t.Context(), direct, "store", urls(test.given), slog.New(slog.DiscardHandler))
				for _, step := range test.steps {
					members.Store(new(urls(step.members)))
					time.Sleep(time.Second)
					var reached []string
					for _, store := range urls(test.given) {
						resp := testkit.Must(c.Get(store))
						testkit.Check(resp.Body.Close())
						reached = append(reached, resp.Header.Get("Reached"))
					}
					if !slices.Equal(reached, urls(step.reached)) {
						t.Fatalf("with members %s it reached %v, want %s", step.members, reached, step.reached)
					}
				}
			})
		})
	}
}
