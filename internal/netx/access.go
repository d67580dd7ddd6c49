package netx

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// Role is what a certificate allows. Each role includes those before it.
type Role uint8

// The roles, named by a certificate's organizational unit.
const (
	Read  Role = iota // Queries and every read-only endpoint.
	Write             // Changes and administration.
	Node              // Traffic between nodes.
)

var roleNames = []string{Read: "reader", Write: "writer", Node: "node"}

// String returns the organizational unit that grants the role.
func (r Role) String() string { return roleNames[r] }

// Caller is what access control needs to know of a request.
type Caller struct {
	TLS  *tls.ConnectionState // Nil on a plain connection.
	Host string               // The Host header.
	// Posts is set for any method but GET and HEAD. Browsers give every such
	// request an Origin header, which pages cannot remove.
	Posts, HasOrigin bool
	// Browser is set if there is an Accept-Language header, which a page can change
	// but not remove. Sec-Fetch headers would not do: plain HTTP gets none.
	Browser bool
}

// Allow says why the caller may not act in the role, or nil. Refuse with 403.
func (n *Network) Allow(need Role, c Caller) error {
	if c.Posts && c.HasOrigin {
		return fmt.Errorf("web pages may not post to this node")
	}
	if n.tls == nil {
		// A page can point its own host name at 127.0.0.1 and then read as the same
		// origin. It cannot post so, and a proxy's posts may name any host.
		if !n.cfg.Insecure && !c.Posts && !localHost(c.Host, c.Browser) {
			return fmt.Errorf("this node is read by its IP address, as localhost or, except in a browser, by a name without dots; not by %q: "+
				"have the proxy send Host: localhost", c.Host)
		}
		return nil
	}
	if c.TLS == nil || len(c.TLS.VerifiedChains) == 0 {
		return fmt.Errorf("a client certificate with the %s role is required", need)
	}
	for _, unit := range c.TLS.VerifiedChains[0][0].Subject.OrganizationalUnit {
		if slices.Contains(roleNames[need:], unit) {
			return nil
		}
	}
	return fmt.Errorf("the client certificate lacks the %s role", need)
}

// Guard serves next only to callers that [Network.Allow] admits.
func (n *Network) Guard(need Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reads := r.Method == http.MethodGet || r.Method == http.MethodHead
		_, browser := r.Header["Accept-Language"]
		caller := Caller{TLS: r.TLS, Host: r.Host, Posts: !reads, HasOrigin: r.Header.Get("Origin") != "", Browser: browser}
		if err := n.Allow(need, caller); err != nil {
			httpx.Error(w, http.StatusForbidden, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// localHost reports whether the name cannot be a foreign page's. Whoever answers for the local
// network can serve a page under a name without dots, so those are for programs alone, such as
// nginx with proxy_pass http://tidemark.
func localHost(hostPort string, browser bool) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	if host == "localhost" || !browser && !strings.Contains(host, ".") {
		return true
	}
	_, err := netip.ParseAddr(host)
	return err == nil
}
