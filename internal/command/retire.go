package command

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/netx"
)

func init() { register("", newRetireCommand) }

func newRetireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire SERVER",
		Short: "Remove a server, a lost zone or a router from the cluster for good",
		Long: "Forget a stopped server and its replicas, and say how many segments are then short of\n" +
			"replicas. With --zone, do so for every server and router of a zone that is gone for good.\n" +
			"With --router, take a router that will not return off the list in `status`.",
		Args: arguments("SERVER"),
	}
	force := cmd.Flags().Bool("force", false, "go ahead where the store asks for force")
	router := cmd.Flags().Bool("router", false, "the name is a router's")
	zone := cmd.Flags().Bool("zone", false, "the name is a zone's: declare its servers down, and retire each")
	cmd.MarkFlagsMutuallyExclusive("force", "router", "zone")
	return clientCommand(cmd, netx.Write, 10*time.Minute, func(ctx context.Context, s *session, args []string) error {
		if *router {
			if err := cli.RetireRouter(ctx, s.store, args[0]); err != nil {
				return err
			}
			return s.print(map[string]string{"router": args[0]}, "Retired router "+cli.Name(args[0])+".\n")
		}
		var done cli.Retired
		var err error
		if *zone {
			done, err = cli.RetireZone(ctx, s.store, args[0])
		} else {
			done, err = cli.RetireServer(ctx, s.store, args[0], *force)
		}
		if err != nil {
			return err
		}
		return s.print(done, done.String())
	})
}
