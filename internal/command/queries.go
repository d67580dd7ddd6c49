package command

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/netx"
)

func init() {
	register("", newQueriesCommand)
	register("", newCancelCommand)
}

func newQueriesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "queries",
		Short: "List the running queries, and the latest slow ones",
		Long: "List the queries and SQL statements that routers are running, oldest first, and then the\n" +
			"latest slow ones. Give a request id to `why` or `cancel`.",
		Example:     "  tidemark queries --dir trial",
		Args:        cobra.NoArgs,
		Annotations: map[string]string{usesRouters: "yes"},
	}
	lines := cmd.Flags().Int("lines", 20, "the most lines of each kind")
	addTokenFlag(cmd)
	return clientCommand(cmd, netx.Read, 30*time.Second, func(ctx context.Context, s *session, _ []string) error {
		if *lines < 1 {
			return errors.New("--lines must be at least 1")
		}
		if err := s.findAllRouters(ctx); err != nil {
			return err
		}
		queries, err := cli.FindQueries(ctx, s.http, s.routers, "")
		if err != nil {
			return err
		}
		return s.print(queries, queries.List(*lines))
	})
}

func newCancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:         "cancel ID",
		Short:       "Cancel a running query or SQL statement",
		Long:        "Refuse the running queries that have this request id as `cancelled`, and stop their servers' work.",
		Example:     "  tidemark cancel --dir trial 5d1f03aa00000412",
		Args:        cobra.ExactArgs(1),
		Annotations: map[string]string{usesRouters: "yes"},
	}
	addTokenFlag(cmd)
	return clientCommand(cmd, netx.Write, 30*time.Second, func(ctx context.Context, s *session, args []string) error {
		if err := s.findAllRouters(ctx); err != nil {
			return err
		}
		if err := cli.Cancel(ctx, s.http, s.routers, args[0]); err != nil {
			return err
		}
		return s.print(map[string]bool{"cancelled": true}, fmt.Sprintf("Cancelled %s.\n", cli.Name(args[0])))
	})
}

// findAllRouters is for a command that must ask every router. A folder's list lacks gateways, and routers that were started by hand.
func (s *session) findAllRouters(ctx context.Context) error {
	if token := s.token(); token != "" {
		return s.askAsTenant(token)
	}
	if len(s.routers) == 0 || len(s.store.URLs) == 0 || s.cmd.Flags().Changed("routers") {
		return s.findRouters(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	known, _ := cli.ConnectedRouters(ctx, s.store) // While the store is away, the folder's own can still be asked.
	s.routers = append(s.routers, known...)
	slices.Sort(s.routers)
	s.routers = slices.Compact(s.routers)
	return nil
}
