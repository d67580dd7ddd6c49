package link

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

// HoldQuiet returns a listener that gives out each of l's connections only once
// it has sent something, after any TLS handshake. One that stays quiet for idle
// is closed.
//
// net/http starts its clock for the first request when it accepts. Clients that
// open connections ahead of need would have them closed under them far sooner
// than any other idle one, and lose the requests that cross the close.
func HoldQuiet(l net.Listener, handshake, idle time.Duration) net.Listener {
	q := &quietListener{Listener: l, handshake: handshake, idle: idle, next: make(chan accepted)}
	q.open, q.close = context.WithCancel(context.Background())
	go func() {
		for q.open.Err() == nil {
			if conn, err := l.Accept(); err != nil {
				q.pass(nil, err) // The caller decides whether to go on, and how soon.
			} else {
				go q.hold(conn)
			}
		}
	}()
	return q
}

type quietListener struct {
	net.Listener
	handshake, idle time.Duration
	next            chan accepted
	open            context.Context
	close           context.CancelFunc
}

type accepted struct {
	conn net.Conn
	err  error
}

func (q *quietListener) hold(conn net.Conn) {
	keep := context.AfterFunc(q.open, func() { _ = conn.Close() })
	ready, err := q.firstBytes(conn)
	if !keep() || err != nil || !q.pass(ready, nil) {
		_ = conn.Close()
	}
}

func (q *quietListener) firstBytes(conn net.Conn) (net.Conn, error) {
	// A deadline can fail to be set only on a closed connection, which the read reports.
	if secure, ok := conn.(*tls.Conn); ok {
		_ = conn.SetDeadline(time.Now().Add(q.handshake))
		if shaken := secure.HandshakeContext(q.open) == nil; !shaken {
			return conn, nil // It gives the same error again, for the server to log or answer.
		}
	}
	_ = conn.SetDeadline(time.Now().Add(q.idle))
	first := make([]byte, 1024)
	n, err := conn.Read(first)
	if n == 0 {
		return conn, err
	}
	_ = conn.SetDeadline(time.Time{})
	return resume(conn, first[:n]), nil
}

func (q *quietListener) pass(conn net.Conn, err error) bool {
	select {
	case q.next <- accepted{conn, err}:
		return true
	case <-q.open.Done():
		return false
	}
}

func (q *quietListener) Accept() (net.Conn, error) {
	select {
	case a := <-q.next:
		return a.conn, a.err
	case <-q.open.Done():
		return nil, net.ErrClosed
	}
}

func (q *quietListener) Close() error {
	q.close()
	return q.Listener.Close()
}
