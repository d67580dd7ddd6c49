package command

import (
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/lab/cluster"
)

func init() { register("", newUpCommand) }

func newUpCommand() *cobra.Command {
	var opts cluster.Options
	cmd := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Run a whole cluster on this machine, each node a process",
		Long: "Run a whole cluster in the foreground, each node a process on a loopback port.\n\n" +
			"DIR/cluster.json appears once everything is loaded and ready. Ctrl-C stops every\n" +
			"node, and the same DIR resumes the same data, nodes and URLs.",
		Example: "  tidemark up --dir trial\n" +
			"  tidemark up --dir trial --placement external-view.json\n" +
			"  tidemark up --dir trial --faults --node-flag server=--reply-delay=5ms --cpus router:0=3",
		Args: cobra.NoArgs,
	}
	up, f := AddUpFlags(cmd, &opts), cmd.Flags()
	up.Count(&opts.Routers, "routers", 3, "routers")
	up.Count(&opts.Servers, "servers", 12, "stub servers besides those that --placement names, with which the default is 0")
	f.StringVar(&opts.Placement, "placement", "", "file to load, in JSON Lines or as Pinot's ExternalView")
	addPinotFlags(cmd, &opts.Pinot)
	f.BoolVar(&opts.Balancer, "balancer", false, "also run a balancer, which acts on tables that have a replicas, age_tiers or retention setting")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if opts.Placement != "" && !f.Changed("servers") {
			opts.Servers = 0
		}
		return up.Run(func(c *cluster.Cluster) {
			m := c.Manifest()
			cmd.PrintErrf("\nStore members  %s\nRouters        %s\nStatus page    %s/\n\nTry `tidemark status --dir %s`. Ctrl-C stops the cluster.\n",
				someURLs(m.Stores), someURLs(m.Routers), m.Stores[0].URL, opts.Dir)
		})
	}
	return cmd
}

// Up is what the two programs' up commands share.
type Up struct {
	cmd    *cobra.Command
	opts   *cluster.Options
	nodes  nodeFlags
	counts map[string]*int
}

// AddUpFlags gives cmd the flags of any local cluster.
func AddUpFlags(cmd *cobra.Command, opts *cluster.Options) *Up {
	up, f := &Up{cmd: cmd, opts: opts, counts: map[string]*int{}}, cmd.Flags()
	f.StringVar(&opts.Dir, "dir", "", "folder for the cluster's data, logs and cluster.json")
	up.Count(&opts.Stores, "stores", 3, "store members")
	f.BoolVar(&opts.Faults, "faults", false, "enable the cut fault, and copy every disk once ready for the rewind fault")
	f.BoolVar(&opts.TLS, "tls", false, "make certificates in DIR/certs and run every node with them")
	f.StringArrayVar(&up.nodes.flags, "node-flag", nil, "NODES=FLAG to add to nodes' command lines; NODES is a role, or one node such as router:0")
	f.StringArrayVar(&up.nodes.env, "node-env", nil, "NODES=NAME=VALUE to add to nodes' environment")
	f.StringArrayVar(&up.nodes.binaries, "node-binary", nil, "NODES=PATH of another build for nodes to run")
	f.StringArrayVar(&up.nodes.cpus, "cpus", nil, "NODES=LIST of cores to pin nodes to, such as server=4-31 (needs taskset)")
	_ = cmd.MarkFlagRequired("dir")
	_ = cmd.MarkFlagDirname("dir")
	return up
}

// Count adds a flag for a number of nodes. Its default is only for a new cluster.
func (up *Up) Count(count *int, flag string, value int, usage string) {
	up.cmd.Flags().IntVar(count, flag, value, usage)
	up.counts[flag] = count
}

// Run starts the cluster, calls ready, and stops the cluster once the command is asked to end.
func (up *Up) Run(ready func(*cluster.Cluster)) (err error) {
	cmd, opts := up.cmd, up.opts
	if opts.Nodes, err = up.nodes.options(); err != nil {
		return err
	}
	if opts.Stores < 1 {
		return fmt.Errorf("--stores: a store needs at least one member")
	}
	for flag, count := range up.counts {
		if !cmd.Flags().Changed(flag) && cluster.Exists(opts.Dir) {
			*count = 0 // It keeps what it has.
		}
	}
	began := time.Now()
	opts.Progress = func(line string) { cmd.PrintErrf("%6.1fs  %s\n", time.Since(began).Seconds(), line) }
	c, err := cluster.Start(cmd.Context(), *opts)
	if cmd.Context().Err() != nil && err != nil {
		return nil // Asked to stop, and every node has.
	} else if err != nil {
		return err
	}
	defer c.Stop()
	opts.Progress("ready: " + filepath.Join(opts.Dir, cluster.ManifestFile))
	ready(c)
	<-cmd.Context().Done()
	opts.Progress("stopping")
	return nil
}

// nodeFlags holds the flags of the form NODES=VALUE.
type nodeFlags struct{ flags, env, binaries, cpus []string }

func (nf nodeFlags) options() (map[string]cluster.NodeOptions, error) {
	all := map[string]cluster.NodeOptions{}
	for _, kind := range []struct {
		flag  string
		given []string
		set   func(*cluster.NodeOptions, string)
	}{
		{"--node-flag", nf.flags, func(o *cluster.NodeOptions, v string) { o.Flags = append(o.Flags, v) }},
		{"--node-env", nf.env, func(o *cluster.NodeOptions, v string) { o.Env = append(o.Env, v) }},
		{"--node-binary", nf.binaries, func(o *cluster.NodeOptions, v string) { o.Binary = v }},
		{"--cpus", nf.cpus, func(o *cluster.NodeOptions, v string) { o.CPUs = v }},
	} {
		for _, given := range kind.given {
			nodes, value, _ := strings.Cut(given, "=")
			if value == "" {
				return nil, fmt.Errorf("%s: %q is not NODES=VALUE, where NODES is a role or one node such as router:0", kind.flag, given)
			}
			o := all[nodes]
			kind.set(&o, value)
			all[nodes] = o
		}
	}
	return all, nil
}

func someURLs(nodes []cluster.NodeInfo) string {
	text := strings.Join(cluster.URLs(nodes[:min(3, len(nodes))]), " ")
	if len(nodes) > 3 {
		text += fmt.Sprint(" and ", len(nodes)-3, " more")
	}
	return text
}
