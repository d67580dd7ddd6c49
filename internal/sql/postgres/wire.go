package postgres

import (
	"bufio"
	"context"
	"errors"
	"net"
	"os"
	"slices"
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
}

func newWire(conn net.Conn) wire {
	w := wire{conn: conn, in: bufio.NewReader(conn)}
	w.Backend = pgproto3.NewBackend(w.in, conn)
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

func (w *wire) flush() error {
	return errors.Join(w.allowStall(), w.Flush())
}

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

// write sends messages that are encoded already, after those that wait.
func (w *wire) write(messages []byte) error {
	err := w.flush()
	for piece := range slices.Chunk(messages, 64<<10) {
		if err == nil {
			err = w.allowStall()
		}
		if err == nil {
			_, err = w.conn.Write(piece)
		}
	}
	return err
}

func (w *wire) allowStall() error { return w.conn.SetWriteDeadline(time.Now().Add(httpx.StallTimeout)) }
