package client_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/client"
)

// busyStore refuses every request, and counts them.
type busyStore struct{ attempts atomic.Int64 }

func (s *busyStore) RoundTrip(*http.Request) (*http.Response, error) {
	s.attempts.Add(1)
	body := strings.NewReader(`{"code":"busy","error":"too many changes are in hand"}`)
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: io.NopCloser(body)}, nil
}

func TestABusyStoreIsTriedAboutOnceASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := new(busyStore)
		store := &client.Store{Identity: "test", URLs: []string{"http://127.0.0.1"}, HTTP: &http.Client{Transport: busy}}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := store.Apply(ctx, client.Change{Base: new(uint64)})
		if n := busy.attempts.Load(); err == nil || n < 5 || n > 15 {
			t.Errorf("%d attempts in 10 s ended with %v", n, err)
		}
	})
}
