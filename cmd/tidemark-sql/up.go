package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/command"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/sql/mirror"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/sql/tenant"
)

func newUpCommand() *cobra.Command {
	opts := cluster.Options{SQL: true, Balancer: true}
	cmd := &cobra.Command{
		Use:   "up --dir DIR --data FOLDER_OR_S3_URL",
		Short: "Answer SQL over Parquet files, from a whole cluster on this machine",
		Long: "Run a whole cluster in the foreground, each node a process on a loopback port, and load a table\n" +
			"from each subfolder of --data. It then follows Iceberg and Delta tables, and those that have a manifest,\n" +
			"_tidemark.json, or are declared --append-only. Any other changes when you run `tidemark-sql sync`.\n\n" +
			"DIR/cluster.json appears once everything is loaded and ready. Ctrl-C stops every\n" +
			"node, and the same DIR resumes the same nodes and URLs.",
		Example: "  tidemark-sql up --dir trial --data lake --time events=ts",
		Args:    cobra.NoArgs,
	}
	data, up := addDataFlags(cmd), command.AddUpFlags(cmd, &opts)
	up.Count(&opts.Servers, "servers", 4, "data servers")
	up.Count(&opts.Routers, "gateways", 1, "gateways")
	keys := cmd.Flags().String("token-keys", "", tokenKeysHelp)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := data.config()
		switch {
		case err != nil:
			return err
		case opts.Servers < 1 || opts.Routers < 1:
			return errors.New("--servers and --gateways must be at least 1")
		case source.Lists(cfg.Data, opts.Dir):
			return errors.New("--dir is inside --data, so the servers' copies would be taken for more data: choose another")
		}
		if *keys != "" {
			if _, err := tenant.NewVerifier(*keys, tenant.DefaultAudience); err != nil {
				return err
			}
			opts.RouterFlags = append(opts.RouterFlags, "--token-keys="+*keys)
		}
		// A cluster that has tables can serve them while their folder is away.
		if !cluster.Exists(opts.Dir) {
			if err := cfg.Check(cmd.Context()); err != nil {
				return err
			}
		}
		var m *mirror.Mirror
		opts.Load = func(ctx context.Context, c *cluster.Cluster) error {
			cfg.Store, cfg.Moved = c.Store(), true
			cfg.Store.Writer = "sync:up"
			m = mirror.New(cfg)
			return firstPass(ctx, m, cfg, opts.Progress)
		}
		return up.Run(func(c *cluster.Cluster) {
			greet(cmd, c.Manifest(), opts.Dir)
			m.Watch(cmd.Context())
		})
	}
	return cmd
}

// firstPass fails only for a mistake in the flags, or if there is no table to serve. A later pass may mend anything else.
func firstPass(ctx context.Context, m *mirror.Mirror, cfg mirror.Config, progress func(string)) error {
	results, failure := m.Start(ctx)
	for _, result := range results {
		progress(result.String())
	}
	view, err := cfg.Store.Cluster(ctx)
	switch {
	case err != nil:
		return err
	case len(view.Tables) == 0 && failure == nil:
		return fmt.Errorf("%s has no Parquet files in any table's folder", cfg.Data.URI(""))
	case len(view.Tables) == 0, errors.As(failure, new(mirror.FlagsError)):
		return failure
	case failure != nil:
		progress("NOT SYNCED: " + cli.Failure(failure))
	}
	return nil
}

func greet(cmd *cobra.Command, m cluster.Manifest, dir string) {
	cmd.PrintErrf("\nSQL            psql '%s'\nSQL over HTTP  curl %s/v1/sql -d '{\"sql\":\"SELECT 1\"}'\nStatus page    %s/\n\nTry `tidemark-sql status --dir %s`. Ctrl-C stops the cluster.\n",
		m.Gateways[0].Postgres, m.Gateways[0].URL, m.Stores[0].URL, dir)
}
