package httpx

import (
	"crypto/tls"
	"net"
	"sync/atomic"
)

// Resume returns conn with bytes already taken from it put back in front.
func Resume(conn net.Conn, unread []byte) net.Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		return resumedTLS{&resumed{Conn: conn, unread: unread}, secure}
	}
	return &resumed{Conn: conn, unread: unread}
}

// Suspend undoes [Resume], and returns the bytes that are still unread. Any
// other connection is returned as it is.
func Suspend(conn net.Conn) (_ net.Conn, unread []byte) {
	switch c := conn.(type) {
	case resumedTLS:
		return c.Conn, c.unread
	case *resumed:
		return c.Conn, c.unread
	}
	return conn, nil
}

// beneath returns the connection that [Resume] wrapped. Unlike [Suspend], it may be
// called while another goroutine reads.
func beneath(conn net.Conn) net.Conn {
	switch c := conn.(type) {
	case resumedTLS:
		return c.Conn
	case *resumed:
		return c.Conn
	}
	return conn
}

// CloseWrite ends conn's sending half, if it has one. A connection that wraps
// another must pass this on, or net/http cannot get a refusal through to a
// client that is still sending: a full close would answer with a reset.
func CloseWrite(conn net.Conn) error {
	if half, ok := conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

type resumed struct {
	net.Conn
	unread  []byte
	watched atomic.Bool // See [NoticeHangUps].
}

func (c *resumed) Read(p []byte) (int, error) {
	if len(p) == 1 && c.watched.Load() {
		if err := c.readAhead(); err != nil {
			return 0, err
		}
	}
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *resumed) CloseWrite() error { return CloseWrite(c.Conn) }

// resumedTLS has the method by which net/http fills in Request.TLS.
type resumedTLS struct {
	*resumed
	secure *tls.Conn
}

func (c resumedTLS) ConnectionState() tls.ConnectionState { return c.secure.ConnectionState() }
