package httpx

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"
)

// The limits on a client that sends nothing.
const (
	// headerTimeout is for a TLS handshake, and for a request's header from its first byte.
	headerTimeout = 30 * time.Second
	// IdleTimeout is for a connection with no request under way, used yet or not.
	IdleTimeout = 5 * time.Minute
)

// Serve answers on l until ctx ends, then gives requests in flight up to drain
// to finish before it closes their connections.
//
// A request must arrive within a minute, body and all. A handler that takes
// longer uploads sets its own read deadline. A reply may take any time, so long as
// its client never stalls for [StallTimeout].
func Serve(ctx context.Context, l net.Listener, h http.Handler, drain time.Duration) error {
	srv := &http.Server{
		Handler:           limitReplies(h),
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       time.Minute,
		IdleTimeout:       IdleTimeout,
		ConnContext:       rememberConn,
		ConnState:         trackIdle,
		MaxHeaderBytes:    64 << 10,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn), // Handlers' panics arrive here.
	}
	failed := make(chan error, 1)
	if _, held := l.(Diverted); !held {
		l = Hold(l)
	}
	go func() { failed <- srv.Serve(l) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), drain)
	defer cancel()
	if srv.Shutdown(ctx) != nil {
		_ = srv.Close() // The listener is closed already; this ends the streams.
	}
	if err := <-failed; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Profiles serves the Go profiler; mount it at /debug/pprof/.
func Profiles() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
