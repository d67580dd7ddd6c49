package cluster

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"time"
)

// frontChunks is how many reads of one connection may be on their way.
const frontChunks = 1024

// front stands at a node's ports, while the node listens on others. It is outside the node,
// so that it delays any build. Raft's messages are delayed too: they go on streams that the receiver opens.
type front struct {
	relays
	behind slot
	delayer
}

// delayer holds back what it carries.
type delayer struct {
	delay atomic.Int64 // A time.Duration.
}

// listens returns the ports that the node's own process takes.
func (n *Node) listens() slot {
	if n.front != nil {
		return n.front.behind
	}
	return n.slot
}

func (c *Cluster) openFronts(context.Context) (err error) {
	fronted := map[Role]bool{Store: c.opts.Fronts, Server: c.opts.ServerFronts}
	for _, n := range c.All() {
		if !fronted[n.Role] {
			continue
		}
		f := new(front)
		n.front = f
		f.behind.Port, err = f.cover(c, n.slot.Port)
		if err == nil && n.Role == Store {
			f.behind.PeerPort, err = f.cover(c, n.slot.PeerPort)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// cover relays a port to a new one, which it returns.
func (f *front) cover(c *Cluster, port int) (behind int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if behind, err = c.ports.Take(); err == nil {
		_, err = f.open(c, port, behind, f.carry)
	}
	return behind, err
}

// carry delays bytes, keeps their order and loses none.
func (f *delayer) carry(near, far net.Conn) {
	type chunk struct {
		due  time.Time
		data []byte
	}
	queue := make(chan chunk, frontChunks)
	go func() {
		defer close(queue)
		for buffer := make([]byte, linkChunk); ; {
			n, err := far.Read(buffer)
			if err != nil {
				return
			}
			queue <- chunk{time.Now().Add(time.Duration(f.delay.Load())), bytes.Clone(buffer[:n])}
		}
	}()
	for c := range queue {
		time.Sleep(time.Until(c.due))
		if _, err := near.Write(c.data); err != nil {
			_ = far.Close() // That ends the queue.
		}
	}
}
