package command

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx"
)

func init() { register("", newEndLeasesCommand) }

func newEndLeasesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "end-leases",
		Short: "Let servers unload the old copies that named versions keep",
		Long: "End every lease on a named version, to free disk or to be rid of deleted rows. Exports,\n" +
			"pages and transactions that are under way may be refused, and must then begin again.",
		Example: "  tidemark end-leases --dir trial",
		Args:    arguments(),
	}
	return clientCommand(cmd, netx.Write, time.Minute, func(ctx context.Context, s *session, _ []string) error {
		return s.commit(ctx, client.Change{Ops: []client.Op{{Op: client.OpEndLeases}}}, "Ended every lease")
	})
}
