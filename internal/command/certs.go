package command

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/netx"
)

func init() { register("", newCertsCommand) }

func newCertsCommand() *cobra.Command {
	var (
		out      string
		hosts    []string
		validFor time.Duration
	)
	cmd := &cobra.Command{
		Use:   "certs",
		Short: "Make certificates for a trial: one folder each for nodes, writers and readers",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := netx.WriteTrialCerts(out, hosts, validFor); err != nil {
				return err
			}
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "Give one of these to --tls-dir: %[1]s/node, %[1]s/writer, %[1]s/reader\n", out)
			return err
		},
	}
	cmd.Flags().StringVar(&out, "out", "certs", "folder to write")
	cmd.Flags().StringSliceVar(&hosts, "hosts", nil, "names and addresses of the nodes' machines, besides loopback")
	cmd.Flags().DurationVar(&validFor, "valid-for", 90*24*time.Hour, "how long the certificates last")
	return cmd
}
