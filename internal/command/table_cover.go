package command

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/netx"
)

func init() { register("table", newTableCoverCommand) }

func newTableCoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cover TABLE",
		Short: "Move a hybrid table's boundary",
		Long: "Say that a hybrid table's history has every row from its boundary to another time,\n" +
			"which becomes the boundary. Times are epoch milliseconds or RFC 3339.",
		Example: "  tidemark table cover --dir trial sales --from 2027-01-04T00:00:00Z --to 2027-01-05T00:00:00Z",
		Args:    arguments("TABLE"),
	}
	op := client.Op{Op: client.OpCover}
	cmd.Flags().StringVar(&op.From, "from", "", "the present boundary, unless the table has none yet")
	cmd.Flags().StringVar(&op.To, "to", "", "the time before which the history has every row")
	cobra.CheckErr(cmd.MarkFlagRequired("to"))
	force := cmd.Flags().Bool("force", false, "allow a boundary that probably hides rows")
	return clientCommand(cmd, netx.Write, time.Minute, func(ctx context.Context, s *session, args []string) error {
		op.Table = args[0]
		return s.commit(ctx, client.Change{Ops: []client.Op{op}, Force: *force}, "Covered "+cli.Name(args[0]))
	})
}
