package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/command"
	"github.com/tidemark/tidemark/internal/sql/gateway"
)

func newGatewayCommand() *cobra.Command {
	var cfg gateway.Config
	cmd := &cobra.Command{Use: "gateway", Short: "Run one gateway, which answers SQL through a router of its own", Args: cobra.NoArgs}
	flags := cmd.Flags()
	flags.StringVar(&cfg.Listen, "listen", "127.0.0.1:7430", "host:port for SQL over HTTP")
	flags.DurationVar(&cfg.Timeout, "statement-timeout", time.Minute, "longest that a statement may take")
	flags.IntVar(&cfg.MaxStatements, "max-statements", 256, "most statements under way; more are refused")
	addMemoryFlag(cmd, &cfg.Memory)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if cfg.Timeout <= 0 || cfg.MaxStatements <= 0 {
			return errors.New("--statement-timeout and --max-statements must be above zero")
		}
		g, err := gateway.New(cmd.Context(), cfg)
		if err != nil {
			return err
		}
		return g.Run(cmd.Context())
	}
	command.AddRouterFlags(cmd, &cfg.Router, "router-listen")
	return cmd
}
