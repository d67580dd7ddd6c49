package sidecar

import (
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
)

// withEcho gives raw replies the token of r.
func withEcho(replies string, r *http.Request) string {
	return strings.ReplaceAll(replies, "Content-Length:", holdings.EchoHeader+": "+r.Header.Get(holdings.EchoHeader)+"\r\nContent-Length:")
}

func TestAnEnginesSecondReplyIsNotTakenForTheNextRequests(t *testing.T) {
	const stale = "HTTP/1.1 200 OK\r\nContent-Length: 18\r\n\r\n" + `{"result":"first"}`
	bare := func(reply string, _ *http.Request) string { return reply }
	refusal := func(reply string, r *http.Request) string {
		return withEcho(strings.Replace(reply, "200 OK", "400 No", 1), r)
	}
	for name, replies := range map[string]struct {
		first, late func(string, *http.Request) string
		kept        bool
	}{
		"never echoes":     {bare, bare, false},
		"echoes in both":   {withEcho, withEcho, true},
		"echoes only once": {withEcho, bare, true},
		"then refuses":     {withEcho, refusal, true},
	} {
		for kind, body := range map[string][]byte{"post": []byte("{}"), "listing": nil} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				client := engineAt(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == "/second" {
						_, _ = io.WriteString(w, `{"result":"second"}`)
						return
					}
					conn, buffered, _ := http.NewResponseController(w).Hijack()
					defer conn.Close()
					_, _ = io.CopyN(io.Discard, buffered, r.ContentLength)
					_, _ = io.WriteString(conn, replies.first(stale, r))
					_, _ = http.ReadRequest(buffered.Reader)
					_, _ = io.WriteString(conn, replies.late(stale, r))
				})).http
				client.echoes.Store(true) // As after an earlier reply, so the first connection may be kept.
				if _, reply, err := client.do(t.Context(), nil, "/first", []byte("{}")); string(reply) != `{"result":"first"}` {
					t.Fatalf("got %q, %v", reply, err)
				}
				status, reply, err := client.do(t.Context(), nil, "/second", body)
				got := string(reply)
				right := err == nil && strings.Contains(got, "second")
				if replies.kept && body != nil { // A POST is not sent again.
					right = err != nil && status == 0 && got == ""
				}
				if !right {
					t.Errorf("got status %d, %q, %v", status, got, err)
				}
			})
		}
	}
}

// A proxy keeps connections of its own, so even the first reply on the sidecar's can be a late one.
func TestAnotherRequestsTokenIsRefusedOnANewConnection(t *testing.T) {
	e := engineAt(t, serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(holdings.EchoHeader, "another")
		_, _ = io.WriteString(w, `{"result":1}`)
	}))
	if got := outcome(e.query(t.Context(), nil, request(1))); got != "server's fault" {
		t.Errorf("got %s", got)
	}
}

func TestAnEngineHasANewConnectionForEachRequestUntilItEchoes(t *testing.T) {
	var echoes, single atomic.Bool
	e := engineAt(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
		if !echoes.Load() {
			w.Header().Del(holdings.EchoHeader)
		}
		single.Store(r.Close)
		_, _ = io.WriteString(w, `{"result":1}`)
	}))
	for i, step := range []struct{ echoes, single bool }{{false, true}, {false, true}, {true, true}, {true, false}, {true, false}} {
		echoes.Store(step.echoes)
		testkit.Must(e.query(t.Context(), nil, request(1)))
		if single.Load() != step.single {
			t.Errorf("request %d had a connection of its own: %t", i, single.Load())
		}
	}
}

// Only a reset leaves neither end in TIME_WAIT.
func TestAnEngineThatDoesNotEchoUsesUpNoPorts(t *testing.T) {
	taken := make(chan net.Conn, 1)
	e := engineAt(t, serve(t, func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")
		taken <- conn
	}))
	for i := range 3 {
		testkit.Must(e.call(t.Context(), nil, "/any", nil))
		conn := <-taken
		e.http.closeIdle() // If it was kept, the read must still end.
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("connection %d ended with %v, want a reset", i, err)
		}
		must(t, conn.Close())
	}
}
