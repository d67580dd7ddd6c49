package command

import (
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/lab/stub"
)

func init() { register("lab", newStubsCommand) }

func newStubsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "stubs NAME=HOST:PORT...", Short: "Run many stubs in one process", Args: cobra.MinimumNArgs(1)}
	shared := stub.Config{Shares: true}
	f := cmd.Flags()
	f.StringVar(&shared.Dir, "dir", "", "folder for the stubs' folders")
	f.StringVar(&shared.Identity, "identity", "", "the store's identity")
	f.StringSliceVar(&shared.Stores, "stores", nil, "the members' URLs, separated by commas")
	f.BoolVar(&shared.Insecure, "insecure", false, "allow listening beyond loopback without TLS")
	f.BoolVar(&shared.Unsynced, "unsynced", false, "confirm loads without a sync, which a loss of power would expose")
	zone, model := f.String("zone", "", "their zone label"), f.String("work", "", "as for the command server")
	everywhere := f.Bool("everywhere", false, "listen on every address of this machine, and not only on HOST")
	for _, name := range []string{"dir", "identity", "stores"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		group, ctx := errgroup.WithContext(cmd.Context())
		for _, arg := range args {
			group.Go(func() error {
				cfg := shared
				cfg.Name, cfg.Advertise, _ = strings.Cut(arg, "=")
				_, port, err := net.SplitHostPort(cfg.Advertise)
				if err != nil {
					return fmt.Errorf("%q is not like NAME=HOST:PORT", arg)
				}
				if cfg.Listen = cfg.Advertise; *everywhere {
					cfg.Listen = net.JoinHostPort("0.0.0.0", port)
				}
				if *zone != "" {
					cfg.Attrs = map[string]string{"zone": *zone}
				}
				cfg.Dir, cfg.Logger = filepath.Join(shared.Dir, cfg.Name), slog.With("stub", cfg.Name)
				return runStub(ctx, cfg, *model)
			})
		}
		return group.Wait()
	}
	return cmd
}
