package datawire

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
)

// A firewall can forget a connection and tell neither end. So if one has long been silent while it owes a reply,
// another is dialled, and takes its place once it is open. The old one stays for the requests that still want it,
// since its server may only have been paused, and may yet answer them.

// Idle connections are left to TCP's probes. Most of a large fleet's are idle, so those are rare. A router's keep
// firewalls from forgetting a connection. A server's only free the connections of a router that has vanished.
const (
	routerProbesAfter = time.Minute
	// ServerProbesAfter is how long a connection is idle before its server probes it.
	ServerProbesAfter = 5 * time.Minute
)

// lookEvery is how often connections that owe replies are looked at.
const lookEvery = 250 * time.Millisecond

// Look replaces the connections that have fallen silent. Call it in each turn of the loop.
// It returns when it is next due, or the zero time.
func (p *Pool) Look() time.Time {
	now := p.loop.Now()
	if p.lookAt.IsZero() || now.Before(p.lookAt) {
		return p.lookAt
	}
	p.replaced = slices.DeleteFunc(p.replaced, func(c *path) bool {
		if c.wanted() {
			return false
		}
		c.conn.Abort(ErrSilent)
		return true
	})
	again := len(p.replaced) > 0
	for _, c := range p.paths {
		if !c.wanted() {
			continue
		}
		again = true
		if c.conn != nil && !c.redialling && c.silent(now) {
			c.redialling = true
			go p.redial(c)
		}
	}
	p.lookAt = time.Time{}
	if again {
		p.lookAt = now.Add(lookEvery)
	}
	return p.lookAt
}

// wanted reports whether some Receiver waits for a reply.
func (c *path) wanted() bool {
	return slices.ContainsFunc(c.waiting, func(w waiter) bool { return w.to != nil })
}

func (c *path) silent(now time.Time) bool { return now.Sub(c.heard) >= SilenceLimit }

func (p *Pool) redial(old *path) {
	socket, err := p.dialer.handshake(p.ctx, old.peer)
	posted := p.loop.Post(func() {
		old.redialling = false
		if err == nil {
			p.replace(old, socket)
		}
	})
	if !posted && err == nil {
		socket.Close()
	}
}

func (p *Pool) replace(old *path, socket *netx.Detached) {
	if p.paths[old.peer] != old || !old.silent(p.loop.Now()) {
		socket.Close()
		return
	}
	p.forget(old)
	p.replaced = append(p.replaced, old)
	p.lookSoon()
	p.newPath(old.peer).connected(socket)
	for _, w := range old.waiting {
		if w.to != nil {
			w.to.Stalled(w.token)
		}
	}
}

func (p *Pool) lookSoon() {
	if p.lookAt.IsZero() {
		p.lookAt = p.loop.Now().Add(lookEvery)
	}
}
