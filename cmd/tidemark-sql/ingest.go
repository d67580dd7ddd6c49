package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/command"
	"github.com/tidemark/tidemark/internal/sql/ingest"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/mirror"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/sql/stream"
)

func newIngestCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ingest --kafka BROKER/TOPIC --seal-to FOLDER_OR_S3_URL",
		Short: "Keep tables equal to Kafka topics of JSON",
		Long: "Make a table of each topic, and keep going: seal its rows to Parquet, and follow new partitions and fields.\n" +
			"Servers read the topic themselves, so each needs --kafka BROKER, and must be able to read --seal-to.\n\n" +
			"It can be killed at any time, and several can run at once with the same flags.\n\n" + kafka.EnvironmentHelp,
		Example: "  tidemark-sql ingest --stores store-0:7400 --kafka kafka-0:9092/clicks --seal-to s3://lake/topics --time clicks=ts",
		Args:    cobra.NoArgs,
	}
	flags := addTopicFlags(cmd, "")
	times := cmd.Flags().StringArray("time", nil, timeHelp)
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("kafka"), cmd.MarkFlagRequired("seal-to")))
	return command.Writer(cmd, func(ctx context.Context, store *client.Store, _ command.Print) error {
		bounds, err := (&dataFlags{times: *times}).boundsByTable()
		if err != nil {
			return err
		}
		topics, err := flags.topics(bounds)
		if err != nil {
			return err
		}
		defer topics.close()
		for table := range bounds {
			return fmt.Errorf("--time: no --kafka gives a table %q", table)
		}
		store.Writer = "ingest:" + store.Writer
		if err := topics.start(ctx, store); err != nil {
			return err
		}
		topics.run(ctx)
		return nil
	})
}

// topicFlags say which topics are which tables.
type topicFlags struct {
	kafka, types []string
	sealTo       string
	sealBytes    int64
	sealAge      time.Duration
}

func addTopicFlags(cmd *cobra.Command, sealDefault string) *topicFlags {
	t, flags := &topicFlags{sealBytes: 128 << 20}, cmd.Flags()
	flags.StringArrayVar(&t.kafka, "kafka", nil, "BROKER/TOPIC of JSON to be a table, or TABLE=BROKER,BROKER/TOPIC")
	flags.StringArrayVar(&t.types, "types", nil, `TABLE={"COLUMN":"TYPE"} for columns of a topic whose types should not be inferred`)
	flags.StringVar(&t.sealTo, "seal-to", "", "folder, or s3://BUCKET/PREFIX, that gets a subfolder of Parquet files for each topic's table"+sealDefault)
	flags.Var((*size)(&t.sealBytes), "seal-size", "seal a partition once it has this much JSON")
	flags.DurationVar(&t.sealAge, "seal-age", 10*time.Minute, "seal a partition once it has had records for this long")
	return t
}

// topics are all of one Kafka cluster.
type topics struct {
	brokers string
	kafka   *kafka.Client
	configs []ingest.Config
	started []*ingest.Ingester
}

var topicFlag = regexp.MustCompile(`^(?:([^=]+)=)?([^=/@]+)/([\w.-]+)$`)

// topics takes their tables out of bounds.
func (t *topicFlags) topics(bounds map[string]mirror.Bounds) (all *topics, err error) {
	all = new(topics)
	types, err := columnsByTable("--types", t.types)
	if err != nil {
		return nil, err
	}
	for _, text := range t.kafka {
		parts := topicFlag.FindStringSubmatch(text)
		switch {
		case parts == nil: // It is not quoted, since it may have a password.
			return nil, errors.New("--kafka must be like localhost:9092/clicks, or TABLE=HOST:PORT,HOST:PORT/TOPIC")
		case all.brokers != "" && all.brokers != parts[2]:
			return nil, errors.New("each --kafka must name the same brokers, since servers read one Kafka cluster")
		}
		all.brokers = parts[2]
		table := cmp.Or(parts[1], strings.NewReplacer(".", "_", "-", "_").Replace(parts[3]))
		if slices.ContainsFunc(all.configs, func(other ingest.Config) bool { return other.Table == table }) {
			return nil, fmt.Errorf("--kafka: table %q is given twice", table)
		}
		cfg, err := t.config(table, parts[3], types[table], bounds[table])
		if err != nil {
			return nil, err
		}
		all.configs = append(all.configs, cfg)
		delete(types, table)
		delete(bounds, table)
	}
	for table := range types {
		return nil, fmt.Errorf("--types: no --kafka gives a table %q", table)
	}
	if all.brokers != "" {
		all.kafka, err = kafka.NewClient(all.brokers, os.Getenv)
	}
	return all, err
}

func (t *topicFlags) config(table, topic, types string, bounds mirror.Bounds) (ingest.Config, error) {
	cfg := ingest.Config{Topic: topic, Table: table, Time: bounds, SealBytes: t.sealBytes, SealAge: t.sealAge, Logger: slog.Default()}
	folder, err := source.At(t.sealTo)
	switch {
	case err != nil:
		return cfg, fmt.Errorf("--seal-to: %w", err)
	case t.sealBytes <= 0 || t.sealAge <= 0:
		return cfg, errors.New("--seal-size and --seal-age must be above zero")
	case bounds.Key != "" || bounds.Columns != "":
		return cfg, fmt.Errorf("table %q is a topic's, so it takes neither --key nor --bounds", table)
	}
	cfg.Folder = folder.Sub(table)
	if types != "" {
		header, err := stream.ParseHeader([]byte(types))
		if err != nil {
			return cfg, fmt.Errorf(`--types must be like %s={"ts":"TIMESTAMP"}: %w`, table, err)
		}
		cfg.Types = header.Columns
	}
	return cfg, nil
}

// start returns once every table exists.
func (all *topics) start(ctx context.Context, store *client.Store) error {
	mirror.AwaitLoads(store)
	for _, cfg := range all.configs {
		cfg.Store, cfg.Kafka = store, all.kafka
		in, err := ingest.New(cfg)
		if err != nil {
			return err
		}
		all.started = append(all.started, in)
		if err := in.Start(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (all *topics) run(ctx context.Context) {
	var running sync.WaitGroup
	for _, in := range all.started {
		running.Go(func() { in.Run(ctx) })
	}
	running.Wait()
}

func (all *topics) close() {
	for _, in := range all.started {
		in.Close()
	}
	if all.kafka != nil {
		all.kafka.Close()
	}
}
