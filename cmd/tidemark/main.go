// Tidemark routes queries over a versioned view of where every segment lives.
// This one binary runs every kind of node, the client commands and the lab.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/tidemark/tidemark/internal/cli"
)

func main() {
	// The first signal ends the command's context; a second one kills.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := withPlainFlags(newRootCommand()).ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "tidemark:", cli.Failure(err))
		os.Exit(1)
	}
}
