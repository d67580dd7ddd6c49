package command

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/netx"
)

func init() {
	register("", newWhereCommand)
	register("", newDiffCommand)
	register("", newLogCommand)
}

func newWhereCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "where TABLE SEGMENT",
		Short: "Show where a segment is, and the latest changes to it",
		Args:  arguments("TABLE", "SEGMENT"),
	}
	at := addVersionFlag(cmd)
	return clientCommand(cmd, netx.Read, 30*time.Second, func(ctx context.Context, s *session, args []string) error {
		location, err := s.store.Locate(ctx, args[0], args[1], at())
		if err != nil {
			return err
		}
		return s.print(location, cli.Location(location))
	})
}

func newDiffCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "diff V1..V2",
		Short:   "Show what differs between two versions",
		Long:    "Show each segment, server and table that differs between V1 and V2, or the head if\nV2 is left out. Lines start with + (new), - (gone) or ~ (changed).",
		Example: "  tidemark diff --dir trial 120..135\n  tidemark diff --dir trial 120",
		Args:    arguments("V1..V2"),
	}
	return clientCommand(cmd, netx.Read, untimed, func(ctx context.Context, s *session, args []string) error {
		from, to, err := cli.ParseVersions(args[0])
		if err != nil {
			return err
		}
		stream, err := s.store.Diff(ctx, from, to)
		if err != nil {
			return err
		}
		return printStream(s.output, stream, cli.Difference)
	})
}

func newLogCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "log",
		Short: "List versions: when each was made, by whom, and what it changed",
		Args:  cobra.NoArgs,
	}
	after := cmd.Flags().Uint64("after", 0, "list every version later than this one")
	count := cmd.Flags().Uint64P("count", "n", 20, "without --after, how many of the latest versions to list")
	return clientCommand(cmd, netx.Read, untimed, func(ctx context.Context, s *session, _ []string) error {
		if !cmd.Flags().Changed("after") {
			view, err := s.store.Cluster(ctx)
			if err != nil {
				return err
			}
			*after = max(view.Oldest, view.Version-min(view.Version, *count))
		}
		stream, err := s.store.Log(ctx, *after)
		if err != nil {
			return err
		}
		return printStream(s.output, stream, cli.LogLine)
	})
}
