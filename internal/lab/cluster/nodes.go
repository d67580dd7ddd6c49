package cluster

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/netx/ports"
)

// leaderTimeout is how long store:leader waits for there to be one.
const leaderTimeout = 15 * time.Second

// Nodes lists the nodes of a role, in the order that targets count them.
func (c *Cluster) Nodes(role Role) []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clip(c.nodes[role])
}

// Node returns the node with a fixed target such as "router:1", or with that
// name. It panics if there is none: input from users goes to [Cluster.Resolve].
func (c *Cluster) Node(target string) *Node {
	n, err := c.lookup(target)
	if err != nil {
		panic(err)
	}
	return n
}

// Resolve returns the nodes meant by ROLE:N, ROLE:all, store:leader or a node's name.
func (c *Cluster) Resolve(ctx context.Context, target string) ([]*Node, error) {
	if role, ok := strings.CutSuffix(target, ":all"); ok && Role(role).valid() {
		return c.Nodes(Role(role)), nil
	}
	find := c.lookup
	if target == "store:leader" {
		find = func(string) (*Node, error) {
			ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
			defer cancel()
			return c.Leader(ctx)
		}
	}
	n, err := find(target)
	if err != nil {
		return nil, err
	}
	return []*Node{n}, nil
}

func (c *Cluster) lookup(target string) (*Node, error) {
	role, number, _ := strings.Cut(target, ":")
	if i, err := strconv.Atoi(number); err == nil && Role(role).valid() {
		nodes := c.Nodes(Role(role))
		if i < 0 || i >= len(nodes) {
			return nil, fmt.Errorf("no %s: there are %d %ss, counted from 0", target, len(nodes), role)
		}
		return nodes[i], nil
	}
	for _, n := range slices.Concat(c.All(), c.Nodes(Balancer), c.Nodes(Engine)) {
		if n.Name == target {
			return n, nil
		}
	}
	return nil, fmt.Errorf("unknown target %q: use router:N, server:N, store:N, store:leader, store:all or a node's name", target)
}

// All lists the nodes that have a status: members, then servers, then routers.
func (c *Cluster) All() []*Node {
	return slices.Concat(c.Nodes(Store), c.Nodes(Server), c.Nodes(Router))
}

// Add makes one more router or server, and leaves it to be started.
func (c *Cluster) Add(role Role, name string) (*Node, error) {
	if _, err := c.lookup(name); err == nil || role != Router && role != Server {
		return nil, fmt.Errorf("cannot add %s %q: only a router or a server with a new name", role, name)
	}
	n, err := c.newNode(role, name)
	if err != nil {
		return nil, err
	}
	return n, c.saveLayout(nil)
}

func (c *Cluster) newNode(role Role, name string) (*Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, err := c.slotFor(role, name)
	if err != nil {
		return nil, err
	}
	n := c.describe(role, s)
	c.nodes[role] = append(c.nodes[role], n)
	return n, nil
}

// describe makes the next node of a role. c.mu is held.
func (c *Cluster) describe(role Role, s slot) *Node {
	file := fileName(c.kind(role), s.Name)
	n := &Node{
		Role: role, Name: s.Name,
		Dir: filepath.Join(c.opts.Dir, dataDir, file), Log: filepath.Join(c.opts.Dir, logsDir, file+".log"),
		cluster: c, slot: s, file: file, opts: c.opts.forNode(role, len(c.nodes[role])),
	}
	switch role {
	case Store:
		n.URL = c.network.URL(ports.Loopback(s.Port))
		n.PeerURL = c.network.URL(ports.Loopback(s.PeerPort))
	case Router, Server:
		n.URL = c.network.URL(ports.Loopback(s.Port))
	case Engine:
		n.URL = "http://" + ports.Loopback(s.Port)
	case Balancer:
	}
	return n
}

func namesOf(nodes []*Node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}

var unsafeInPath = regexp.MustCompile(`[^A-Za-z0-9_-]`)

// fileName is a node's name as a path element. Server names come from users'
// files and may hold anything, so all but our own get a hash: no two then
// share a folder, even on a disk that ignores case.
func fileName(role Role, name string) string {
	if number, ok := strings.CutPrefix(name, string(role)+"-"); ok && len(number) < 10 && strings.Trim(number, "0123456789") == "" {
		return name
	}
	safe := unsafeInPath.ReplaceAllString(name, "_")
	hash := sha256.Sum256([]byte(string(role) + "/" + name))
	return fmt.Sprintf("%.60s.%x", safe, hash[:6])
}

// SparePort returns a loopback host:port for some other program, which no
// cluster will use while this one runs.
func (c *Cluster) SparePort() (string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	port, err := c.ports.Take()
	return ports.Loopback(port), err
}
