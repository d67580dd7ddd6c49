package main

import (
	"context"
	"encoding/base64"
	"io"
	"math/rand/v2"
	"net"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

const (
	slowRouter = "router-slow"
	slowRate   = 1_000_000 // bytes a second, from all members together
	heavy      = "heavy"   // one change of it takes the slow link about 4 s
)

// link carries a node's traffic with the store. The audit owns it, so the node cannot know of it.
type link struct {
	slow            bool
	toNode, toStore valve

	mu   sync.Mutex
	free time.Time // when what has been let through so far is paid for
}

// pace waits until the link has carried n more bytes.
func (k *link) pace(n int) {
	k.mu.Lock()
	if now := time.Now(); k.free.Before(now) {
		k.free = now
	}
	k.free = k.free.Add(time.Duration(n) * time.Second / slowRate)
	due := k.free
	k.mu.Unlock()
	time.Sleep(time.Until(due))
}

// relay returns a URL that leads to a member through the link, until ctx ends.
func (k *link) relay(ctx context.Context, member node) (string, error) {
	u, err := url.Parse(member.URL)
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			router, err := listener.Accept()
			if err != nil {
				return
			}
			go k.carry(router, u.Host)
		}
	}()
	return u.Scheme + "://" + listener.Addr().String(), nil
}

func (k *link) carry(router net.Conn, address string) {
	defer router.Close()
	member, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(io.MultiWriter(&k.toStore, member), router)
		_, _ = k.toStore.Write(nil) // A cut holds back the news of a close too.
		member.Close()
	}()
	for buffer := make([]byte, 8<<10); err == nil; {
		var n int
		n, err = member.Read(buffer)
		if k.slow {
			k.pace(n)
		}
		if _, failure := io.MultiWriter(&k.toNode, router).Write(buffer[:n]); failure != nil {
			return
		}
	}
}

// relays returns a node's --stores.
func (k *link) relays(ctx context.Context, members []node) (string, error) {
	var relays []string
	for _, member := range members {
		relay, err := k.relay(ctx, member)
		if err != nil {
			return "", err
		}
		relays = append(relays, relay)
	}
	return strings.Join(relays, ","), nil
}

// addRouter starts one more router, behind a link. No fault of the lab's strikes it.
func (c *cluster) addRouter(ctx context.Context, name string, k *link) error {
	stores, err := k.relays(ctx, c.Stores)
	if err != nil {
		return err
	}
	router, err := c.newNode(name)
	if err != nil {
		return err
	}
	c.Routers = append(c.Routers, router)
	return c.startNode(ctx, router, "router", "--dir", filepath.Join(c.dir, "data", name), "--stores", stores)
}

// noise is text that does not compress.
func noise(rng *rand.Rand, size int) string {
	raw := make([]byte, size*3/4)
	for i := range raw {
		raw[i] = byte(rng.Uint32())
	}
	return base64.RawURLEncoding.EncodeToString(raw)
}

// heave makes a large change, and drops it again. The other writers' small changes queue behind it on the link.
func (c *clients) heave(rng *rand.Rand) {
	o := op{Op: "replace", line: line{key: key{Table: heavy}}}
	for range 5500 {
		o.Add = append(o.Add, randomLine(rng, key{Segment: noise(rng, 1000)}))
	}
	if c.do(rng, o) {
		c.commit(rng, change{Ops: []op{{Op: "drop_table", line: o.line}}, Force: true})
	}
}
