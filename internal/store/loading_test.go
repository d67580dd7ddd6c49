package store

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

// loadedBy has loaded the log when its context ends.
type loadedBy struct{ ctx context.Context }

func (l loadedBy) Started() <-chan struct{} { return l.ctx.Done() }

func (l loadedBy) Err() error {
	if l.ctx.Err() == nil {
		return errors.New("loading the log")
	}
	return nil
}

func TestALinkIsHeldWhileTheMemberStarts(t *testing.T) {
	for name, c := range map[string]struct {
		loads, stops, answered time.Duration
		status                 int
	}{
		"loaded already":  {0, time.Hour, 0, http.StatusOK},
		"loads meanwhile": {time.Second, time.Hour, time.Second, http.StatusOK},
		"still loading":   {time.Hour, time.Hour, holdWhileStarting, http.StatusServiceUnavailable},
		"stopping":        {time.Hour, time.Second, time.Second, http.StatusServiceUnavailable},
	} {
		synctest.Test(t, func(t *testing.T) {
			loading, load := context.WithTimeout(t.Context(), c.loads)
			defer load()
			serving, stop := context.WithTimeout(t.Context(), c.stops)
			defer stop()
			w, began := httptest.NewRecorder(), time.Now()
			whenLoaded(serving, loadedBy{loading}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).
				ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
			if took := time.Since(began); w.Code != c.status || took != c.answered {
				t.Errorf("%s: got %d after %v, want %d after %v", name, w.Code, took, c.status, c.answered)
			}
		})
	}
}
