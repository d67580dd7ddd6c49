package command

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/balance"
	"github.com/tidemark/tidemark/internal/netx"
)

func init() { register("", newBalanceCommand) }

func newBalanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "balance",
		Short: "Bring tables to their replica targets",
		Long: "Bring every table that has `replicas` or `age_tiers` to its target: replace the replicas of\n" +
			"lost and draining servers, spread them over zones, fill new servers, and form replica groups\n" +
			"(`group_size`). Drop segments that are past their table's `retention`. With --watch, also\n" +
			"give busy data extra replicas, and take them back when it cools.\n\n" +
			"It can be killed at any time, and several can run at once. Under TLS it needs a\n" +
			"writer's certificate.",
		Example:     "  tidemark table set --dir trial orders replicas=3\n  tidemark balance --dir trial --dry-run\n  tidemark balance --dir trial --watch",
		Args:        cobra.NoArgs,
		Annotations: map[string]string{waitsUnder: "watch"},
	}
	o := balance.Defaults
	flags := cmd.Flags()
	flags.BoolVar(&o.DryRun, "dry-run", false, "print the plan, and change nothing")
	flags.BoolVar(&o.Watch, "watch", false, "keep going until stopped")
	flags.Float64Var(&o.Rate, "rate", o.Rate, "most segments changed in a second")
	flags.Float64Var(&o.Extra, "extra", o.Extra, "most that extra replicas of busy data may add, as a share of the count and of the size of all; it triples past --max-down, and 0 turns them off")
	flags.DurationVar(&o.LostAfter, "lost-after", o.LostAfter, "how long a server must be down before its replicas are replaced")
	flags.IntVar(&o.MaxDown, "max-down", 0, "replace no replicas of servers that are down while more than this are down together (default: a tenth, and at least 1)")
	flags.IntVar(&o.MaxLoading, "max-loading", o.MaxLoading, "give a server no more replicas while it is loading this many")
	flags.DurationVar(&o.LoadTimeout, "load-timeout", o.LoadTimeout, "how long a server may finish none of its loads before they go elsewhere")
	flags.BoolVar(&o.Force, "force", false, "let retention drop over 10% and over 1,000 segments of a table")
	return clientCommand(cmd, netx.Write, untimed, func(ctx context.Context, s *session, _ []string) error {
		switch {
		case o.Watch && (o.DryRun || o.Force):
			return errors.New("--dry-run and --force are for a single run, not for --watch")
		case !(o.Rate >= 0.01 && o.Rate <= 1e6):
			return errors.New("--rate must be from 0.01 to 1,000,000")
		case !(o.Extra >= 0 && o.Extra <= 100):
			return errors.New("--extra must be from 0 to 100: 0.05 allows 5% more replicas")
		case o.MaxLoading < 1 || o.LoadTimeout <= 0 || o.LostAfter < 0 || o.MaxDown < 0:
			return errors.New("--max-loading and --load-timeout must be above zero, and --lost-after and --max-down not below")
		}
		o.Store = s.store
		s.store.Writer = client.BalancerPrefix + s.store.Writer
		result, err := balance.Run(ctx, o)
		if err != nil {
			return err
		}
		if err := s.print(result, result.Text(o.DryRun)); err != nil {
			return err
		}
		if len(result.Problems) > 0 && !o.Watch {
			return fmt.Errorf("not every target can be met:\n  %s", strings.Join(result.Problems, "\n  "))
		}
		return nil
	})
}
