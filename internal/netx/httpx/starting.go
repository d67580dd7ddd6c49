package httpx

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
)

// startPatience is how long callers wait for a node's own answers. Most starts are over by then.
const startPatience = 250 * time.Millisecond

// Starting answers for a node that runs and can do nothing yet: its probes, and 503 for all else.
func Starting(reason string) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle(HealthPattern, Health())
	mux.Handle(ReadyPattern, Ready(func() string { return reason }))
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		Error(w, http.StatusServiceUnavailable, errors.New(reason))
	})
	return mux
}

// StandIn has h answer on the listener during a start that takes long. The listener stays open after stop.
func (l *Listener) StandIn(h http.Handler) (stop func()) {
	lent := &Listener{Listener: unclosed{l.Listener}, next: l.next}
	lent.open, lent.close = context.WithCancel(l.open)
	ctx, cancel := context.WithCancel(l.open)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		defer lent.close()
		if backoff.Sleep(ctx, startPatience) {
			_ = Serve(ctx, lent, h, startPatience) // Whoever serves next meets the same error.
		}
	}()
	return func() {
		cancel()
		<-stopped
	}
}

type unclosed struct{ net.Listener }

func (unclosed) Close() error { return nil }
