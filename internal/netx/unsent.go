package netx

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// LimitUnsent makes writes to a connection from this package's listeners wait while the kernel has
// yet to send so many bytes. Otherwise it takes megabytes, and sends them even if the process is paused.
// Bytes on their way do not count, so a long link stays full. No read may be under way.
func LimitUnsent(conn net.Conn, bytes int) error {
	conn, _ = httpx.Suspend(conn)
	switch c := conn.(type) {
	case *tls.Conn:
		return LimitUnsent(c.NetConn(), bytes)
	case *underTLS:
		return LimitUnsent(c.Conn, bytes)
	case *gatedConn:
		return LimitUnsent(c.Conn, bytes)
	case syscall.Conn:
		raw, _ := c.SyscallConn() // It fails only for a nil connection.
		var refused error
		err := raw.Control(func(fd uintptr) {
			refused = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
		})
		return errors.Join(err, refused)
	}
	return fmt.Errorf("a %T has no socket", conn)
}
