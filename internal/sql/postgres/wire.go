package postgres

import (
	"bufio"
	"context"
	"errors"
	"net"
	"os"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/sql/tenant"
)

// mostMessageBytes is for a client that has been admitted. Until then, no message may be longer than a token.
const mostMessageBytes = 2 << 20

// wire is a connection's messages.
type wire struct {
	*pgproto3.Backend
	conn net.Conn
	in   *bufio.Reader
	// out lets the replies to several messages share a packet.
	out *bufio.Writer
}

func newWire(conn net.Conn) wire {
	w := wire{conn: conn, in: bufio.NewReader(conn), out: bufio.NewWriter(patientWriter{conn})}
	w.Backend = pgproto3.NewBackend(w.in, w.out)
	w.SetMaxBodyLen(tenant.MaxToken + 1)
	return w
}

// receive returns a message that lasts until the next.
func (w *wire) receive(ctx context.Context, read func() (pgproto3.FrontendMessage, error)) (message pgproto3.FrontendMessage, err error) {
	conn := w.conn
	stop := context.AfterFunc(ctx, func() { _ = conn.SetReadDeadline(time.Now()) })
	if ctx.Err() == nil {
		message, err = read()
	}
	switch {
	case !stop() || ctx.Err() != nil:
		return nil, fail(adminShutdown, "the gateway is stopping")
	case err != nil:
		return nil, fail(protocolViolation, "%v", err)
	}
	return message, nil
}

// queue moves the messages that wait into a buffer of fixed size, which is sent when it is full.
func (w *wire) queue() error { return w.Flush() }

func (w *wire) flush() error { return errors.Join(w.queue(), w.out.Flush()) }

// watch calls gone if the client hangs up before stop is called. It leaves unread whatever the client sends.
func (w *wire) watch(gone func()) (stop func()) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		var err error
		for err == nil {
			_, err = w.in.Peek(w.in.Buffered() + 1)
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) && !errors.Is(err, bufio.ErrBufferFull) {
			gone()
		}
	}()
	return func() {
		// These fail only on a closed connection, whose reads do too.
		_ = w.conn.SetReadDeadline(time.Now())
		<-ended
		_ = w.conn.SetReadDeadline(time.Time{})
	}
}

// write queues messages that are encoded already, after those that wait.
func (w *wire) write(pieces ...[]byte) error {
	err := w.queue()
	for i := 0; i < len(pieces) && err == nil; i++ {
		_, err = w.out.Write(pieces[i])
	}
	return err
}

const pieceBytes = 64 << 10

// A patientWriter fails if the client takes too long over any one piece.
type patientWriter struct{ conn net.Conn }

func (p patientWriter) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		var n int
		if err = p.conn.SetWriteDeadline(time.Now().Add(httpx.StallTimeout)); err == nil {
			n, err = p.conn.Write(b[written:min(len(b), written+2*pieceBytes)])
		}
		written += n
	}
	return written, err
}
