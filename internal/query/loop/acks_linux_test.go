//go:build linux && !portable

package loop

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAQuietConnectionThatAsksSendsFewBarePackets(t *testing.T) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	socket := testkit.Must(netx.DetachIdle(testkit.Must(net.Dial("tcp", listener.Addr().String())), time.Minute))
	l := testkit.Must(New())
	defer l.stop()
	l.now = time.Now()
	c := l.Add(socket, deaf{})
	c.Asks = true
	c.Send(append(c.Output(1), 0))
	l.flush(1)

	if quick := testkit.Must(unix.GetsockoptInt(socket.FD, unix.IPPROTO_TCP, unix.TCP_QUICKACK)); quick != 0 {
		t.Error("the reply would be acknowledged at once")
	}
	if idle := testkit.Must(unix.GetsockoptInt(socket.FD, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)); idle != 60 {
		t.Errorf("it would be probed after %d s, want 60", idle)
	}
}
