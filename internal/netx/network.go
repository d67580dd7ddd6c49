// Package netx opens every socket of a node, so that TLS, access control and
// the lab's cut fault are each decided in one place.
package netx

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"time"
)

// Classes name the far end of an outgoing connection, so that a cut can select
// it. Consensus traffic uses the other member's name as its class.
const (
	Stores  = "stores"
	Routers = "routers"
	Servers = "servers"
)

// Config describes how a node meets the network. The zero value is plain TCP
// on loopback only.
type Config struct {
	// TLSDir holds ca.pem, cert.pem and key.pem. Empty means no TLS.
	TLSDir string
	// Insecure allows listeners beyond loopback without TLS.
	Insecure bool
	// CutFile enables the cut gate; see [Gate].
	CutFile string
}

// Network listens and dials for one node. The zero value is the Network of
// the zero Config.
type Network struct {
	cfg Config
	// Both are nil without TLS. tls is for listeners: it has the credentials of the
	// start, and hands each handshake those of the moment.
	tls         *tls.Config
	credentials *credentials
	gate        *Gate
	wires       Wires // Nil for TCP.
}

// New loads the credentials and, until ctx ends, follows the cut file.
func New(ctx context.Context, cfg Config) (*Network, error) {
	n := &Network{cfg: cfg}
	var err error
	if cfg.TLSDir != "" {
		n.credentials, err = openCredentials(FilesIn(cfg.TLSDir))
		if err != nil {
			return nil, err
		}
		n.tls = n.credentials.get().config.Clone()
		n.tls.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) { return n.credentials.get().config, nil }
	}
	if cfg.CutFile != "" {
		if n.gate, err = followCutFile(ctx, cfg.CutFile); err != nil {
			return nil, err
		}
	}
	return n, nil
}

// Config returns the settings that n was made from.
func (n *Network) Config() Config { return n.cfg }

// Gate returns the cut gate. It is nil, and never cuts, without a cut file.
func (n *Network) Gate() *Gate { return n.gate }

// URL returns the base URL of the node at addr (host:port).
func (n *Network) URL(addr string) string {
	if n.tls != nil {
		return "https://" + addr
	}
	return "http://" + addr
}

// CheckListen refuses an address that would expose an unprotected listener.
func (n *Network) CheckListen(addr string) error {
	tcp, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return fmt.Errorf("listen address %q: %w", addr, err)
	}
	if !tcp.IP.IsLoopback() && n.tls == nil && !n.cfg.Insecure {
		return fmt.Errorf("refusing to listen on %q, which is beyond loopback, without TLS: give --tls-dir (see `tidemark certs`) or --insecure", addr)
	}
	return nil
}

// Listen opens a listener on addr (host:port).
func (n *Network) Listen(addr string) (net.Listener, error) { return n.listen(addr, false) }

// ListenQuietly is Listen for a port that takes thousands of heartbeats. Its connections are [Quiet], and cannot be detached.
func (n *Network) ListenQuietly(addr string) (net.Listener, error) { return n.listen(addr, true) }

func (n *Network) listen(addr string, quiet bool) (net.Listener, error) {
	if n.wires != nil {
		return n.wires.Listen(addr)
	}
	l, err := n.listenTCP(addr, quiet)
	if err == nil && n.tls != nil {
		l = tls.NewListener(detachableListener{l}, n.tls)
	}
	return l, err
}

// ListenBeforeTLS is Listen for a protocol that begins in the clear. The caller must go on to [Network.TLS], if that is on.
func (n *Network) ListenBeforeTLS(addr string) (net.Listener, error) { return n.listenTCP(addr, false) }

func (n *Network) listenTCP(addr string, quiet bool) (net.Listener, error) {
	if err := n.CheckListen(addr); err != nil {
		return nil, err
	}
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	if quiet {
		l = quietListener{l.(*net.TCPListener)}
	}
	if n.gate != nil {
		l = gatedListener{l, n.gate}
	}
	return l, nil
}

type quietListener struct{ *net.TCPListener }

func (l quietListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return Quiet(conn), nil
}

// Dial connects to addr (host:port), finishing the TLS handshake if there is one.
func (n *Network) Dial(ctx context.Context, class, addr string) (net.Conn, error) {
	conn, err := n.dialTCP(ctx, class, addr)
	if err != nil || n.tls == nil {
		return conn, err
	}
	// A client that times each step of a request expects to hear of this one.
	if trace := httptrace.ContextClientTrace(ctx); trace != nil && trace.TLSHandshakeStart != nil {
		trace.TLSHandshakeStart()
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	cfg := n.TLS()
	cfg.ServerName, _, _ = net.SplitHostPort(addr) // The dial has already parsed addr.
	secure := tls.Client(&underTLS{Conn: conn}, cfg)
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", addr, err)
	}
	return secure, nil
}

func (n *Network) dialTCP(ctx context.Context, class, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if err := n.gate.Wait(ctx, class, addr); err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	if n.wires != nil {
		return n.wires.DialContext(ctx, "tcp", addr)
	}
	var d net.Dialer
	conn, err := d.DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	// Changes and heartbeats trickle in all day, beside queries that use no ordinary system call.
	if class == Stores {
		conn = Quiet(conn.(*net.TCPConn))
	}
	return n.gate.Wrap(conn, class, addr), nil
}

// HTTPClient returns a new HTTP/1.1 client with its own connection pool and no
// overall timeout, since streams are long: bound each request by its context.
// It ignores proxy variables and follows redirects.
func (n *Network) HTTPClient(class string) *http.Client {
	transport := &http.Transport{
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			return n.dialTCP(ctx, class, addr)
		},
		TLSHandshakeTimeout: 10 * time.Second,
		MaxIdleConnsPerHost: 4096,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}
	if n.tls != nil {
		// A TLSClientConfig would keep the credentials of today.
		transport.DialTLSContext = func(ctx context.Context, _, addr string) (net.Conn, error) {
			return n.Dial(ctx, class, addr)
		}
	}
	return &http.Client{Transport: transport}
}
