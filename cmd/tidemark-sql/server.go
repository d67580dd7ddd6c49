package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/command"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/server"
)

func newServerCommand() *cobra.Command {
	var cfg server.Config
	var brokers string
	cmd := &cobra.Command{
		Use:   "server",
		Short: "Run one data server, which holds Parquet files and runs its part of each statement",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if brokers != "" {
				if cfg.Kafka, err = kafka.NewClient(brokers, os.Getenv); err != nil {
					return fmt.Errorf("--kafka: %w", err)
				}
				defer cfg.Kafka.Close()
			}
			paceCollector(25) // Columns have no pointers in them, so a collection is cheap and headroom is not.
			return server.Run(cmd.Context(), cfg)
		},
	}
	// As on other servers, that is about a tenth of the default timeout, which for a statement is a minute.
	cfg.MaxWait = 5 * time.Second
	command.AddServerFlags(cmd, &cfg.Config)
	cmd.Flags().IntVar(&cfg.Workers, "workers", 0, "requests to run at once (default: one for each core)")
	cmd.Flags().StringVar(&cfg.Streams, "streams", "", "folder of the JSON Lines files that growing segments follow")
	cmd.Flags().StringVar(&brokers, "kafka", "", "HOST:PORT,HOST:PORT of the Kafka cluster whose topics growing segments follow; the help of ingest says how to sign in")
	addMemoryFlag(cmd, &cfg.Memory)
	cmd.Flags().IntVar(&cfg.Threads, "threads", 1, "most threads for one large statement; more speed up large aggregates, and delay dashboards beside them")
	cmd.Flags().Var((*size)(&cfg.ColumnMemory), "column-memory", "most memory, beside --memory, for the decoded columns that the scan reads (default: half of --memory)")
	cmd.Flags().Lookup("column-memory").DefValue = ""
	cmd.Flags().Var((*size)(&cfg.PartialMemory), "partial-memory", "most memory, beside --memory, for sealed segments' partial results (default: a sixteenth of --memory)")
	cmd.Flags().Lookup("partial-memory").DefValue = ""
	cmd.Flags().BoolVar(&cfg.NoPartials, "no-partials", false, "keep no partial results, as for a comparison in which no system may cache results")
	return cmd
}
