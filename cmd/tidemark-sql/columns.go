package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/command"
	"github.com/tidemark/tidemark/internal/sql/mirror"
	"github.com/tidemark/tidemark/internal/sql/stream"
)

func newColumnsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "columns TABLE STREAM_FILE",
		Short:   "Give a table the columns that a stream's first line names",
		Example: "  tidemark-sql columns --dir trial clicks streams/clicks-0.jsonl --time ts",
		Args:    cobra.ExactArgs(2),
	}
	time := cmd.Flags().String("time", "", "column that segments' ranges are of; an integer may have a unit, as in ts:us")
	key := cmd.Flags().String("key", "", "column that segments' partitions are of")
	return command.Writer(cmd, func(ctx context.Context, store *client.Store, show command.Print) error {
		table, path := cmd.Flags().Arg(0), cmd.Flags().Arg(1)
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		first, err := stream.At(file, 0)
		if err != nil {
			return fmt.Errorf("%q: %w", path, err)
		}
		bounds := timeBounds(*time)
		bounds.Key = *key
		version, err := mirror.Declare(ctx, store, table, first.Columns, bounds)
		if err != nil {
			return err
		}
		return show(map[string]uint64{"version": version}, fmt.Sprintf("table %q has %d columns at version %d\n", table, len(first.Columns), version))
	})
}
