package datawire

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/query/loop"
	"github.com/tidemark/tidemark/internal/testkit"
)

const patience = time.Minute

// silentRig is a Pool whose one server takes connections, and never replies.
type silentRig struct {
	*Pool
	peer            Peer
	failed, stalled chan uint64
	closed          chan struct{}
}

func (*silentRig) Replied(uint64, *Reply)         {}
func (r *silentRig) Failed(token uint64, _ error) { r.failed <- token }
func (r *silentRig) Stalled(token uint64)         { r.stalled <- token }

func newSilentRig(t *testing.T) *silentRig {
	r := &silentRig{failed: make(chan uint64, 9), stalled: make(chan uint64, 9), closed: make(chan struct{}, 9)}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if conn := Accept(w, request, "s", "store"); conn != nil {
			_, _ = io.Copy(io.Discard, conn)
			_ = conn.Close()
			r.closed <- struct{}{}
		}
	}))
	t.Cleanup(server.Close)
	r.peer = Peer{Name: "s", Address: server.Listener.Addr().String()}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	r.Pool = NewPool(t.Context(), testkit.Must(loop.NewWaiting(loop.Parked)), NewDialer("store", dial), func(int, *Reply) {})
	ended := make(chan error)
	go func() { ended <- r.loop.Run(t.Context(), r.Look) }()
	t.Cleanup(func() { testkit.Check(<-ended) })
	for open, began := false, time.Now(); !open; time.Sleep(time.Millisecond) {
		r.do(func() { open = r.path(r.peer).conn != nil })
		if time.Since(began) > patience {
			t.Fatal("no connection")
		}
	}
	return r
}

func (r *silentRig) do(f func()) {
	done := make(chan struct{})
	r.loop.Post(func() {
		defer close(done)
		f()
	})
	<-done
}

func (r *silentRig) send(token uint64) Sent {
	return r.Send(r.peer, &Request{Query: new(Query)}, r, token)
}

func expect[T comparable](t *testing.T, from chan T, want T) {
	t.Helper()
	select {
	case got := <-from:
		if got != want {
			t.Fatalf("got %v, want %v", got, want)
		}
	case <-time.After(patience):
		t.Fatalf("got nothing, want %v", want)
	}
}

func TestNoReceiverIsCalledFromInsideSend(t *testing.T) {
	r := newSilentRig(t)
	r.do(func() {
		first := r.send(1)
		r.send(2)
		first.Cancel()
		first.path.heard = r.loop.Now().Add(-SilenceLimit)
		if r.send(3).path == first.path || len(r.failed) > 0 {
			t.Error("want a new connection, and no failure yet")
		}
	})
	expect(t, r.failed, 2)
}

func TestASilentConnectionIsReplacedThoughARequestStillWantsIt(t *testing.T) {
	r := newSilentRig(t)
	var first Sent
	r.do(func() {
		first = r.send(1)
		first.path.heard = r.loop.Now().Add(-SilenceLimit)
	})
	expect(t, r.stalled, 1)
	r.do(func() {
		if r.path(r.peer) == first.path || len(r.failed)+len(r.closed) > 0 {
			t.Error("want a new connection beside the old one")
		}
		first.Cancel()
	})
	expect(t, r.closed, struct{}{})
}
