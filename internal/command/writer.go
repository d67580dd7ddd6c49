package command

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx"
)

// Print prints a result's text, or with --json its value.
type Print func(value any, text string) error

// Writer makes cmd a client command that changes the store, and whose time grows with the data.
func Writer(cmd *cobra.Command, run func(context.Context, *client.Store, Print) error) *cobra.Command {
	return clientCommand(cmd, netx.Write, untimed, func(ctx context.Context, s *session, _ []string) error { return run(ctx, s.store, s.print) })
}
