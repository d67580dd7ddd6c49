package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"net/http"
	"runtime"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/lab/engine"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// slowEngine works on each query for the milliseconds that its payload gives.
type slowEngine struct {
	http.Handler
	work func(context.Context, time.Duration) error
}

func (e slowEngine) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path != "/query" {
		e.Handler.ServeHTTP(w, r)
		return
	}
	w.Header().Set(holdings.EchoHeader, r.Header.Get(holdings.EchoHeader))
	var asked struct{ Payload struct{ MS int } }
	err := json.NewDecoder(r.Body).Decode(&asked)
	if err == nil {
		err = e.work(r.Context(), time.Duration(asked.Payload.MS)*time.Millisecond)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	_, _ = w.Write([]byte(`{"result":[],"missing":[]}`)) // The sidecar may have hung up.
}

// timers has a query hold one of so many slots, and uses no core.
type timers struct {
	slots chan struct{}
	// slice is how long a query keeps a slot before it waits for another. A short one shares the slots as cores are shared.
	slice time.Duration
}

func (t timers) work(ctx context.Context, d time.Duration) (err error) {
	for left := d; left > 0 && err == nil; left -= t.slice {
		err = t.hold(ctx, min(left, t.slice))
	}
	return err
}

func (t timers) hold(ctx context.Context, d time.Duration) error {
	select {
	case t.slots <- struct{}{}:
		defer func() { <-t.slots }()
	case <-ctx.Done():
	}
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// serveCommand makes this program an engine that computes.
const serveCommand = "serve"

// serve has a thread for each query, so that the kernel shares out the cores.
func serve(disk, port, name string) error {
	runtime.GOMAXPROCS(512)
	debug.SetGCPercent(-1) // A collection would wait for every thread's turn.
	handler, err := engine.Handler(disk, name)
	if err != nil {
		return err
	}
	server := http.Server{Addr: "127.0.0.1:" + port, Handler: slowEngine{handler, compute}, ReadHeaderTimeout: time.Minute}
	return server.ListenAndServe()
}

// compute hashes until its thread has had d of a core.
func compute(ctx context.Context, d time.Duration) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var began, now unix.Timespec
	var block [32 << 10]byte
	err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &began)
	for err == nil && now.Nano()-began.Nano() < d.Nanoseconds() {
		block[0] = sha256.Sum256(block[:])[0]
		if err = ctx.Err(); err == nil {
			err = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
		}
	}
	return err
}
