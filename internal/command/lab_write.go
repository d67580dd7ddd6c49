package command

import (
	"cmp"
	"encoding/json"
	"errors"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/run/writers"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

func init() { register("lab", newWriteCommand) }

func newWriteCommand() *cobra.Command {
	var o writers.Options
	var dir string
	cmd := &cobra.Command{
		Use:   "write (--dir D | --stores URLS [--routers URLS])",
		Short: "Load the store with single-segment changes from many writers, and check them",
		Long: "Load the store with single-segment changes from many writers, and check them.\n\n" +
			"It moves and drops segments that the store has, and adds more like them. It prints a JSON line\n" +
			"for each stretch on standard error, and one for the whole run on standard output.",
		Args: cobra.NoArgs,
	}
	f, nf := cmd.Flags(), addClientNetworkFlags(cmd)
	f.StringVar(&dir, "dir", "", "folder of a cluster run by tidemark up")
	f.StringSliceVar(&o.Stores, "stores", nil, "URLs of the members, in place of --dir")
	f.StringSliceVar(&o.Routers, "routers", nil, "URLs of routers at which to measure lag")
	f.Float64Var(&o.Rate, "rate", 6000, "changes a second")
	f.DurationVar(&o.Duration, "duration", time.Minute, "how long to write")
	f.IntVar(&o.Writers, "writers", 400, "most changes in flight")
	f.Uint64Var(&o.Seed, "seed", 1, "seed for arrivals and ops")
	f.DurationVar(&o.Every, "every", 10*time.Second, "length of a stretch")
	cmd.MarkFlagsOneRequired("dir", "stores")
	cmd.MarkFlagsMutuallyExclusive("dir", "stores")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if dir != "" {
			attached, err := cluster.Attach(dir)
			if err != nil {
				return err
			}
			manifest := attached.Manifest()
			o.Stores, o.Routers = cluster.URLs(manifest.Stores), cluster.URLs(manifest.Routers)
			if manifest.Certs != "" {
				nf.TLSDir = cmp.Or(nf.TLSDir, filepath.Join(manifest.Certs, "writer"))
			}
		}
		network, err := nf.open(cmd.Context())
		if err != nil {
			return err
		}
		o.HTTP = httpx.DialInTurn(network.HTTPClient(netx.Stores))
		o.Report = func(s writers.Stretch) { _ = json.NewEncoder(cmd.ErrOrStderr()).Encode(s) }
		total, err := writers.Run(cmd.Context(), o)
		if total.Changes == 0 {
			return err
		}
		return errors.Join(err, printLine(cmd, total))
	}
	return cmd
}
