package netx_test

import (
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestLittleIsWrittenToAPeerThatDoesNotRead(t *testing.T) {
	for name, cfg := range map[string]netx.Config{
		"plain":          {},
		"TLS and a gate": {TLSDir: issued(t, time.Hour), CutFile: filepath.Join(t.TempDir(), "cuts")},
	} {
		t.Run(name, func(t *testing.T) {
			network := testkit.Must(netx.New(t.Context(), cfg))
			listener := testkit.Must(network.Listen("127.0.0.1:0"))
			written := make(chan int)
			flood := func(w http.ResponseWriter, _ *http.Request) {
				conn, _, err := http.NewResponseController(w).Hijack()
				testkit.Check(err)
				defer conn.Close()
				testkit.Check(netx.LimitUnsent(conn, 32<<10))
				testkit.Check(conn.SetWriteDeadline(time.Now().Add(300 * time.Millisecond)))
				n, _ := conn.Write(make([]byte, 8<<20)) // It ends at the deadline.
				written <- n
			}
			var serving sync.WaitGroup
			t.Cleanup(serving.Wait)
			serving.Go(func() { _ = httpx.Serve(t.Context(), listener, http.HandlerFunc(flood), 0) })
			peer := testkit.Must(network.Dial(t.Context(), netx.Stores, listener.Addr().String()))
			defer peer.Close()
			testkit.Must(peer.Write([]byte("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")))
			if n := <-written; n > 1<<20 { // The peer's own buffer takes some.
				t.Errorf("the kernel took %d bytes", n)
			}
		})
	}
}
