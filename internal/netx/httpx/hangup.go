package httpx

import (
	"context"
	"net"
	"net/http"
)

// readAheadLimit bounds what is kept of the requests that a client sends before it has its reply.
const readAheadLimit = 64 << 10

type connKey struct{}

func rememberConn(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(resumedTLS); ok {
		conn = secure.resumed
	}
	return context.WithValue(ctx, connKey{}, conn)
}

// NoticeHangUps ends the context of a POST under [Serve] when its client hangs up, even if
// that client first sent more, such as the CRLF that some put after a body. next must not hijack a POST.
//
// net/http watches for a hang-up with one read of one byte, and stops watching if a byte
// comes. No other read of its is that short, so the connection makes that one wait for the end.
func NoticeHangUps(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn, ok := r.Context().Value(connKey{}).(*resumed); ok && r.Method == http.MethodPost {
			conn.watched.Store(true)
			defer conn.watched.Store(false)
		}
		next.ServeHTTP(w, r)
	})
}

// readAhead keeps what arrives for later reads, until the connection fails or there is no more
// room. net/http ends it with a deadline once the handler has returned.
func (c *resumed) readAhead() error {
	var piece [512]byte
	for len(c.unread) < readAheadLimit {
		n, err := c.Conn.Read(piece[:])
		c.unread = append(c.unread, piece[:n]...)
		if err != nil {
			return err
		}
	}
	return nil
}
