package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
)

// ManifestFile is the file in a cluster's folder that exists while the cluster is up.
const ManifestFile = "cluster.json"

// Manifest says where a running cluster's nodes are.
type Manifest struct {
	Identity string `json:"identity"`
	// Faults says whether traffic can be cut.
	Faults bool `json:"faults"`
	// Links says whether a router's link can be slowed.
	Links bool `json:"links,omitempty"`
	// Fronts says whether a member's answers can be delayed.
	Fronts bool `json:"fronts,omitempty"`
	// Certs is the folder of certificates, if the cluster runs under TLS.
	Certs   string     `json:"certs,omitempty"`
	Stores  []NodeInfo `json:"stores"`
	Routers []NodeInfo `json:"routers"`
	Servers []NodeInfo `json:"servers"`
	// Gateways[i] is the process that Routers[i] runs in.
	Gateways []GatewayInfo `json:"gateways,omitempty"`
	// Balancers have no URL.
	Balancers []NodeInfo `json:"balancers,omitempty"`
	// Engines[i] is behind Servers[i].
	Engines []NodeInfo `json:"engines,omitempty"`
}

// NodeInfo describes one node.
type NodeInfo struct {
	Name string `json:"name"`
	URL  string `json:"url"`
	// PID is the latest process, even when it is not Running. Zero would be
	// tidier, but passed to kill it means the caller's whole process group.
	PID     int    `json:"pid"`
	Running bool   `json:"running"`
	Dir     string `json:"dir"`
	Log     string `json:"log"`
}

// URLs lists the nodes' URLs.
func URLs(nodes []NodeInfo) []string {
	urls := make([]string, len(nodes))
	for i, n := range nodes {
		urls[i] = n.URL
	}
	return urls
}

// ReadManifest reads the manifest of the cluster that runs in dir.
func ReadManifest(dir string) (Manifest, error) {
	var m Manifest
	err := readJSON(filepath.Join(dir, ManifestFile), &m)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("no cluster is ready in %s: start one with `tidemark up --dir %[1]s`", dir)
	}
	return m, err
}

// Manifest describes the cluster as it is now.
func (c *Cluster) Manifest() Manifest {
	describe := func(role Role) []NodeInfo {
		infos := []NodeInfo{}
		for _, n := range c.Nodes(role) {
			infos = append(infos, NodeInfo{Name: n.Name, URL: n.URL, PID: n.PID(), Running: n.Running(), Dir: n.Dir, Log: n.Log})
		}
		return infos
	}
	routers := describe(Router)
	return Manifest{
		Identity: c.Identity(), Faults: c.opts.Faults, Links: c.opts.Links, Fronts: c.opts.Fronts, Certs: c.certs,
		Stores: describe(Store), Routers: routers, Gateways: c.gateways(routers),
		Servers: describe(Server), Balancers: describe(Balancer), Engines: describe(Engine),
	}
}

// publish brings cluster.json up to date, between the cluster's becoming ready
// and its stopping. Callers that queue behind one write share the next.
func (c *Cluster) publish() {
	wanted := c.edits.Add(1)
	c.publishing.Lock()
	defer c.publishing.Unlock()
	if !c.up.Load() || c.published >= wanted {
		return
	}
	c.published = c.edits.Load()
	if err := writeJSON(filepath.Join(c.opts.Dir, ManifestFile), c.Manifest(), 0o644); err != nil {
		c.progress("cannot write %s: %v", ManifestFile, err)
	}
}
