package sidecar

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"strings"

	"github.com/zeebo/xxh3"
)

// claim keeps a second sidecar on this machine from using the engine. The store would
// count each of its copies as two replicas, and could have the only one unloaded.
func (c *httpClient) claim() (release func() error, err error) {
	u, err := url.Parse(c.base)
	if err != nil {
		return nil, err
	}
	host := strings.ToLower(u.Hostname())
	if ip := net.ParseIP(host); host == "localhost" || ip.IsUnspecified() || ip.Equal(net.IPv6loopback) {
		host = "127.0.0.1"
	}
	engine := net.JoinHostPort(host, cmp.Or(u.Port(), "80")) + u.Path
	release, taken, err := lockName(fmt.Sprintf("tidemark-engine-%016x", xxh3.HashString(engine)))
	if taken {
		return nil, fmt.Errorf("another sidecar is using the engine at %s: each needs an engine of its own", c.base)
	}
	return release, err
}
