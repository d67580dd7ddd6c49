package cluster

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/netx/ports"
)

// arguments is a node's command line, before the caller's own flags.
func (c *Cluster) arguments(n *Node) []string {
	args := []string{string(n.Role), "--listen=" + ports.Loopback(n.listens().Port)}
	if n.Role == Router && c.opts.SQL {
		args = gatewayCommand(n.slot)
	}
	args = slices.Insert(args, 1, "--name="+n.Name, "--dir="+n.Dir)
	args = append(args, "--identity="+c.Identity())
	stores := "--stores=" + joinURLs(c.Nodes(Store))
	switch n.Role {
	case Store:
		args = append(args, c.memberFlags(n)...)
	case Router:
		if n.link != nil {
			stores = "--stores=" + strings.Join(n.link.urls, ",")
		}
		args = append(args, stores)
	case Server:
		args = append(args, stores)
		if n.front != nil {
			args = append(args, "--advertise="+ports.Loopback(n.slot.Port))
		}
		if i, engines := slices.Index(c.Nodes(Server), n), c.Nodes(Engine); i < len(engines) {
			args = append(args, "--engine="+engines[i].URL)
		}
	case Balancer:
		args = []string{"balance", "--watch", stores}
	case Engine:
		server := c.Nodes(Server)[slices.Index(c.Nodes(Engine), n)]
		return []string{"lab", "engine", "--name=" + server.Name, "--dir=" + n.Dir, "--port=" + strconv.Itoa(n.slot.Port)}
	}
	if c.opts.Faults && n.Role != Balancer {
		args = append(args, "--cut-file="+n.cutFile())
	}
	if dir := c.network.Config().TLSDir; dir != "" {
		args = append(args, "--tls-dir="+dir)
	}
	return args
}

func (c *Cluster) memberFlags(n *Node) []string {
	all := c.Nodes(Store)
	if !slices.Contains(all, n) { // It stands in during a swap.
		all = append(all, n)
	}
	var members, peers []string
	for _, m := range all {
		members = append(members, m.Name+"="+m.URL)
		peers = append(peers, m.Name+"="+m.PeerURL)
	}
	return []string{"--members=" + strings.Join(members, ","), "--peers=" + strings.Join(peers, ","), "--peer-listen=" + ports.Loopback(n.listens().PeerPort)}
}
