package netx

import (
	"context"
	"net"
)

// Wires take the place of TCP, for a node that runs in simulated time.
type Wires interface {
	Listen(addr string) (net.Listener, error)
	DialContext(ctx context.Context, network, addr string) (net.Conn, error)
}

// Over returns a Network that opens no socket, and has no TLS.
func Over(wires Wires) *Network { return &Network{wires: wires} }

// Wires returns what n was made [Over], or nil if it uses TCP.
func (n *Network) Wires() Wires { return n.wires }
