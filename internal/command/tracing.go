package command

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/telemetry/tracing"
	"github.com/tidemark/tidemark/router"
)

// addTraceFlags gives a router's command its flags for spans. Call it once cmd.RunE is set.
func addTraceFlags(cmd *cobra.Command, cfg *router.Config) {
	endpoint := cmd.Flags().String("trace-endpoint", "", "URL of an OpenTelemetry collector's OTLP/gRPC port, such as http://collector:4317 (default: no spans)")
	cmd.Flags().Float64Var(&cfg.Tracing.Share, "trace-share", 0.001, "share of the queries without a traceparent header that get spans; the others get them if that header says so")
	cmd.Flags().IntVar(&cfg.Tracing.Rate, "trace-rate", router.DefaultTraceRate, "most queries that get spans in a second")
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if share := cfg.Tracing.Share; !(share >= 0 && share <= 1) || cfg.Tracing.Rate < 1 {
			return errors.New("--trace-share must be from 0 to 1, and --trace-rate above 0")
		}
		if *endpoint != "" {
			provider, stop, err := tracing.Open(cmd.Context(), *endpoint, "tidemark-router", cfg.Name)
			if err != nil {
				return fmt.Errorf("--trace-endpoint: %w", err)
			}
			defer stop()
			cfg.Tracing.Provider = provider
		}
		return run(cmd, args)
	}
}
