// Package command has the flags and wiring of the commands that the programs share.
package command

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/cli"
)

// Main runs a program, and exits if it fails.
func Main(root *cobra.Command) {
	// The first signal ends the command's context; a second one kills.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	outliveLogReader(root)
	if err := withPlainFlags(root).ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, root.Name()+":", cli.Failure(err))
		os.Exit(1)
	}
}
