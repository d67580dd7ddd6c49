package consensus

import (
	"net/http"
	"strings"

	"github.com/tidemark/tidemark/internal/netx"
)

// Raft and the seats keep each member's URLs as they were when it joined, but TLS may have been
// switched on or off since. So only their hosts and ports count, and the scheme is the member's own.

// urlOn returns a base URL with the network's scheme.
func urlOn(n *netx.Network, url string) string {
	if _, host, found := strings.Cut(url, "://"); found {
		return n.URL(host)
	}
	return url
}

func (a Address) on(n *netx.Network) Address { return Address{urlOn(n, a.URL), urlOn(n, a.PeerURL)} }

// dialOn has etcd use the network's scheme. Giving it other URLs would not last, since it
// takes up the stored ones again whenever it replays a change of voters or is sent a database.
func (e *engine) dialOn(n *netx.Network) {
	own, other := "http", "https"
	if n.TLS() != nil {
		own, other = other, own
	}
	for _, rt := range []http.RoundTripper{
		field[http.RoundTripper](e.transport, "streamRt"),
		field[http.RoundTripper](e.transport, "pipelineRt"),
		field[http.RoundTripper](e.EtcdServer, "peerRt"),
	} {
		t := rt.(*http.Transport)
		if wires := n.Wires(); wires != nil {
			t.Proxy, t.DialContext = nil, wires.DialContext
		}
		t.RegisterProtocol(other, withScheme{own, t})
	}
}

type withScheme struct {
	scheme string
	next   http.RoundTripper
}

func (w withScheme) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.URL.Scheme = w.scheme
	return w.next.RoundTrip(r)
}
