package sidecar

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

func TestAnEndlessReplyIsCutShort(t *testing.T) {
	for _, opening := range []string{"HTTP/1.1 200 OK\r\nX-Long: ", "HTTP/1.0 500 Oops\r\n\r\n"} {
		sent := make(chan int, 1)
		e := engineAt(t, serve(t, func(w http.ResponseWriter, _ *http.Request) {
			conn, _, _ := http.NewResponseController(w).Hijack()
			defer conn.Close()
			_, err := io.WriteString(conn, opening)
			mebibytes := 0
			for ; err == nil && mebibytes < 300; mebibytes++ {
				_, err = io.WriteString(conn, strings.Repeat("x", 1<<20))
			}
			sent <- mebibytes
		}))
		got := outcome(e.query(t.Context(), nil, request(1)))
		// The kernel's buffers take some that is never read.
		if n := <-sent; got != "server's fault" || n > 40 {
			t.Errorf("%q: %s, after %d MiB", opening, got, n)
		}
	}
}

func TestARequestThatKillsItsWorkerIsSentOnce(t *testing.T) {
	const idle = 8
	for _, path := range []string{"/query", "/load"} {
		var arrived, burst sync.WaitGroup
		var killed atomic.Int32
		arrived.Add(idle)
		e := engineAt(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == path {
				killed.Add(1)
				hangUp(w, r)
			}
			arrived.Done()
			arrived.Wait()
		}))
		e.http.echoes.Store(true) // Or the burst would leave no idle connection.
		for range idle {
			burst.Go(func() {
				if _, err := e.call(t.Context(), nil, "/burst", []byte("{}")); err != nil {
					t.Error(err)
				}
			})
		}
		burst.Wait()
		if _, err := e.call(t.Context(), nil, path, []byte("{}")); err == nil || killed.Load() != 1 {
			t.Errorf("%s killed %d workers, and got %v", path, killed.Load(), err)
		}
	}
}

// An only replica has two tries, and other queries leave their connections idle between those.
func TestTheTryAfterABrokenConnectionHasANewOne(t *testing.T) {
	var used sync.Map
	e := engineAt(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
		if _, kept := used.LoadOrStore(r.RemoteAddr, true); kept {
			hangUp(w, r) // Its idle time ran out just as the request came.
		}
	}))
	ask := func() error {
		_, err := e.call(t.Context(), nil, "/query", []byte("{}"))
		return err
	}
	must(t, ask()) // This shows that the engine echoes.
	must(t, ask())
	if ask() == nil {
		t.Fatal("no connection was kept")
	}
	must(t, ask()) // Another query.
	must(t, ask())
}
