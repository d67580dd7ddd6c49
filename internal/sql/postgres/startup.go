package postgres

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"crypto/tls"
	"io"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// startupTimeout is how long a client has to be admitted.
const startupTimeout = time.Minute

// start takes a connection as far as its first ReadyForQuery.
func (s *session) start(ctx context.Context) error {
	if err := s.conn.SetDeadline(time.Now().Add(startupTimeout)); err != nil {
		return err
	}
	for {
		message, err := s.receive(ctx, s.ReceiveStartupMessage)
		switch message := message.(type) {
		case *pgproto3.StartupMessage:
			return s.open(ctx, message)
		case *pgproto3.CancelRequest:
			s.server.cancel(message)
			return io.EOF
		case *pgproto3.SSLRequest:
			err = s.secure(ctx)
		case *pgproto3.GSSEncRequest:
			_, err = io.WriteString(s.conn, "N")
		}
		if err != nil {
			return err
		}
	}
}

func (s *session) secure(ctx context.Context) error {
	cfg := s.server.gateway.Network().TLS()
	if cfg == nil || netx.TLSOf(s.conn) != nil {
		_, err := io.WriteString(s.conn, "N")
		return err
	}
	if _, err := io.WriteString(s.conn, "S"); err != nil {
		return err
	}
	if s.server.gateway.NeedsToken() {
		cfg.ClientAuth = tls.NoClientCert // libpq would offer one that is meant for another database.
	}
	// The new wire drops whatever was sent ahead of the handshake, which anyone on the way could have written.
	conn := tls.Server(s.conn, cfg)
	s.wire = newWire(conn)
	return conn.HandshakeContext(ctx)
}

func (s *session) open(ctx context.Context, startup *pgproto3.StartupMessage) error {
	var extensions []string
	for name := range startup.Parameters {
		if strings.HasPrefix(name, "_pq_.") {
			extensions = append(extensions, name)
			delete(startup.Parameters, name)
		}
	}
	if startup.ProtocolVersion != pgproto3.ProtocolVersion30 || len(extensions) > 0 {
		// PostgreSQL sends the whole version in this field, and libpq expects that.
		s.Send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: extensions})
	}
	if err := s.admit(ctx); err != nil {
		return err
	}
	if err := s.conn.SetDeadline(time.Time{}); err != nil {
		return err
	}
	s.SetMaxBodyLen(mostMessageBytes)
	s.Send(&pgproto3.AuthenticationOk{})
	if err := s.startSettings(ctx, startup.Parameters); err != nil {
		return err
	}
	_, _ = rand.Read(s.secret[:]) // It never fails.
	s.server.enrol(s)
	s.Send(&pgproto3.BackendKeyData{ProcessID: s.id, SecretKey: s.secret[:]})
	return s.ready()
}

func (s *session) admit(ctx context.Context) error {
	g, secure, token := s.server.gateway, netx.TLSOf(s.conn), ""
	// This comes before the token is asked for, so that it is never sent in the clear.
	if g.Network().TLS() != nil && secure == nil {
		return fail(unauthorized, "this gateway needs TLS: connect with sslmode=verify-full")
	}
	if g.NeedsToken() {
		s.Send(&pgproto3.AuthenticationCleartextPassword{})
		if err := s.flush(); err != nil {
			return err
		}
		message, err := s.receive(ctx, s.Receive)
		if err != nil {
			return err
		}
		if password, ok := message.(*pgproto3.PasswordMessage); ok {
			token = password.Password
		}
	}
	grant, err := g.Admit(secure, token)
	if err != nil {
		return fail(invalidPassword, "%v", err)
	}
	if !httpx.AdmitLasting() {
		return fail(tooManyConnections, "the gateway has all the connections that its limit of open files allows")
	}
	if clients := &s.server.clients; !clients.Take(grant.Client) {
		return fail(tooManyConnections, "this client has %d connections, which is all that --max-client-connections allows", clients.Most)
	}
	s.grant = grant
	return nil
}

// leave gives back what admit took.
func (s *session) leave() {
	if s.grant != nil {
		s.server.clients.Give(s.grant.Client)
	}
}

// cancel stops the statement that a connection is running, if any.
func (s *Server) cancel(request *pgproto3.CancelRequest) {
	found, _ := s.sessions.Load(request.ProcessID)
	target, ok := found.(*session)
	if !ok || subtle.ConstantTimeCompare(target.secret[:], request.SecretKey) != 1 {
		return
	}
	target.interrupt()
}
