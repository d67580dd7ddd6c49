package command

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/lab/engine"
)

func init() { register("lab", newEngineCommand) }

func newEngineCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "engine", Short: "Stand in for the engine behind a sidecar, as lab bench does under faults", Args: cobra.NoArgs, Hidden: true}
	dir := cmd.Flags().String("dir", "", "folder for what it holds")
	port := cmd.Flags().Int("port", 0, "loopback port to listen on")
	name := cmd.Flags().String("name", "", "its server's name, unless the folder has one")
	_ = cmd.MarkFlagRequired("dir")
	_ = cmd.MarkFlagRequired("name")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		handler, err := engine.Handler(*dir, *name)
		if err != nil {
			return err
		}
		server := &http.Server{Addr: net.JoinHostPort("127.0.0.1", strconv.Itoa(*port)), Handler: handler, ReadHeaderTimeout: 10 * time.Second}
		defer context.AfterFunc(cmd.Context(), func() { _ = server.Close() })()
		if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	}
	return cmd
}
