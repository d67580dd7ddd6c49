package command

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/importer"
	"github.com/tidemark/tidemark/internal/netx"
)

func init() { register("", newApplyCommand) }

func newApplyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply [FILE]",
		Short: "Commit a change from a file or standard input",
		Long: "Commit a change from FILE or standard input, and print its version.\n\n" +
			"Bare ops, one after another or in an array, make one atomic change. Objects of the\n" +
			`form {"ops": [...]} are separate changes, committed in turn until one is refused.`,
		Example: `  echo '{"op":"add","table":"orders","segment":"s1","rows":52,"replicas":["server-000"]}' | tidemark apply --dir trial`,
		Args:    cobra.MaximumNArgs(1),
	}
	id := cmd.Flags().String("id", "", "a name for the change, so that running the command again changes nothing; give --base with it")
	base := cmd.Flags().Uint64("base", 0, "a version from before the first run with this id, and the same in every run")
	ifVersion := cmd.Flags().Uint64("if-version", 0, "refuse if a segment that it touches has changed since this version")
	force := cmd.Flags().Bool("force", false, "allow a change that shrinks a table sharply")
	return clientCommand(cmd, netx.Write, time.Minute, func(ctx context.Context, s *session, args []string) error {
		changes, err := importer.ReadChanges(append(args, importer.Stdin)[0])
		if err != nil {
			return err
		}
		if *id != "" && len(changes) > 1 {
			return errors.New(`--id names one change: give each of these its own "id"`)
		}
		for i, c := range changes {
			if c.Force = c.Force || *force; *id != "" {
				c.ID = *id
			}
			if cmd.Flags().Changed("base") {
				c.Base = base
			}
			if cmd.Flags().Changed("if-version") {
				c.IfVersion = ifVersion
			}
			err := s.commit(ctx, c.Change, "Applied "+cli.Count(len(c.Ops), "op"))
			if err != nil && i > 0 {
				return fmt.Errorf("%w; the %s before it stayed", c.Blame(err), cli.Count(i, "change"))
			} else if err != nil {
				return c.Blame(err)
			}
			if c.ID != "" && c.Base == nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "Change %q has no base, so such a change will be refused once the store has trimmed its log. Give it --base VERSION.\n", c.ID)
			}
		}
		return nil
	})
}
