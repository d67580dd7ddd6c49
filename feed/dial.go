package feed

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"time"

	"github.com/tidemark/tidemark/internal/feed/follower"
	"github.com/tidemark/tidemark/internal/netx/upgrade"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

const (
	// dialTimeout ends an attempt before the kernel's retries of a lost SYN grow long.
	// A TLS handshake and the request then each have as long again, so that any link
	// which can keep a session can open one.
	dialTimeout = 2 * time.Second
	// maxDials bounds the attempts at one member, each of whose steps may be slow.
	maxDials = int(dialTimeout/follower.DialEvery) + 1
)

// dialAfresh is dial, with a further attempt every [follower.DialEvery] up to a limit, since a proxy may have
// accepted a connection and then forgotten it. It takes the first that succeeds, and fails once all that are
// under way have. Earlier failures go to failed.
func (l *loop) dialAfresh(m *member, limit int, failed func(error)) (io.ReadWriteCloser, string, error) {
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	type outcome struct {
		conn io.ReadWriteCloser
		name string
		err  error
	}
	outcomes := make(chan outcome)
	attempt := func() {
		conn, name, err := l.dial(ctx, m.url)
		select {
		case outcomes <- outcome{conn, name, err}:
		case <-ctx.Done():
			if err == nil {
				conn.Close()
			}
		}
	}
	again := time.NewTicker(follower.DialEvery)
	defer again.Stop()
	l.running.Go(attempt)
	for begun, underWay := 1, 1; ; {
		select {
		case <-ctx.Done():
			return nil, "", ctx.Err()
		case <-again.C:
			if underWay < maxDials && begun < limit {
				begun++
				underWay++
				l.running.Go(attempt)
			}
		case o := <-outcomes:
			underWay--
			if o.err == nil || underWay == 0 {
				return o.conn, o.name, o.err
			}
			failed(o.err)
		}
	}
}

// dial opens a session on a new connection, and returns the member's name.
func (l *loop) dial(ctx context.Context, base string) (io.ReadWriteCloser, string, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil) // an upgraded connection outlives its request
	silent := time.AfterFunc(dialTimeout, func() { cancel(errSilent) })
	defer silent.Stop()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		TLSHandshakeStart: func() { silent.Reset(dialTimeout) },
		GotConn:           func(httptrace.GotConnInfo) { silent.Reset(dialTimeout) },
	})
	header := upgrade.Header(feedwire.Protocol)
	resp, err := l.get(ctx, l.unpooled, base+feedwire.SessionPath, header, http.StatusSwitchingProtocols)
	if err != nil {
		return nil, "", err
	}
	conn, err := upgrade.Conn(resp)
	return conn, resp.Header.Get(feedwire.MemberHeader), err
}
