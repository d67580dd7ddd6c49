package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"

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
	cmd.Flags().BoolVar(&f.NoRollForward, "no-roll-forward", false, "undo later changes even though a router still has them")
	cmd.Flags().BoolVar(&f.Overrule, "overrule", false, "where a reboot or a moved folder hides whether the store has served since, go by the machines' dates; also accept a date before the backup's, and go on without a member's report, or a router's status or trail")
	cmd.Flags().BoolVar(&f.DryRun, "dry-run", false, "compare and report, but change nothing")
	cmd.Flags().BoolVar(&f.json, "json", false, "print the whole report as JSON")
	return f
}

func (f *epochFlags) run(cmd *cobra.Command, name, identity string, start func(*consensus.Offline) (*backup.Report, error)) (err error) {
	if f.Network, err = f.network.open(cmd.Context()); err != nil {
		return err
	}
	at, err := consensus.OpenOffline(f.dir, name, identity)
	if err != nil {
		return err
	}
	report, err := start(at)
	err = errors.Join(err, at.Close())
	if report == nil {
		return err
	}
	if err != nil && f.DryRun {
		err = fmt.Errorf("the real run would be refused: %w", err)
	}
	out := cmd.OutOrStdout()
	if f.json {
		return errors.Join(json.NewEncoder(out).Encode(report), err)
	}
	if report.Print(out); f.DryRun {
		fmt.Fprintln(out, "Nothing was changed.")
	} else if err == nil {
		fmt.Fprintf(out, "%s now holds a new epoch, from version %d. Start it and the other members, without init.\n", at.Name, report.Epoch)
	}
	return err
}

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Start a new epoch of the store from a backup",
		Long: "Start a new epoch of the store from a backup.\n\n" +
			"Stop every member, run this for one of them, and start it before the others. Leave routers and\n" +
			"servers running: the backup is rolled forward to the latest version that a router holds, and any\n" +
			"other difference is named.",
		Args: cobra.ExactArgs(1),
	}
	flags := addEpochFlags(cmd)
	name := cmd.Flags().String("name", "", "the member's name, if its folder is empty")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer file.Close()
		b, err := backup.Read(file)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		return flags.run(cmd, *name, b.Identity, func(at *consensus.Offline) (*backup.Report, error) {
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
			"members had are lost too, unless a router given with --routers has them.",
		Args: cobra.NoArgs,
	}
	flags := addEpochFlags(cmd)
	cmd.Flags().BoolVar(&flags.PreferRouter, "prefer-router", false, "where a router holds another history than this disk, keep the router's")
	cmd.MarkFlagsMutuallyExclusive("prefer-router", "no-roll-forward")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.run(cmd, "", "", func(at *consensus.Offline) (*backup.Report, error) {
			return backup.Recover(cmd.Context(), at, flags.Options)
		})
	}
	return cmd
}
