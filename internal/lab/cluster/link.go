package cluster

import (
	"context"
	"errors"
	"io"
	"net"

	"golang.org/x/time/rate"
)

const (
	// SlowRate is the bytes a second that a slow link carries to its router.
	SlowRate = 1_000_000
	// linkChunk is small, so that one busy connection holds up the others for only 16 ms.
	linkChunk = 16 << 10
)

// link relays one router's connections to the members. It is outside the
// router, so that it slows any build, and the router cannot know of it.
type link struct {
	relays
	delayer
	urls []string // By member.
	down *rate.Limiter
}

// openLinks puts a link between each router and the store.
func (c *Cluster) openLinks(context.Context) error {
	if !c.opts.Links {
		return nil
	}
	for _, router := range c.Nodes(Router) {
		router.link = &link{down: rate.NewLimiter(rate.Inf, linkChunk)}
		carry := router.link.carry
		if c.opts.Fronts {
			carry = router.link.carryLate
		}
		for _, member := range c.Nodes(Store) {
			address, err := router.link.open(c, 0, member.slot.Port, carry)
			if err != nil {
				return err
			}
			router.link.urls = append(router.link.urls, c.network.URL(address))
		}
	}
	return nil
}

func (k *link) slow(on bool) {
	if on {
		k.down.SetLimit(SlowRate)
	} else {
		k.down.SetLimit(rate.Inf)
	}
}

// Narrow lets a router have only so many bytes a second from the store. It needs [Options].Links.
func (n *Node) Narrow(perSecond int) (cure func() error, err error) {
	if n.link == nil {
		return nothingToCure, errors.New("only a router's link can be narrowed, in a cluster started for a drill that does so")
	}
	before := n.link.down.Limit()
	n.link.down.SetLimit(rate.Limit(perSecond))
	return func() error {
		n.link.down.SetLimit(before)
		return nil
	}, nil
}

func (k *link) carry(near, far net.Conn) { _, _ = io.Copy(near, throttled{far, k.down}) }

// carryLate also has a buffer, in which bytes can be delayed.
func (k *link) carryLate(near, far net.Conn) { k.delayer.carry(near, throttled{far, k.down}) }

// throttled hands over what it has read once the limit allows.
type throttled struct {
	net.Conn
	limit *rate.Limiter
}

func (t throttled) Read(p []byte) (int, error) {
	chunk := int(min(linkChunk, t.limit.Limit()/20)) // On a narrow link a whole one would pass for silence.
	n, err := t.Conn.Read(p[:min(len(p), chunk)])
	_ = t.limit.WaitN(context.Background(), n) // It fails only for more than a chunk.
	return n, err
}
