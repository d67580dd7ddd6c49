package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"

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
			"_tidemark.json, or are declared --append-only. Any other changes when you run `tidemark-sql sync`.\n" +
			"Each --kafka topic is a table too, as with `tidemark-sql ingest`.\n\n" +
			"DIR/cluster.json appears once everything is loaded and ready. Ctrl-C stops every\n" +
			"node, and the same DIR resumes the same nodes and URLs.",
		Example: "  tidemark-sql up --dir trial --data lake --time events=ts\n  tidemark-sql up --dir trial --kafka localhost:9092/clicks",
		Args:    cobra.NoArgs,
	}
	data, up := addDataFlags(cmd), command.AddUpFlags(cmd, &opts)
	fromKafka := addTopicFlags(cmd, " (default DIR/sealed)")
	cmd.MarkFlagsOneRequired("data", "kafka")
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
		case cfg.Data == nil && fromKafka.kafka == nil:
			return errNoData
		case cfg.Data != nil && source.Lists(cfg.Data, opts.Dir):
			return errors.New("--dir is inside --data, so the servers' copies would be taken for more data: choose another")
		}
		fromKafka.sealTo = cmp.Or(fromKafka.sealTo, filepath.Join(opts.Dir, "sealed"))
		topics, err := fromKafka.topics(cfg.Bounds)
		if err != nil {
			return err
		}
		defer topics.close()
		if err := topics.checkBeside(cfg); err != nil {
			return err
		}
		if topics.brokers != "" {
			opts.ServerFlags = append(opts.ServerFlags, "--kafka="+topics.brokers)
		}
		if *keys != "" {
			if _, err := tenant.NewVerifier(*keys, tenant.DefaultAudience); err != nil {
				return err
			}
			opts.RouterFlags = append(opts.RouterFlags, "--token-keys="+*keys)
		}
		// A cluster that has tables can serve them while their folder is away.
		if cfg.Data != nil && !cluster.Exists(opts.Dir) {
			if err := cfg.Check(cmd.Context()); err != nil {
				return err
			}
		}
		var m *mirror.Mirror
		opts.Load = func(ctx context.Context, c *cluster.Cluster) error {
			store := c.Store()
			store.Writer = "ingest:up"
			if err := topics.start(ctx, store); err != nil || cfg.Data == nil {
				return err
			}
			cfg.Store, cfg.Moved = c.Store(), true
			cfg.Store.Writer = "sync:up"
			m = mirror.New(cfg)
			return firstPass(ctx, m, cfg, opts.Progress)
		}
		return up.Run(func(c *cluster.Cluster) {
			greet(cmd, c.Manifest(), opts.Dir)
			var watching sync.WaitGroup
			if m != nil {
				watching.Go(func() { m.Watch(cmd.Context()) })
			}
			topics.run(cmd.Context())
			watching.Wait()
		})
	}
	return cmd
}

// checkBeside refuses flags that do not go with the data's.
func (all *topics) checkBeside(data mirror.Config) error {
	if data.Data == nil {
		for table := range data.Bounds {
			return fmt.Errorf("a flag names the table %q, which no --kafka gives", table)
		}
		return nil
	}
	for _, cfg := range all.configs {
		if sealed := cfg.Folder.URI(""); source.Lists(data.Data, sealed) || strings.HasPrefix(sealed, "s3://") && strings.HasPrefix(sealed, data.Data.URI("")) {
			return errors.New("--seal-to is inside --data, so its files would be taken for more data: choose another")
		}
	}
	return nil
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
