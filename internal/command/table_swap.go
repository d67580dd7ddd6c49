package command

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/hybrid/swap"
	"github.com/tidemark/tidemark/internal/importer"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/plan"
)

func init() {
	register("table", newTableSwapCommand)
	register("table", newTableConvertCommand)
	register("table", func() *cobra.Command {
		return &cobra.Command{Use: "cover", Hidden: true, DisableFlagParsing: true, RunE: func(*cobra.Command, []string) error {
			return errors.New(hybrid.Removed("this command"))
		}}
	})
}

func newTableSwapCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "swap TABLE",
		Short: "Replace a period of a hybrid table by history that was built apart",
		Long: "Replace a period of a hybrid table by history that was built apart, in one version.\n" +
			"The segments that give way may have late rows that the new history lacks, so they\n" +
			"move to a side table, which stays until you drop it. A row that comes later is read,\n" +
			"with a warning in SQL, since the new history may have it too.\n" +
			"Times are epoch milliseconds or RFC 3339.",
		Example: "  tidemark table swap --dir trial sales --start 2027-01-04T00:00:00Z --end 2027-01-05T00:00:00Z \\\n" +
			"    --from-table day4",
		Args: arguments("TABLE"),
	}
	var order swap.Swap
	timeFlag(cmd, "start", "the `time` at which the period starts", func(at int64) { order.Period.Start = at })
	timeFlag(cmd, "end", "the `time` before which it ends", func(at int64) { order.Period.End = at })
	cmd.Flags().StringVar(&order.From, "from-table", "", "the `table` that has the new history, and that goes")
	cmd.Flags().BoolVar(&order.FewerRows, "fewer-rows", false, "let the new history have fewer rows than the period has now, as after removing duplicates")
	file := cmd.Flags().String("from-file", "", "a `file` of add ops that has the new history, as for apply")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("start"), cmd.MarkFlagRequired("end")))
	cmd.MarkFlagsOneRequired("from-table", "from-file")
	cmd.MarkFlagsMutuallyExclusive("from-table", "from-file")
	return swapCommand(cmd, "Swapped", &order.Terms, func() (_ swap.Maker, err error) {
		if *file != "" {
			order.Lines, err = readAdds(*file)
		}
		return order, err
	})
}

func newTableConvertCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "convert TABLE",
		Short: "Convert a hybrid table that an earlier release parted by time",
		Long: "Convert a hybrid table that an earlier release parted by time, in one version. Both\n" +
			"halves are then read whole. What queries did not read moves to side tables, which\n" +
			"stay until you drop them: the live half before the boundary, and the history after it.",
		Example: "  tidemark table convert --dir trial sales --dry-run",
		Args:    arguments("TABLE"),
	}
	var order swap.Conversion
	timeFlag(cmd, "at", "a later `time` than the boundary, before which the history has every row", func(at int64) { order.At = &at })
	cmd.Flags().BoolVar(&order.TimelessApart, "timeless-apart", false, "say that no row with no time is in both halves, which a SQL table needs")
	return swapCommand(cmd, "Converted", &order.Terms, func() (swap.Maker, error) { return order, nil })
}

func timeFlag(cmd *cobra.Command, name, usage string, set func(int64)) {
	cmd.Flags().Func(name, usage, func(text string) error {
		at, err := plan.ParseTime(text)
		set(at)
		return err
	})
}

// swapCommand gives cmd the flags of some terms, and has it make the change that order then returns.
func swapCommand(cmd *cobra.Command, done string, terms *swap.Terms, order func() (swap.Maker, error)) *cobra.Command {
	cmd.Flags().Uint64("committed-since", 0, "")
	cobra.CheckErr(cmd.Flags().MarkHidden("committed-since")) // It has no effect. A notice of that would spoil --json.
	cmd.Flags().StringArrayVar(&terms.Keep, "keep", nil, "a `segment` that shares no row with the other half as this leaves it, and so stays and is read whole; may repeat")
	cmd.Flags().BoolVar(&terms.Force, "force", false, "pass the store's guards of last copies")
	dryRun := cmd.Flags().Bool("dry-run", false, "say what would move or what is in the way, and change nothing")
	return clientCommand(cmd, netx.Write, untimed, func(ctx context.Context, s *session, args []string) error {
		terms.Table = args[0]
		maker, err := order()
		if err != nil {
			return err
		}
		if *dryRun {
			draft, err := maker.Change(ctx, s.store)
			if err != nil {
				return err
			}
			return s.print(draft.Report, swapText("Nothing is in the way of", args[0], draft.Report))
		}
		s.store.GiveUp = swap.FailsToLoad
		report, err := swap.Commit(ctx, s.store, maker)
		if err != nil {
			return err
		}
		return s.print(report, swapText(done, args[0], report))
	})
}

func swapText(done, table string, r swap.Report) string {
	text := fmt.Sprintf("%s %s at version %d.\n", done, cli.Name(table), r.Version)
	if r.Added > 0 {
		text += fmt.Sprintf("New segments of its history: %d.\n", r.Added)
	}
	for _, side := range r.Aside {
		text += fmt.Sprintf("Segments set aside from %s: %d, in %s. They may have rows that no other table has.\n", cli.Name(side.Of), side.Segments, cli.Name(side.Table))
	}
	return text
}

// readAdds returns the segments of a file that only adds some.
func readAdds(path string) (lines []client.Segment, _ error) {
	changes, err := importer.ReadChanges(path)
	if err != nil {
		return nil, err
	}
	for _, change := range changes {
		for _, op := range change.Ops {
			if op.Op != client.OpAdd {
				return nil, fmt.Errorf("%s has an op %q, and may only have add ops", path, op.Op)
			}
			lines = append(lines, op.Segment)
		}
	}
	return lines, nil
}
