// Package postgres lets PostgreSQL's clients query a gateway. Their SQL has the meaning of the cluster's dialect, or of their own.
//
// No row is sent until the gateway has the whole answer, so a client gets all of it or an error.
package postgres

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/query/admit"
	"github.com/tidemark/tidemark/internal/sql/gateway"
)

// Server is a gateway's port for PostgreSQL's protocol.
type Server struct {
	gateway  *gateway.Gateway
	listen   string
	listener net.Listener
	sessions sync.Map  // From id to *session, for requests to cancel.
	clients  admit.Cap // of connections
}

// Listen opens a host:port that has passed [gateway.Config.CheckListen].
// Tokens with one `sub` may have so many connections together.
func Listen(g *gateway.Gateway, addr string, maxClientConnections int) (*Server, error) {
	listener, err := g.Network().ListenBeforeTLS(addr)
	return &Server{gateway: g, listen: addr, listener: listener, clients: admit.Cap{Most: maxClientConnections}}, err
}

// Addr returns the host:port at which clients reach it.
func (s *Server) Addr() string { return netx.Advertised(s.listen, s.listener) }

// Serve is a front for [gateway.Gateway.Run]. Once ctx ends, it closes each connection as it falls idle,
// and the rest when the time for one statement has passed.
func (s *Server) Serve(ctx context.Context) error {
	finishing, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	context.AfterFunc(ctx, func() { time.AfterFunc(s.gateway.Timeout(), giveUp) })
	var sessions sync.WaitGroup
	defer sessions.Wait()
	listener := httpx.Hold(s.listener)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		switch conn, err := listener.Accept(); {
		case err == nil:
			sessions.Go(func() { s.serve(ctx, finishing, conn) })
		case ctx.Err() != nil:
			return nil
		default: // Such as a lack of descriptors, which passes.
			slog.Warn("cannot accept a PostgreSQL client", "error", err)
			time.Sleep(time.Second)
		}
	}
}

func (s *Server) serve(ctx, finishing context.Context, conn net.Conn) {
	c := &session{server: s, wire: newWire(conn), status: idle, codecs: pgtype.NewMap(), statements: map[string]*statement{}, portals: map[string]*portal{}}
	defer c.close()
	defer c.leave()
	// As in net/http, a message that a decoder trips on ends only its own connection.
	defer func() {
		if fault := recover(); fault != nil {
			slog.Error("a PostgreSQL connection failed", "panic", fault, "stack", string(debug.Stack()))
		}
	}()
	err := c.start(ctx)
	for err == nil {
		err = c.next(ctx, finishing)
	}
	if last, ok := errors.AsType[*fault](err); ok {
		c.Send(last.response("FATAL"))
		_ = c.flush() // The client may have gone.
	}
}
