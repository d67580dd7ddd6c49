package command

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/store/backup"
	"github.com/tidemark/tidemark/internal/store/consensus"
)

func init() {
	register("", newBackupCommand)
	register("", newRestoreCommand)
	register("", newRecoverCommand)
}

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "backup FILE", Short: "Save the store's head to a file, and check it", Args: cobra.ExactArgs(1)}
	anyMember := addMemberFlags(cmd, netx.Read)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return anyMember(func(ctx context.Context, c *http.Client, base string) error {
			b, err := backup.Take(ctx, c, base, args[0])
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "Saved version %d of store %s to %s.\n", b.Version, b.Identity, args[0])
			}
			return err
		})
	}
	return cmd
}

// epochFlags are those of the two commands that start a new epoch.
type epochFlags struct {
	backup.Options
	dir     string
	json    bool
	network *networkFlags
}

func addEpochFlags(cmd *cobra.Command) *epochFlags {
	f := &epochFlags{network: addClientNetworkFlags(cmd)}
	cmd.Flags().StringVar(&f.dir, "dir", "", "the folder of a stopped member")
	cmd.Flags().StringSliceVar(&f.Routers, "routers", nil, "URLs of routers to compare with and roll forward from")
	cmd.Flags().StringSliceVar(&f.Servers, "servers", nil, "URLs of servers to compare with, beside those in the placement")
	cmd.Flags().BoolVar(&f.NoRollForward, "no-roll-forward", false, "undo later changes even though a router, or the log that a restore replaces, still has them")
	cmd.Flags().Uint64Var(&f.Discard, "discard", 0, "the last version to give up, as a refusal names it: that of this member's log, a router or an external etcd")
	cmd.Flags().BoolVar(&f.Overrule, "overrule", false, "go on without a member's report, or a router's status or trail")
	cmd.Flags().StringSliceVar(&f.Founders, "founders", nil, "names of a majority of members, all of which will be up for the first start")
	cmd.Flags().Uint64Var(&f.Above, "above", 0, "the last version that the store is known to have issued; without it, the command refuses and names the highest in sight")
	cmd.Flags().StringSliceVar(&f.LostRouters, "lost-routers", nil, "URLs of routers that are gone, though a proxy takes their connections")
	cmd.Flags().BoolVar(&f.DryRun, "dry-run", false, "compare and report, but change nothing")
	cmd.Flags().BoolVar(&f.json, "json", false, "print the whole report as JSON")
	return f
}

// inFolder calls do with the member's folder, which a dry run only inspects.
func inFolder[R any](f *epochFlags, name, identity string, do func(*consensus.Offline) (*R, error)) (*R, error) {
	open := consensus.OpenOffline
	if f.DryRun {
		open = consensus.InspectOffline
	}
	at, err := open(f.dir, name, identity)
	if err != nil {
		return nil, err
	}
	result, err := do(at)
	if result != nil && err != nil && f.DryRun {
		err = fmt.Errorf("the real run would be refused: %w", err)
	}
	return result, errors.Join(err, at.Close())
}

// run starts an epoch, and prints its report. next says what the operator does then.
func (f *epochFlags) run(cmd *cobra.Command, name, identity string, next func(epoch uint64) string, start func(*consensus.Offline) (*backup.Report, error)) (err error) {
	if f.Network, err = f.network.open(cmd.Context()); err != nil {
		return err
	}
	report, err := inFolder(f, name, identity, func(at *consensus.Offline) (*backup.Report, error) {
		name = at.Name
		return start(at)
	})
	if report == nil {
		return err
	}
	out := cmd.OutOrStdout()
	if f.json {
		return errors.Join(json.NewEncoder(out).Encode(report), err)
	}
	if report.Print(out); f.DryRun {
		fmt.Fprintln(out, "Nothing was changed.")
	} else if err == nil {
		fmt.Fprintf(out, "%s now holds a new epoch, from version %d, which keeps version %d. %s\n", name, report.Epoch, report.Using, next(report.Epoch))
	}
	if len(report.Founders) > 0 && err == nil {
		fmt.Fprintf(out, "The first start needs all of %s.\n", strings.Join(report.Founders, ", "))
	}
	return err
}

// join moves a member to the epoch of a restore that was made on another.
func (f *epochFlags) join(cmd *cobra.Command, name string, epoch uint64) error {
	joining, err := inFolder(f, name, "", func(at *consensus.Offline) (*consensus.Joining, error) {
		return at.Join(cmd.Context(), epoch, f.Discard)
	})
	outcome := fmt.Sprintf("The member has joined epoch %d, and any log from before is set aside. Start it, without init.", epoch)
	if errors.Is(err, consensus.ErrUnused) {
		joining, err = &consensus.Joining{Epoch: epoch}, nil
		outcome = f.dir + " holds no member's data. A member that starts there joins by itself."
	} else if f.DryRun {
		outcome = "Nothing was changed."
	}
	switch {
	case joining != nil && f.json:
		return errors.Join(json.NewEncoder(cmd.OutOrStdout()).Encode(joining), err)
	case err == nil:
		fmt.Fprintln(cmd.OutOrStdout(), outcome)
	}
	return err
}

func afterRestore(epoch uint64) string {
	return fmt.Sprintf("Run `tidemark restore --join %d --dir DIR` for each other member that has a log. Then start them all, without init.", epoch)
}

func afterRecovery(uint64) string { return "Start it and the other members, without init." }

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore {FILE | --join EPOCH}",
		Short: "Start a new epoch of the store from a backup",
		Long: "Start a new epoch of the store from a backup.\n\n" +
			"Stop every member, and run this with the backup for one of them. Run it with --join for each of the\n" +
			"others, and start them all. Leave routers and servers running: the backup is rolled forward to the\n" +
			"latest version that a router holds, and any other difference is named.",
		Args: cobra.MaximumNArgs(1),
	}
	flags := addEpochFlags(cmd)
	name := cmd.Flags().String("name", "", "the member's name, if its folder is empty")
	join := cmd.Flags().Uint64("join", 0, "move this member to the epoch that a restore on another printed")
	for _, ofTheSeed := range []string{"routers", "servers", "no-roll-forward", "overrule", "founders", "above", "lost-routers"} {
		cmd.MarkFlagsMutuallyExclusive("join", ofTheSeed)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if (*join == 0) == (len(args) == 0) {
			return errors.New("give either a backup's file, or --join with the epoch that its restore printed")
		}
		if *join != 0 {
			return flags.join(cmd, *name, *join)
		}
		file, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer file.Close()
		b, err := backup.Read(file)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		return flags.run(cmd, *name, b.Identity, afterRestore, func(at *consensus.Offline) (*backup.Report, error) {
			return backup.Restore(cmd.Context(), at, b, flags.Options)
		})
	}
	return cmd
}

func newRecoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Start a new epoch of the store from one member's disk",
		Long: "Start a new epoch of the store from one member's disk.\n\n" +
			"Use it when members wait for another that will not return. Changes that only the lost\n" +
			"members had are lost too, unless a router given with --routers has them. Every other\n" +
			"member must be running, or be named in --founders or --lost.",
		Args: cobra.NoArgs,
	}
	flags := addEpochFlags(cmd)
	cmd.Flags().BoolVar(&flags.PreferRouter, "prefer-router", false, "where a router holds another history than this disk, keep the router's")
	cmd.Flags().StringSliceVar(&flags.Lost, "lost", nil, "names of the members whose disks are gone for good")
	cmd.MarkFlagsMutuallyExclusive("prefer-router", "no-roll-forward")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.run(cmd, "", "", afterRecovery, func(at *consensus.Offline) (*backup.Report, error) {
			return backup.Recover(cmd.Context(), at, flags.Options)
		})
	}
	return cmd
}
