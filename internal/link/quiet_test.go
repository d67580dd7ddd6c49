package link_test

import (
	"errors"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/link"
	"github.com/tidemark/tidemark/internal/must"
)

func TestAQuietConnectionIsHeldUntilItSpeaksOrItsTimeIsUp(t *testing.T) {
	certs := t.TempDir()
	if err := link.WriteTrialCerts(certs, nil, time.Hour); err != nil {
		t.Fatal(err)
	}
	for name, cfg := range map[string]link.Config{"plain": {}, "TLS": {TLSDir: filepath.Join(certs, "node")}} {
		t.Run(name, func(t *testing.T) {
			network := must.Get(link.New(t.Context(), cfg))
			listen := func(idle time.Duration) net.Listener {
				l := link.HoldQuiet(must.Get(network.Listen("127.0.0.1:0")), time.Minute, idle)
				t.Cleanup(func() { l.Close() })
				return l
			}
			dial := func(l net.Listener) net.Conn {
				conn := must.Get(network.Dial(t.Context(), link.Routers, l.Addr().String()))
				t.Cleanup(func() { conn.Close() })
				_ = conn.SetDeadline(time.Now().Add(time.Minute))
				return conn
			}
			ends := func(conn net.Conn, when string) {
				_, err := conn.Read(make([]byte, 1))
				if failure, ok := errors.AsType[net.Error](err); err == nil || ok && failure.Timeout() {
					t.Errorf("a quiet connection was open %s: %v", when, err)
				}
			}

			l, said := listen(time.Hour), strings.Repeat("0123456789", 500)
			quiet, speaker := dial(l), dial(l)
			must.Get(io.WriteString(speaker, said))
			accepted := must.Get(l.Accept())
			defer accepted.Close()
			if heard, _ := io.ReadAll(io.LimitReader(accepted, int64(len(said)))); string(heard) != said {
				t.Errorf("the first connection given out said %.20q, %d bytes", heard, len(heard))
			}
			l.Close()
			ends(quiet, "after its listener closed")
			ends(dial(listen(50*time.Millisecond)), "after its time")
		})
	}
}
