package main

import (
	"context"
	"encoding/json"
	"net/http"
	"time"
)

// slowEngine gives an engine so many slots. A query holds one for the milliseconds that its payload gives.
type slowEngine struct {
	http.Handler
	slots chan struct{}
	// slice is how long a query keeps a slot before it waits for another. A short one shares the slots as cores are shared.
	slice time.Duration
}

func (e slowEngine) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path != "/query" {
		e.Handler.ServeHTTP(w, r)
		return
	}
	var asked struct{ Payload struct{ MS int } }
	err := json.NewDecoder(r.Body).Decode(&asked)
	for left := time.Duration(asked.Payload.MS) * time.Millisecond; left > 0 && err == nil; left -= e.slice {
		err = e.hold(r.Context(), min(left, e.slice))
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	_, _ = w.Write([]byte(`{"result":[],"missing":[]}`)) // The sidecar may have hung up.
}

func (e slowEngine) hold(ctx context.Context, d time.Duration) error {
	select {
	case e.slots <- struct{}{}:
		defer func() { <-e.slots }()
	case <-ctx.Done():
	}
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}
