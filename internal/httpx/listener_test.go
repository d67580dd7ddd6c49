package httpx_test

import (
	"errors"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/httpx"
	"github.com/tidemark/tidemark/internal/link"
	"github.com/tidemark/tidemark/internal/must"
)

func TestAQuietConnectionIsHeldUntilItSpeaksOrItsListenerCloses(t *testing.T) {
	certs := t.TempDir()
	must.Do(link.WriteTrialCerts(certs, nil, time.Hour))
	for name, cfg := range map[string]link.Config{"plain": {}, "TLS": {TLSDir: filepath.Join(certs, "node")}} {
		t.Run(name, func(t *testing.T) {
			network := must.Get(link.New(t.Context(), cfg))
			l := httpx.Hold(must.Get(network.Listen("127.0.0.1:0")))
			defer l.Close()
			dial := func() net.Conn {
				conn := must.Get(network.Dial(t.Context(), link.Routers, l.Addr().String()))
				t.Cleanup(func() { conn.Close() })
				_ = conn.SetDeadline(time.Now().Add(time.Minute))
				return conn
			}

			quiet, speaker, said := dial(), dial(), strings.Repeat("0123456789", 500)
			must.Get(io.WriteString(speaker, said))
			accepted := must.Get(l.Accept())
			defer accepted.Close()
			if heard, _ := io.ReadAll(io.LimitReader(accepted, int64(len(said)))); string(heard) != said {
				t.Errorf("the first connection given out said %.20q, %d bytes", heard, len(heard))
			}
			l.Close()
			_, err := quiet.Read(make([]byte, 1))
			if failure, ok := errors.AsType[net.Error](err); err == nil || ok && failure.Timeout() {
				t.Errorf("a quiet connection was open after its listener closed: %v", err)
			}
		})
	}
}
