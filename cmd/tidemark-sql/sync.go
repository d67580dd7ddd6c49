package main

import (
	"cmp"
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/command"
	"github.com/tidemark/tidemark/internal/sql/mirror"
)

func newSyncCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sync --data FOLDER_OR_S3_URL",
		Short: "Make tables equal to folders of Parquet files",
		Long: "Make tables equal to folders of Parquet files. Each table changes in one version, or not at all:\n" +
			"a listing that fails, or a file that cannot be read, leaves that table as it was.\n\n" +
			"One run is your word that no job is under way. --watch follows only an Iceberg or Delta table,\n" +
			"and a folder that has a manifest, _tidemark.json, or is declared --append-only.\n\n" +
			"It can be killed at any time, and several can run at once with the same flags.",
		Example: "  tidemark-sql sync --dir trial --data lake --time events=ts\n" +
			"  tidemark-sql sync --stores store-0:7400 --data s3://lake/events --table events --watch --append-only events",
		Args: cobra.NoArgs,
	}
	data := addDataFlags(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("data"))
	watch := cmd.Flags().Bool("watch", false, "keep going until stopped")
	unwatch := cmd.Flags().Bool("unwatch", false, "also record that no --watch is meant to follow these tables any more")
	cmd.MarkFlagsMutuallyExclusive("watch", "unwatch")
	return command.Writer(cmd, func(ctx context.Context, store *client.Store, show command.Print) error {
		cfg, err := data.config()
		if err != nil || cfg.Data == nil {
			return cmp.Or(err, errNoData)
		}
		cfg.Store, cfg.Unwatch = store, *unwatch
		store.Writer = "sync:" + store.Writer
		m := mirror.New(cfg)
		if *watch {
			if err := m.CheckWatch(ctx); err != nil {
				return err
			}
			m.Watch(ctx)
			return nil
		}
		results, err := m.Once(ctx)
		for _, result := range results {
			err = errors.Join(err, show(result, result.String()+"\n"))
		}
		return err
	})
}
