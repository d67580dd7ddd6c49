package cluster

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/importer"
)

// Role is what a node does.
type Role string

// The roles.
const (
	Store  Role = "store"
	Router Role = "router"
	Server Role = "server"
	// A balancer and an engine have no status, so they are not among [Cluster.All].
	Balancer Role = "balancer"
	Engine   Role = "engine"
)

// roles is in the order of making. Nodes are stopped in the opposite one.
var roles = []Role{Store, Engine, Server, Router, Balancer}

// Options describes a cluster to start or resume.
type Options struct {
	// Dir holds the cluster's data, logs and cluster.json. Starting on a Dir
	// that was used before resumes its data, nodes and URLs.
	Dir string
	// Binary is the tidemark program. The default is the running one.
	Binary string
	// SQL says that Binary is tidemark-sql, and runs each router as a gateway. It is fixed by the first start.
	SQL bool
	// Stores is the number of members: three by default, and fixed by the first start.
	Stores int
	// Routers and Servers count those nodes. Zero means none in a new cluster,
	// and as before in a resumed one. Servers named in Placement are added.
	Routers, Servers int
	// Balancer also runs `balance --watch`, once the cluster is loaded.
	Balancer bool
	// Engines makes so many of the servers sidecars, each with an engine of its own:
	// engine:N is behind server:N. The program for those is the running one,
	// and ServerFlags go only to the stubs.
	Engines int
	// Links relays each router's traffic with the store, so that a fault can slow it.
	Links bool
	// Fronts puts a relay before each member's ports, so that a fault can delay its answers.
	Fronts bool
	// ServerFronts does so for each server, whose connections a fault can then also forget.
	ServerFronts bool
	// Placement is a file to import unless one already has been, in any format that
	// the import command reads.
	Placement string
	// Load, if set, fills the cluster in place of a Placement. It is called once the servers are up.
	Load func(context.Context, *Cluster) error
	// Pinot goes with a Placement that is an ExternalView. Its Path is not used.
	Pinot importer.Source
	// Faults enables cuts, and copies every disk once the cluster is ready, for rewinds.
	Faults bool
	// TLS makes certificates under Dir and runs every node with them.
	TLS bool
	// StoreFlags and the like are added to those nodes' command lines.
	StoreFlags, RouterFlags, ServerFlags, BalancerFlags []string
	// Nodes adjusts nodes by role ("router") or one by one ("router:2").
	Nodes map[string]NodeOptions
	// Progress, if set, gets a line at each step, and when a node exits unasked.
	// It may be called from several goroutines.
	Progress func(string)
}

// NodeOptions adjusts how a node's process is started.
type NodeOptions struct {
	// Binary replaces the cluster's program.
	Binary string
	// Flags come last on the command line, so they win.
	Flags []string
	// Env holds extra NAME=value settings.
	Env []string
	// CPUs pins the process to cores, such as "3" or "4-31". It needs taskset.
	CPUs string
	// Wrapper is a command that execs the node, such as prlimit with its flags.
	Wrapper []string
}

// with returns o overlaid by more.
func (o NodeOptions) with(more NodeOptions) NodeOptions {
	return NodeOptions{
		Binary:  cmp.Or(more.Binary, o.Binary),
		Flags:   slices.Concat(o.Flags, more.Flags),
		Env:     slices.Concat(o.Env, more.Env),
		CPUs:    cmp.Or(more.CPUs, o.CPUs),
		Wrapper: slices.Concat(o.Wrapper, more.Wrapper),
	}
}

func (o *Options) forNode(role Role, index int) NodeOptions {
	flags := map[Role][]string{Store: o.StoreFlags, Router: o.RouterFlags, Server: o.ServerFlags, Balancer: o.BalancerFlags}
	binary := o.Binary
	if role == Engine {
		binary, _ = os.Executable() // Without one, the start fails and says so.
	}
	if role == Server && index < o.Engines {
		delete(flags, Server)
	}
	return NodeOptions{Binary: binary, Flags: flags[role]}.
		with(o.Nodes[string(role)]).
		with(o.Nodes[fmt.Sprintf("%s:%d", role, index)])
}

func (o *Options) check() error {
	switch {
	case o.Dir == "":
		return fmt.Errorf("a cluster needs a folder")
	case o.Stores < 0 || o.Routers < 0 || o.Servers < 0:
		return fmt.Errorf("the number of stores, routers or servers is negative")
	case o.Stores > 0 && o.Stores%2 == 0:
		return fmt.Errorf("%d store members tolerate no more losses than %d: use an odd number", o.Stores, o.Stores-1)
	}
	for _, target := range slices.Sorted(maps.Keys(o.Nodes)) {
		role, index, one := strings.Cut(target, ":")
		if _, err := strconv.ParseUint(index, 10, 31); !Role(role).valid() || one && err != nil {
			return fmt.Errorf("%q names no nodes: use store, router, server or balancer, or one node such as router:0", target)
		}
	}
	return nil
}

func (r Role) valid() bool { return slices.Contains(roles, r) }

// threads is GOMAXPROCS for one of count unpinned nodes of a role. Left alone,
// each of 600 processes would start a collector worker for every core and spin
// on idle ones, and the machine would spend its time switching between them.
func threads(role Role, count int) int {
	least := map[Role]int{Store: 4, Router: 2, Server: 1, Balancer: 2, Engine: 1}[role]
	cores := runtime.NumCPU()
	return min(cores, max(least, cores/(2*count)))
}

// inherited is this process's environment without its own settings, which
// would otherwise turn into flags of every node.
func inherited() []string {
	return slices.DeleteFunc(os.Environ(), func(setting string) bool {
		return strings.HasPrefix(setting, "TIDEMARK_") || strings.HasPrefix(setting, "GOMAXPROCS=")
	})
}
