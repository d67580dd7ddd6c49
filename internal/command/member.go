package command

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/store/consensus"
)

func init() {
	register("", newInitCommand)
	register("", func() *cobra.Command {
		return &cobra.Command{Use: "member", Short: "List, add, remove or replace the store's members"}
	})
	register("member", newMemberListCommand)
	register("member", newMemberAddCommand)
	register("member", newMemberRemoveCommand)
	register("member", newMemberReplaceCommand)
}

func newInitCommand() *cobra.Command {
	var dir, name, identity string
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Mark a folder as that of a founding member of a new store",
		Long: "Mark a folder as that of a founding member of a new store.\n\n" +
			"Run it once for each member, with the same identity, before the first start. Never put it\n" +
			"in a start-up script: an unmarked empty folder is how a lost disk is recognised.",
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return consensus.Init(dir, name, identity) },
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the member's folder")
	cmd.Flags().StringVar(&name, "name", "", "the member's name")
	cmd.Flags().StringVar(&identity, "identity", "", "the store's identity: any name that no other store of yours has had")
	return cmd
}

// addMemberFlags returns a function that tries ask on each member until one
// succeeds. need is the role whose credentials a local cluster lends.
func addMemberFlags(cmd *cobra.Command, need netx.Role) func(ask func(ctx context.Context, c *http.Client, base string) error) error {
	s := addClusterFlags(cmd)
	return func(ask func(context.Context, *http.Client, string) error) error {
		if err := s.connect(cmd.Context(), need); err != nil {
			return err
		}
		var failures []error
		for _, base := range s.store.URLs {
			err := consensus.WhileAnswering(cmd.Context(), s.http, base, func(ctx context.Context) error {
				if err := s.store.CheckMember(ctx, base); err != nil {
					return err
				}
				return ask(ctx, s.http, base)
			})
			if err == nil {
				return nil
			}
			failures = append(failures, err)
		}
		return errors.Join(failures...)
	}
}

func newMemberListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "Show each member's state, and why any is waiting", Args: cobra.NoArgs}
	anyMember := addMemberFlags(cmd, netx.Read)
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var all []consensus.Info
		if err := anyMember(func(ctx context.Context, c *http.Client, base string) (err error) {
			all, err = consensus.List(ctx, c, base)
			return err
		}); err != nil {
			return err
		}
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(all)
		}
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NAME\tSTATE\tEPOCH\tURL\tPEER URL\tWHY")
		for _, m := range all {
			if m.Leader {
				m.State = "leader"
			}
			fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\n", m.Name, m.State, m.Epoch, m.URL, m.PeerURL, m.Waiting)
		}
		return table.Flush()
	}
	return cmd
}

func addAddressFlags(cmd *cobra.Command) *consensus.Address {
	a := new(consensus.Address)
	cmd.Flags().StringVar(&a.URL, "url", "", "the new member's URL")
	cmd.Flags().StringVar(&a.PeerURL, "peer-url", "", "the new member's URL for consensus traffic")
	return a
}

func newMemberAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME",
		Short: "Add a member to the running store",
		Long: "Add a member to the running store, and wait until it has caught up.\n\n" +
			"Start it first, with an empty folder, without init, and with itself and the others in\n" +
			"--members and --peers. Every other member must be ready.",
		Args: cobra.ExactArgs(1),
	}
	anyMember, at := addMemberFlags(cmd, netx.Write), addAddressFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := anyMember(func(ctx context.Context, c *http.Client, base string) error {
			return consensus.Add(ctx, c, base, args[0], *at)
		}); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s is a member, and has caught up.\n"+
			"Add it to every node's --members, --peers and --stores before its next start.\n", args[0])
		return nil
	}
	return cmd
}

func newMemberRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a member from the running store",
		Long:  "Remove a member from the running store.\n\nIt may be running or dead. Every other member must be ready, and three must remain.",
		Args:  cobra.ExactArgs(1),
	}
	anyMember := addMemberFlags(cmd, netx.Write)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := anyMember(func(ctx context.Context, c *http.Client, base string) error {
			return consensus.Remove(ctx, c, base, args[0])
		}); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s is no longer a member. Stop it, and take it out of every node's --members, --peers and --stores.\n", args[0])
		return nil
	}
	return cmd
}

func newMemberReplaceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace NAME",
		Short: "Give a stopped member's seat to a machine at a new address",
		Long: "Give a stopped member's seat to a machine at a new address.\n\n" +
			"A member that keeps its address needs no command: start it with an empty folder.",
		Args: cobra.ExactArgs(1),
	}
	anyMember := addMemberFlags(cmd, netx.Write)
	to := addAddressFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := anyMember(func(ctx context.Context, c *http.Client, base string) error {
			return consensus.Replace(ctx, c, base, args[0], *to)
		}); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s is now expected at %s. Start it with an empty folder, without init.\n"+
			"Put the new URLs in every node's --members, --peers and --stores before its next start.\n", args[0], to.URL)
		return nil
	}
	return cmd
}
