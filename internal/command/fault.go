package command

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/lab/cluster"
)

func init() { register("lab", newFaultCommand) }

func newFaultCommand() *cobra.Command {
	var (
		dir    string
		length time.Duration
		out    *output
	)
	cmd := &cobra.Command{
		Use:   "fault --dir DIR KIND TARGET",
		Short: "Inject one fault into a local cluster, wait, and undo it",
		Long: `Inject one fault into the cluster that runs in DIR, wait, and undo it.
Interrupting the command undoes the fault early. Faults may overlap.

KIND    kill    SIGKILL, then a restart
        wipe    the same, with an erased disk
        rewind  the same, with an earlier copy of the disk
        pause   SIGSTOP, then SIGCONT
        cut     silently drops traffic between a router and the store, or
                between a server or member and everyone (needs up --faults)
        slow    a router gets 1 MB a second from the store (lab bench only)
        restore stops every member, and restores the store into the target
        swap    removes a member and adds it again, while another stands in
        stall   a stub's growing replicas take no rows
        delay   all that a member answers is 1.2 s late (drills only)
        slow-disk  each sync takes 0.6 s more (needs strace)
        starve  the node runs for 10 ms in each half second
        lag     all that a server answers is 100 ms late (drills only)
        forget  a server's connections are reset when next used (drills only)
        crash   an engine's next query kills its worker (drills only)
        fail    an engine fails every query (drills only)
TARGET  router:N, server:N or store:N from 0; store:leader; store:all,
        router:all or server:all; balancer:0; or a node's name`,
		Example: "  tidemark lab fault --dir trial kill store:leader --for 10s",
		Args:    arguments("KIND", "TARGET"),
		ValidArgsFunction: func(_ *cobra.Command, args []string, _ string) ([]string, cobra.ShellCompDirective) {
			choices := map[int][]string{0: cluster.Kinds, 1: {"router:0", "server:0", "store:0", "store:leader", "store:all"}}
			return choices[len(args)], cobra.ShellCompDirectiveNoFileComp
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := cluster.Attach(dir)
			if err != nil {
				return err
			}
			done, err := c.Inject(cmd.Context(), args[0], args[1], length)
			if err != nil {
				return err
			}
			c.WaitListening(cmd.Context(), done.Nodes)
			return out.print(done, fmt.Sprintf("%s of %s lasted %v, and is undone.\n",
				args[0], strings.Join(done.Nodes, ", "), done.Undoing.Sub(done.InForce).Round(10*time.Millisecond)))
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "folder of a cluster started by up")
	cmd.Flags().DurationVar(&length, "for", 5*time.Second, "how long the fault lasts")
	out = addOutputFlag(cmd)
	_ = cmd.MarkFlagRequired("dir")
	return cmd
}
