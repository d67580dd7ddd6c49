package netx_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestNoTLSRecordIsLongerThanAPacket(t *testing.T) {
	network := testkit.Must(netx.New(t.Context(), netx.Config{TLSDir: issued(t, time.Hour)}))
	listener := testkit.Must(network.Listen("127.0.0.1:0"))
	sent := bytes.Repeat([]byte("tidemark"), 1<<17) // Go's records are small for the first 128 KiB anyway.
	send := func(w http.ResponseWriter, _ *http.Request) {
		conn, _, err := http.NewResponseController(w).Hijack()
		testkit.Check(err)
		defer conn.Close()
		testkit.Must(netx.InPackets(conn).Write(sent))
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { _ = httpx.Serve(t.Context(), listener, http.HandlerFunc(send), 0) })
	peer := testkit.Must(network.Dial(t.Context(), netx.Stores, listener.Addr().String()))
	defer peer.Close()
	testkit.Must(peer.Write([]byte("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")))
	got, longest := make([]byte, 0, len(sent)+1), 0
	for { // A read gives at most one record.
		n, err := peer.Read(got[len(got):cap(got)])
		got, longest = got[:len(got)+n], max(longest, n)
		if errors.Is(err, io.EOF) {
			break
		}
		testkit.Check(err)
	}
	if longest > 1400 || !bytes.Equal(got, sent) {
		t.Errorf("%d of %d bytes came, in records of up to %d", len(got), len(sent), longest)
	}
}
