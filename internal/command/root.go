package command

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/telemetry/logqueue"
)

// commands holds each command's constructor under its parent's name.
var commands = map[string][]func() *cobra.Command{}

// register adds a command under parent, which is "" for the top level.
func register(parent string, build func() *cobra.Command) {
	commands[parent] = append(commands[parent], build)
}

func init() {
	register("", func() *cobra.Command {
		return &cobra.Command{Use: "lab", Short: "Generate workloads, inject faults and check what a cluster answers"}
	})
}

// EnvironmentHelp ends each program's help.
const EnvironmentHelp = "Every flag can also be set in the environment: --tls-dir is TIDEMARK_TLS_DIR."

// NewRoot returns the tidemark program's commands.
func NewRoot() *cobra.Command {
	var level, format string
	root := &cobra.Command{
		Use:           "tidemark",
		Short:         "A query router that never silently skips data",
		Long:          "A query router that never silently skips data.\n\n" + EnvironmentHelp,
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			return errors.Join(flagsFromEnvironment(cmd.Flags()), setLogger(level, format))
		},
	}
	root.PersistentFlags().StringVar(&level, "log-level", "info", "least level logged: debug, info, warn or error")
	root.PersistentFlags().StringVar(&format, "log-format", "text", "log format: text or json")
	addCommands(root, "")
	return root
}

func addCommands(parent *cobra.Command, name string) {
	for _, build := range commands[name] {
		cmd := build()
		if name == "" {
			addCommands(cmd, cmd.Name())
		}
		if !cmd.Runnable() {
			// Left alone, cobra answers a mistyped subcommand with help and exit status 0.
			cmd.Args = cobra.NoArgs
			cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
		}
		parent.AddCommand(cmd)
	}
}

func setLogger(levelName, format string) error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return fmt.Errorf("--log-level: %w", err)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		slog.SetDefault(logqueue.Wrap(slog.New(slog.NewTextHandler(os.Stderr, options))))
	case "json":
		slog.SetDefault(logqueue.Wrap(slog.New(slog.NewJSONHandler(os.Stderr, options))))
	default:
		return fmt.Errorf("--log-format: %q is neither text nor json", format)
	}
	return nil
}
