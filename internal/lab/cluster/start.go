package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// bringUp starts the store, then the servers, loads the placement, and starts
// the routers last: each then reads one checkpoint, not the whole import.
func (c *Cluster) bringUp(ctx context.Context) error {
	if err := c.prepare(ctx); err != nil {
		return err
	}
	named, err := c.placementServers(ctx)
	if err != nil {
		return err
	}
	for _, role := range roles {
		for _, name := range c.names(role, named) {
			if _, err := c.newNode(role, name); err != nil {
				return err
			}
		}
	}
	for target := range c.opts.Nodes {
		if _, err := c.lookup(target); err != nil && !Role(target).valid() {
			return err
		}
	}
	steps := []func(context.Context) error{
		c.found,
		c.openFronts,
		func(ctx context.Context) error { return c.startAll(ctx, Store) },
		c.openLinks,
		func(context.Context) error { return each(c.Nodes(Engine), (*Node).Start) },
		func(ctx context.Context) error { return c.startAll(ctx, Server) },
		c.waitServersUp,
		c.load,
		func(ctx context.Context) error { return c.startAll(ctx, Router) },
		c.saveDisks,
		c.WaitReady,
		func(context.Context) error { return each(c.Nodes(Balancer), (*Node).Start) },
		c.serveControl,
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	c.publishing.Lock()
	defer c.publishing.Unlock()
	c.up.Store(true)
	return writeJSON(filepath.Join(c.opts.Dir, ManifestFile), c.Manifest(), 0o644)
}

// prepare clears what an earlier run left, and sets up folders, ports and credentials.
func (c *Cluster) prepare(ctx context.Context) (err error) {
	if err := c.unpublish(); err != nil {
		return err
	}
	if err := c.openLayout(); err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(c.opts.Dir, cutsDir)); err != nil {
		return err
	}
	for _, dir := range []string{dataDir, logsDir, cutsDir, savedDir} {
		if err := os.MkdirAll(filepath.Join(c.opts.Dir, dir), 0o750); err != nil {
			return err
		}
	}
	var cfg netx.Config
	if c.layout.TLS {
		c.certs = filepath.Join(c.opts.Dir, certsDir)
		cfg.TLSDir = filepath.Join(c.certs, netx.Node.String())
		if _, err := os.Stat(c.certs); errors.Is(err, fs.ErrNotExist) {
			if err := netx.WriteTrialCerts(c.certs, nil, 365*24*time.Hour); err != nil {
				return err
			}
		}
	}
	if c.network, err = netx.New(ctx, cfg); err != nil {
		return err
	}
	c.http = httpx.DialInTurn(c.network.HTTPClient(netx.Stores))
	c.group, err = NewGroup(filepath.Join(c.opts.Dir, ManifestFile))
	return err
}

// found initialises the members, once in the life of the folder. Doing it
// again would pass a wiped disk off as a founder's.
func (c *Cluster) found(ctx context.Context) error {
	if err := c.saveLayout(nil); err != nil || c.layout.Founded {
		return err
	}
	err := each(c.Nodes(Store), func(n *Node) error {
		if err := n.Wipe(); err != nil { // An interrupted first start may have marked it.
			return err
		}
		cmd := exec.CommandContext(ctx, n.opts.Binary, "init", "--dir", n.Dir, "--name", n.Name, "--identity", c.Identity())
		cmd.Env = inherited()
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("initialise %s: %w: %s", n.Name, err, out)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return c.saveLayout(func(l *layout) { l.Founded = true })
}

func (c *Cluster) startAll(ctx context.Context, role Role) error {
	nodes := c.Nodes(role)
	if err := bounded(nodes, (*Node).Start); err != nil {
		return err
	}
	return c.waitAll(ctx, string(role)+"s ready", nodes, ready)
}

// saveDisks makes the copies that rewinds restore.
func (c *Cluster) saveDisks(context.Context) error {
	if !c.opts.Faults {
		return nil
	}
	// Members go one at a time, so that a quorum keeps running.
	for _, n := range c.Nodes(Store) {
		if err := n.SaveDisk(); err != nil {
			return err
		}
	}
	return bounded(slices.Concat(c.Nodes(Engine), c.Nodes(Server), c.Nodes(Router)), (*Node).SaveDisk)
}

// bounded runs do on all the nodes, a few at a time.
func bounded(nodes []*Node, do func(*Node) error) error {
	var g errgroup.Group
	g.SetLimit(max(8, runtime.NumCPU()))
	for _, n := range nodes {
		g.Go(func() error { return do(n) })
	}
	return g.Wait()
}
