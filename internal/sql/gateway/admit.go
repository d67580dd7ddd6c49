package gateway

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/sql/tenant"
)

// Network opens the gateway's sockets.
func (g *Gateway) Network() *netx.Network { return g.network }

// CheckListen refuses to take SQL beyond loopback without both TLS and tokens.
func (cfg *Config) CheckListen(addr string) error {
	tcp, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return fmt.Errorf("listen address %q: %w", addr, err)
	}
	if !tcp.IP.IsLoopback() && !cfg.Router.Insecure && (cfg.Router.TLSDir == "" || cfg.Tokens == nil) {
		return fmt.Errorf("refusing to take SQL on %q, which is beyond loopback, without TLS and tokens: give --tls-dir and --token-keys, or --insecure", addr)
	}
	return nil
}

// NeedsToken reports whether clients are admitted by tokens.
func (g *Gateway) NeedsToken() bool { return g.cfg.Tokens != nil }

// Admit returns what a client may read. Without tokens that is everything, for whoever may query a router.
func (g *Gateway) Admit(secure *tls.ConnectionState, token string) (*tenant.Grant, error) {
	if g.NeedsToken() {
		return g.cfg.Tokens.Verify(token)
	}
	if err := g.network.Allow(netx.Read, netx.Caller{TLS: secure, Posts: true}); err != nil {
		return nil, err
	}
	return tenant.Everything(), nil
}

// guard is Admit for HTTP.
func (g *Gateway) guard(serve func(http.ResponseWriter, *http.Request, *tenant.Grant)) http.Handler {
	if !g.NeedsToken() {
		return g.network.Guard(netx.Read, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(w, r, tenant.Everything()) }))
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		grant, err := g.Admit(r.TLS, token)
		if !strings.EqualFold(scheme, "Bearer") {
			err = errors.New("send a token, in the header Authorization: Bearer TOKEN")
		}
		if err != nil {
			w.Header().Set("WWW-Authenticate", "Bearer")
			httpx.JSON(w, http.StatusUnauthorized, reply{Status: client.Refused, Reason: Unauthorized, Error: err.Error()})
			return
		}
		serve(w, r, grant)
	})
}
