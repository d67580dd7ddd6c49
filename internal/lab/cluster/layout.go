package cluster

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"
)

const (
	layoutFile   = "layout.json"
	layoutFormat = 1
)

// layout is what must stay the same from one run in a folder to the next.
type layout struct {
	Format   int             `json:"format"`
	Identity string          `json:"identity"`
	TLS      bool            `json:"tls"`
	SQL      bool            `json:"sql,omitempty"`
	Founded  bool            `json:"founded"` // the members' folders have been initialised
	Loaded   bool            `json:"loaded"`  // a placement has been imported whole
	Slots    map[Role][]slot `json:"nodes"`
}

// slot is one node's name and ports.
type slot struct {
	Name         string `json:"name"`
	Port         int    `json:"port"`
	PeerPort     int    `json:"peer_port,omitempty"`
	SQLPort      int    `json:"sql_port,omitempty"`
	PostgresPort int    `json:"postgres_port,omitempty"`
}

// openLayout reads the folder's layout and claims its ports, or starts a new one.
func (c *Cluster) openLayout() error {
	err := readJSON(filepath.Join(c.opts.Dir, layoutFile), &c.layout)
	if errors.Is(err, fs.ErrNotExist) {
		// A cluster erases things in these, so they must be its own.
		for _, dir := range []string{dataDir, cutsDir, savedDir} {
			if entries, _ := os.ReadDir(filepath.Join(c.opts.Dir, dir)); len(entries) > 0 {
				return fmt.Errorf("%s has files in %s/ but no %s, so it is not a cluster's folder: choose another", c.opts.Dir, dir, layoutFile)
			}
		}
		c.layout = layout{Format: layoutFormat, Identity: strings.ToLower(rand.Text()), TLS: c.opts.TLS, SQL: c.opts.SQL, Slots: map[Role][]slot{}}
		return nil
	}
	if err != nil {
		return err
	}
	if c.layout.Format != layoutFormat || c.layout.Slots == nil {
		return fmt.Errorf("%s has format %d, and this build reads format %d", layoutFile, c.layout.Format, layoutFormat)
	}
	if had := len(c.layout.Slots[Store]); c.opts.Stores != 0 && c.opts.Stores != had {
		return fmt.Errorf("the cluster in %s has %d store members, not %d", c.opts.Dir, had, c.opts.Stores)
	}
	if c.opts.TLS && !c.layout.TLS {
		return fmt.Errorf("the cluster in %s was made without TLS, and its nodes keep their URLs", c.opts.Dir)
	}
	if c.opts.SQL != c.layout.SQL {
		return fmt.Errorf("the cluster in %s was made by the other program: tidemark and tidemark-sql each need a folder of their own", c.opts.Dir)
	}
	for role, slots := range c.layout.Slots {
		for _, s := range slots {
			for _, port := range c.portsOf(role, &s) {
				if err := c.ports.Retake(*port); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// names lists the nodes of a role to run: those asked for, or those of the last run.
func (c *Cluster) names(role Role, servers []string) []string {
	var before, names []string
	for _, s := range c.layout.Slots[role] {
		before = append(before, s.Name)
	}
	count, pattern := c.opts.Servers, "%s-%03d"
	switch role {
	case Store:
		count, pattern = cmp.Or(c.opts.Stores, len(before), 3), "%s-%d"
	case Router:
		count, pattern = cmp.Or(c.opts.Routers, len(before)), "%s-%d"
	case Server:
		names = before // They hold data, so none is left out.
	case Engine:
		count = cmp.Or(c.opts.Engines, len(before))
	case Balancer:
		if c.opts.Balancer {
			return []string{"balancer-0"}
		}
		return nil
	}
	add := func(name string) {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	for i := range count {
		add(fmt.Sprintf(pattern, c.kind(role), i))
	}
	if role == Server {
		for _, name := range servers {
			add(name)
		}
	}
	return names
}

// slotFor returns the node's slot, giving it ports if it is new. c.mu is held.
func (c *Cluster) slotFor(role Role, name string) (s slot, err error) {
	if role == Balancer {
		return slot{Name: name}, nil
	}
	slots := c.layout.Slots[role]
	if i := slices.IndexFunc(slots, func(s slot) bool { return s.Name == name }); i >= 0 {
		return slots[i], nil
	}
	s.Name = name
	for _, port := range c.portsOf(role, &s) {
		if *port, err = c.ports.Take(); err != nil {
			return s, err
		}
	}
	c.layout.Slots[role] = append(slots, s)
	return s, nil
}

// saveLayout applies edit, if any, and writes the layout durably.
func (c *Cluster) saveLayout(edit func(*layout)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if edit != nil {
		edit(&c.layout)
	}
	return writeJSON(filepath.Join(c.opts.Dir, layoutFile), c.layout, 0o644)
}

func readJSON(path string, into any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// writeJSON replaces a file atomically, so that a reader never sees half of it.
func writeJSON(path string, value any, mode fs.FileMode) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(data, '\n'), mode, renameio.WithTempDir(filepath.Dir(path)))
}

// Exists reports whether a start in dir would resume a cluster.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, layoutFile))
	return err == nil
}
