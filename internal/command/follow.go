package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/lab/run/follow"
	"github.com/tidemark/tidemark/internal/netx"
)

func init() { register("lab", newFollowCommand) }

func newFollowCommand() *cobra.Command {
	var (
		o                 follow.Options
		listen, advertise string
		insecure          bool
	)
	cmd := &cobra.Command{
		Use:   "follow",
		Short: "Put many followers on a store and time the feed",
		Long: "Starts many followers together, with no checkpoints, in this one process. Then it changes a table\n" +
			"of its own, which it drops at the end, and times each change to the last follower.",
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Followers, "followers", 100, "how many followers")
	flags.StringSliceVar(&o.Tables, "tables", nil, "hold only these tables, and so be sent only their deltas")
	flags.Float64Var(&o.Rate, "rate", 60, "changes a second")
	flags.DurationVar(&o.Duration, "for", 10*time.Second, "how long to write")
	flags.StringVar(&listen, "listen", "127.0.0.1:0", "host:port on which the followers hand out checkpoints")
	flags.StringVar(&advertise, "advertise", "", "host:port at which other machines reach that (default: the listening address)")
	flags.BoolVar(&insecure, "insecure", false, "allow listening beyond loopback without TLS")
	return clientCommand(cmd, netx.Node, untimed, func(ctx context.Context, s *session, _ []string) (err error) {
		if o.Followers < 1 || !(o.Rate > 0) || o.Duration < 0 {
			return errors.New("--followers and --rate must be above zero, and --for not below")
		}
		s.network.Insecure = insecure
		if o.Network, err = s.network.open(ctx); err != nil {
			return err
		}
		if o.Listener, err = o.Network.Listen(listen); err != nil {
			return err
		}
		defer o.Listener.Close()
		o.Store, o.Advertise = s.store, o.Network.URL(cmp.Or(advertise, netx.Advertised(listen, o.Listener)))
		report, err := follow.Run(ctx, o)
		if err != nil {
			return err
		}
		if err = s.print(report, report.String()); err == nil && report.Violations > 0 {
			err = fmt.Errorf("%d violations", report.Violations)
		}
		return err
	})
}
