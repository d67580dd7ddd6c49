package command

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/netx"
)

func init() { register("", newTopCommand) }

func newTopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "top",
		Short: "Show which tables, partitions, clients and servers take the work",
		Long: "Show which tables, partitions, clients and servers have taken the work and got the\n" +
			"refusals in the last five seconds, and what the balancer is doing about it.",
		Example: "  tidemark top --dir trial\n  watch -n 1 tidemark top --dir trial --lines 3",
		Args:    cobra.NoArgs,
	}
	lines := cmd.Flags().Int("lines", 5, "the most lines of each kind, up to 20")
	return clientCommand(cmd, netx.Read, 8*time.Second, func(ctx context.Context, s *session, _ []string) error {
		if *lines < 1 {
			return errors.New("--lines must be at least 1")
		}
		top, err := s.store.Top(ctx)
		if err != nil {
			return err
		}
		return s.print(top, cli.Top(top, *lines))
	})
}
