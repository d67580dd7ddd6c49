package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/command"
	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/postgres"
	"github.com/tidemark/tidemark/internal/sql/tenant"
)

const tokenKeysHelp = "PEM file of public keys; SQL clients then need a token that is signed for one of them"

func newGatewayCommand() *cobra.Command {
	var cfg gateway.Config
	cmd := &cobra.Command{Use: "gateway", Short: "Run one gateway, which answers SQL through a router of its own", Args: cobra.NoArgs}
	flags := cmd.Flags()
	flags.StringVar(&cfg.Listen, "listen", "127.0.0.1:7430", "host:port for SQL over HTTP")
	postgresListen := flags.String("postgres-listen", "127.0.0.1:7432", "host:port for PostgreSQL's clients")
	keys := flags.String("token-keys", "", tokenKeysHelp)
	audience := flags.String("token-audience", tenant.DefaultAudience, "the aud claim that tokens must have")
	flags.DurationVar(&cfg.Timeout, "statement-timeout", time.Minute, "longest that a statement may take")
	flags.IntVar(&cfg.MaxStatements, "max-statements", 256, "most statements under way; more wait for up to a second, and are then refused")
	connections := flags.Int("max-client-connections", 256, "most PostgreSQL connections for tokens that name one client")
	flags.BoolVar(&cfg.NoScan, "no-scan", false, "leave every statement to DuckDB, even those that the scan answers faster")
	addMemoryFlag(cmd, &cfg.Memory)
	cmd.Flags().IntVar(&cfg.Threads, "threads", 0, "most threads for one large statement (default: one for each core)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if cfg.Timeout <= 0 || cfg.MaxStatements <= 0 || *connections <= 0 {
			return errors.New("--statement-timeout, --max-statements and --max-client-connections must be above zero")
		}
		if *keys != "" {
			if cfg.Tokens, err = tenant.NewVerifier(*keys, *audience); err != nil {
				return err
			}
		}
		if err := cfg.CheckListen(*postgresListen); err != nil {
			return err
		}
		paceCollector(50)
		g, err := gateway.New(cmd.Context(), cfg)
		if err != nil {
			return err
		}
		front, err := postgres.Listen(g, *postgresListen, *connections)
		if err != nil {
			return err
		}
		return g.Run(cmd.Context(), front.Serve)
	}
	shareCores(cmd, &cfg.Router.Loops, func() { command.AddRouterFlags(cmd, &cfg.Router, "router-listen") })
	return cmd
}
