package client_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/client"
)

// busyStore refuses every request, and notes their hosts, which have one letter.
type busyStore struct{ hosts string }

func (s *busyStore) RoundTrip(r *http.Request) (*http.Response, error) {
	s.hosts += r.URL.Host
	body := strings.NewReader(`{"code":"busy","error":"too many changes are in hand"}`)
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: io.NopCloser(body)}, nil
}

func TestABusyStoreIsTriedAboutOnceASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := new(busyStore)
		store := &client.Store{Identity: "test", URLs: []string{"http://a"}, HTTP: &http.Client{Transport: busy}}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := store.Apply(ctx, client.Change{Base: new(uint64)})
		if n := len(busy.hosts); err == nil || n < 5 || n > 15 {
			t.Errorf("%d attempts in 10 s ended with %v", n, err)
		}
	})
}

func TestABusyMemberKeepsOtherCallsAndTheSameCallMovesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := new(busyStore)
		store := &client.Store{Identity: "test", URLs: []string{"http://a", "http://b"}, HTTP: &http.Client{Transport: busy}}
		for range 2 {
			busy.hosts = ""
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			_, err := store.Apply(ctx, client.Change{Base: new(uint64)})
			if cancel(); err == nil || !strings.HasPrefix(busy.hosts, "aabba") {
				t.Errorf("attempts at %q ended with %v", busy.hosts, err)
			}
		}
	})
}
