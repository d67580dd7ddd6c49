package cluster

// In a cluster for SQL, each router runs inside a gateway. The node's URL is still
// the router's, so it is waited for, and given faults, as any router is.

import (
	"net/url"
	"path/filepath"
	"strings"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/ports"
)

// gateway is the command of such a node.
const gateway = "gateway"

// kind begins the names of a role's nodes.
func (c *Cluster) kind(role Role) Role {
	if role == Router && c.opts.SQL {
		return gateway
	}
	return role
}

// GatewayInfo describes one gateway. Its URL takes SQL over HTTP.
type GatewayInfo struct {
	NodeInfo
	// Postgres is a connection URL for PostgreSQL's clients.
	Postgres string `json:"postgres"`
}

// gateways describes the gateways that routers run in.
func (c *Cluster) gateways(routers []NodeInfo) (infos []GatewayInfo) {
	if !c.opts.SQL {
		return nil
	}
	for i, router := range routers {
		s := c.Nodes(Router)[i].slot
		router.URL = c.network.URL(ports.Loopback(s.SQLPort))
		infos = append(infos, GatewayInfo{NodeInfo: router, Postgres: c.postgresURL(s)})
	}
	return infos
}

func (c *Cluster) postgresURL(s slot) string {
	query := url.Values{"sslmode": {"disable"}}
	if c.certs != "" {
		files := netx.FilesIn(filepath.Join(c.certs, netx.Read.String()))
		query = url.Values{"sslmode": {"verify-full"}, "sslrootcert": {files.CA}, "sslcert": {files.Cert}, "sslkey": {files.Key}}
	}
	// libpq does not take a plus for a space.
	return "postgresql://tidemark@" + ports.Loopback(s.PostgresPort) + "/tidemark?" + strings.ReplaceAll(query.Encode(), "+", "%20")
}

// gatewayCommand begins a gateway's command line.
func gatewayCommand(s slot) []string {
	return []string{gateway, "--router-listen=" + ports.Loopback(s.Port), "--listen=" + ports.Loopback(s.SQLPort), "--postgres-listen=" + ports.Loopback(s.PostgresPort)}
}

// portsOf points to each port that a node of a role has.
func (c *Cluster) portsOf(role Role, s *slot) []*int {
	switch {
	case role == Store:
		return []*int{&s.Port, &s.PeerPort}
	case role == Router && c.opts.SQL:
		return []*int{&s.Port, &s.SQLPort, &s.PostgresPort}
	}
	return []*int{&s.Port}
}
