package moved_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/netx/moved"
	"github.com/tidemark/tidemark/internal/testkit"
)

// world says how each member does, with one letter a host.
type world struct{ members, dead, hung, stranded, other string }

func (w *world) serve(r *http.Request, now *atomic.Pointer[world]) (*http.Response, error) {
	switch host := r.URL.Host; {
	case strings.Contains(w.dead, host):
		return nil, errors.New("refused")
	case strings.Contains(w.other, host):
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	case r.URL.Path != moved.Path:
		conn, far := net.Pipe()
		context.AfterFunc(r.Context(), func() { far.Close() })
		return &http.Response{StatusCode: http.StatusSwitchingProtocols, Header: http.Header{"Reached": {host}}, Body: conn}, nil
	case strings.Contains(w.hung, host):
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	reply := httptest.NewRecorder()
	moved.Handler(r.Context(), "store", func() (urls []string) {
		if w := now.Load(); !strings.Contains(w.stranded, r.URL.Host) {
			for _, host := range w.members {
				urls = append(urls, "http://"+string(host))
			}
		}
		return urls
	}).ServeHTTP(reply, r)
	return reply.Result(), nil
}

func TestAnAddedMemberStandsInForOneThatDoesNotServe(t *testing.T) {
	const seven = "abcdefg"
	synctest.Test(t, func(t *testing.T) {
		var now atomic.Pointer[world]
		now.Store(&world{members: "abc"})
		direct := &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) { return now.Load().serve(r, &now) })}
		given := []string{"http://a", "http://b", "http://c"}
		c := moved.Follow(t.Context(), direct, "store", given, slog.New(slog.DiscardHandler))

		// Each link is dialled again only once it is closed, as by a node that is content with it.
		var reached [3]atomic.Value
		for i, store := range given {
			go func() {
				for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
					if resp, err := c.Do(testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, store, nil))); err == nil {
						reached[i].Store(resp.Header.Get("Reached"))
						_, _ = io.Copy(io.Discard, resp.Body)
						testkit.Check(resp.Body.Close())
					}
				}
			}()
		}
		t.Cleanup(func() { time.Sleep(time.Second) })
		time.Sleep(time.Millisecond) // So that no step falls on the instant of a probe.
		for _, step := range []struct {
			world
			want string
		}{
			{world{members: "abc"}, "abc"},
			{world{members: seven}, "abc"},
			{world{members: seven, dead: "abc"}, "def"},
			{world{members: seven, dead: "ace"}, "dbf"},
			{world{members: seven, dead: "acd"}, "ebf"},
			{world{members: seven}, "abc"},
			{world{members: seven, hung: "ad", stranded: "c"}, "ebf"},
			{world{members: seven, dead: seven}, "ebf"},
			{world{members: "abcd", dead: "a"}, "dbc"},
			{world{members: "abcd", dead: "b"}, "adc"},
			{world{members: "acd", dead: "b"}, "adc"},
			{world{members: "abcd"}, "abc"}, // It is added back.
			{world{members: "abcd", dead: "a"}, "dbc"},
			{world{members: "abcd", other: "a"}, "dbc"}, // Another program has its address.
		} {
			now.Store(&step.world)
			time.Sleep(time.Minute)
			var got string
			for i := range reached {
				got += reached[i].Load().(string)
			}
			if got != step.want {
				t.Errorf("in %+v it has links to %s, want %s", step.world, got, step.want)
			}
		}
	})
}
