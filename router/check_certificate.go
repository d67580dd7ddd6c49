package router

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// certificateCheck finds credentials with which no client can connect. Nothing else would: connections
// that are open go on working, and load balancers' probes seldom verify a certificate.
type certificateCheck struct {
	router *Router
	afresh *http.Client
	// accepted are the last credentials that a member took. A router cannot catch up unless it takes the first.
	accepted []byte
}

func newCertificateCheck(r *Router) *certificateCheck {
	afresh := r.network.HTTPClient(netx.Stores)
	afresh.Transport = httpx.Unpooled(afresh.Transport)
	return &certificateCheck{router: r, afresh: afresh, accepted: credentialsOf(r.network)}
}

func credentialsOf(n *netx.Network) []byte {
	if cfg := n.TLS(); cfg != nil {
		return append(n.Authorities(), cfg.Certificates[0].Certificate[0]...)
	}
	return nil
}

func (c *certificateCheck) run(ctx context.Context) (fault string) {
	if state, secure := c.router.network.TLSState(); secure && time.Now().After(state.Expiry) {
		return "its certificate has expired"
	}
	credentials := credentialsOf(c.router.network)
	if slices.Equal(credentials, c.accepted) {
		return ""
	}
	for _, member := range c.router.feed.Stats().Members {
		if !member.Connected {
			continue
		}
		switch _, err := client.NodeStatus(ctx, c.afresh, member.URL); {
		case err == nil:
			c.accepted = credentials
			return ""
		case !errors.Is(err, context.DeadlineExceeded):
			fault = "no member accepts its new certificate"
		}
	}
	return fault
}
