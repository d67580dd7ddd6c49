package command

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/lab/run"
	"github.com/tidemark/tidemark/internal/lab/run/echo"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
	"github.com/tidemark/tidemark/internal/netx"
)

func init() { register("lab", newEchoCommand) }

func newEchoCommand() *cobra.Command {
	opts := run.Options{Echo: true, Dedicated: true}
	cmd := &cobra.Command{
		Use:   "echo --routers URLS",
		Short: "Measure the least cost: the same load and fan-out, through routers and servers that only echo",
		Long: "Measure the least cost: the same load and fan-out, through routers and servers that only echo.\n\n" +
			"Start 'lab echo server' in place of each server, then 'lab echo router' in place of each router.",
		Args: cobra.NoArgs,
	}
	w, nf := addWorkloadFlags(cmd), addNetworkFlags(cmd)
	cmd.Flags().StringSliceVar(&opts.Routers, "routers", nil, "URLs of the echo routers")
	cmd.Flags().DurationVar(&opts.Warmup, "warmup", 2*time.Second, "time at the start that is left out of the figures")
	addShardFlags(cmd, &opts.Sharding)
	_ = cmd.MarkFlagRequired("routers")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		fleet, traffic, err := w.workload()
		if err != nil {
			return err
		}
		if opts.Network, err = nf.open(cmd.Context()); err != nil {
			return err
		}
		opts.Progress = labProgress(cmd)
		opts.Trace.Queries = trace.Share(trace.Retime(echo.Queries(fleet, traffic.Seed), traffic.QueryRate, traffic.Duration), opts.Shard, max(1, opts.Shards))
		result, err := run.Run(cmd.Context(), opts)
		if err != nil || opts.Shard > 0 {
			return err
		}
		return printLine(cmd, result)
	}
	cmd.AddCommand(newEchoServerCommand(), newEchoRouterCommand())
	return cmd
}

// echoNode makes cmd listen, and then call serve.
func echoNode(cmd *cobra.Command, serve func(*netx.Network, net.Listener) error) *cobra.Command {
	nf, address := addNetworkFlags(cmd), cmd.Flags().String("listen", "127.0.0.1:0", "host:port to listen on")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		network, err := nf.open(cmd.Context())
		if err != nil {
			return err
		}
		l, err := network.Listen(*address)
		if err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), l.Addr())
		return serve(network, l)
	}
	return cmd
}

func newEchoServerCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "server", Short: "Send back whatever arrives", Args: cobra.NoArgs}
	return echoNode(cmd, func(_ *netx.Network, l net.Listener) error { return echo.Serve(cmd.Context(), l) })
}

func newEchoRouterCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "router --servers ADDRESSES", Short: "Answer each query after an echo from each server that it lists", Args: cobra.NoArgs}
	servers := cmd.Flags().StringSlice("servers", nil, "host:port of each echo server, in the order of the servers that they stand for")
	_ = cmd.MarkFlagRequired("servers")
	return echoNode(cmd, func(network *netx.Network, l net.Listener) error {
		if len(*servers) == 0 {
			return fmt.Errorf("--servers names no server")
		}
		host, _ := os.Hostname()
		return echo.Route(cmd.Context(), network, l, cmp.Or(host, "echo")+"/"+l.Addr().String(), *servers)
	})
}
