package cluster

import (
	"context"
	"fmt"
	"os"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/importer"
)

// maxServers keeps a mistaken file from starting processes without end.
const maxServers = 5000

// source is the placement that is still to be loaded, if any.
func (c *Cluster) source() (importer.Source, bool) {
	s := c.opts.Pinot
	s.TrustView, s.TrustOffline = true, true // It is for a new cluster of stubs.
	s.Path = c.opts.Placement
	return s, s.Path != "" && !c.layout.Loaded
}

// placementServers checks the placement and lists the servers that it names.
func (c *Cluster) placementServers(ctx context.Context) ([]string, error) {
	source, ok := c.source()
	if !ok {
		if source.Path != "" {
			c.progress("resuming the data in %s; %s is not read again (`tidemark import` applies a newer file)", c.opts.Dir, source.Path)
		}
		return nil, nil
	}
	for _, path := range append([]string{source.Path}, source.Metadata...) {
		if info, err := os.Stat(path); path == importer.Stdin || err == nil && !info.Mode().IsRegular() {
			return nil, fmt.Errorf("%s is read twice, so it must be a regular file", path)
		}
	}
	names, err := source.Servers(ctx, func(line string) { c.progress("%s", line) })
	if len(names) > maxServers {
		return nil, fmt.Errorf("%s names %d servers, and a local cluster runs at most %d", source.Path, len(names), maxServers)
	}
	return names, err
}

// load imports the placement, unless an earlier start did. An import commits
// only what differs, so one that was interrupted is simply run again.
func (c *Cluster) load(ctx context.Context) error {
	if c.opts.Load != nil {
		return c.opts.Load(ctx, c)
	}
	source, ok := c.source()
	if !ok {
		return nil
	}
	done, err := source.Import(ctx, c.Store(), client.ImportOptions{}, func(line string) { c.progress("%s", line) })
	if err != nil {
		return err
	}
	c.progress("loaded %d segments", done.Lines)
	return c.saveLayout(func(l *layout) { l.Loaded = true })
}
