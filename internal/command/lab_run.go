package command

import (
	"cmp"
	"errors"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/run"
	"github.com/tidemark/tidemark/internal/lab/run/bench"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

func init() {
	register("lab", newRunCommand)
	register("lab", newCheckCommand)
}

func newRunCommand() *cobra.Command {
	var opts run.Options
	var payload bench.Payload
	var dir, traceDir string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "run (--dir D | --stores URLS --routers URLS) [--trace T]",
		Short: "Replay a trace on a running cluster, and check every answer",
		Long: "Replay a trace on a running cluster, and check every answer.\n\n" +
			"Without --trace, traffic is generated for the fleet that the flags describe, as by lab gen,\n" +
			"with changes that suit the placement as it is now. Such runs can follow one another.\n" +
			"If the cluster has none of that fleet's tables, traffic is drawn from its own segments.",
		Args: cobra.NoArgs,
	}
	f, w, nf := cmd.Flags(), addWorkloadFlags(cmd), addNetworkFlags(cmd)
	f.StringVar(&dir, "dir", "", "folder of a cluster run by tidemark up")
	f.StringSliceVar(&opts.Stores, "stores", nil, "URLs of all store members, in place of --dir")
	f.StringSliceVar(&opts.Routers, "routers", nil, "URLs of the routers")
	f.StringVar(&traceDir, "trace", "", "trace folder; --rate and --duration retime its queries")
	f.StringVar(&opts.History, "history", "", "folder to keep the history in (default: kept only on a violation)")
	f.BoolVar(&asJSON, "json", false, "print one JSON object")
	addPayloadFlags(cmd, &payload)
	addShardFlags(cmd, &opts.Sharding)
	addReplayFlags(cmd, &opts, 0)
	cmd.MarkFlagsOneRequired("dir", "routers")
	cmd.MarkFlagsMutuallyExclusive("dir", "stores")
	cmd.MarkFlagsMutuallyExclusive("trace", "faults")
	cmd.MarkFlagsMutuallyExclusive("trace", "routing")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		fleet, traffic, err := w.workload()
		if err = errors.Join(err, payload.Validate()); err != nil {
			return err
		}
		if dir != "" {
			attached, err := cluster.Attach(dir)
			if err != nil {
				return err
			}
			if opts.Cluster = attached; attached.Manifest().Certs != "" {
				nf.TLSDir = cmp.Or(nf.TLSDir, filepath.Join(attached.Manifest().Certs, "node"))
			}
		} else if traffic.Havoc.Count > 0 {
			return errors.New("--faults needs --dir; describe faults injected from outside with --outside-faults")
		}
		if opts.Network, err = nf.open(cmd.Context()); err != nil {
			return err
		}
		if opts.Progress = labProgress(cmd); traceDir == "" {
			opts, err = generate(cmd, opts, fleet, traffic)
		} else {
			opts.Trace, err = readTrace(cmd, traceDir, traffic.QueryRate, traffic.Duration, opts.Sharding)
		}
		if err != nil {
			return err
		}
		opts.Trace.Queries = payload.On(opts.Trace.Queries)
		result, err := run.Run(cmd.Context(), opts)
		if err != nil || opts.Shard > 0 {
			return err
		}
		return printResult(cmd, result, asJSON)
	}
	return cmd
}

// generate gives opts traffic for the fleet, or for the cluster's own placement if that is another.
func generate(cmd *cobra.Command, opts run.Options, fleet *gen.Fleet, traffic gen.Traffic) (run.Options, error) {
	adopted, err := opts.Adopt(cmd.Context(), fleet, traffic)
	if err != nil {
		return opts, err
	}
	if !adopted {
		return bench.Generated(opts, fleet, traffic), nil
	}
	if traffic.Routing {
		return opts, errors.New("--routing needs a cluster that has the generated fleet's tables")
	}
	opts.Progress("the cluster has none of the generated fleet's tables, so traffic is drawn from its own segments")
	return opts, nil
}

func addPayloadFlags(cmd *cobra.Command, p *bench.Payload) {
	f := cmd.Flags()
	f.IntVar(&p.Bytes, "payload", 0, "bytes of payload in each query")
	f.IntVar(&p.Rows, "rows", 0, "rows that each server returns")
	f.IntVar(&p.ResultBytes, "result", 0, "pad each server's result to about this many bytes")
	f.BoolVar(&p.Merge, "merge", false, "have routers merge the servers' rows")
	f.IntVar(&p.Crowd, "crowd", 0, "twice a second, add so many copies of one slow query, which routers may share (12 under lab bench --operator all)")
}

func addShardFlags(cmd *cobra.Command, s *run.Sharding) {
	cmd.Flags().IntVar(&s.Shards, "shards", 1, "number of machines that share the queries; give each the same flags")
	cmd.Flags().IntVar(&s.Shard, "shard", 0, "which of them this is; shard 0 sends the changes and prints the result")
	cmd.Flags().StringVar(&s.Meet, "meet", "", "host:port at which shard 0 listens for the others")
}

func readTrace(cmd *cobra.Command, dir string, rate float64, d time.Duration, s run.Sharding) (trace.Trace, error) {
	t, err := trace.Read(dir)
	switch retimed, lengthened := cmd.Flags().Changed("rate"), cmd.Flags().Changed("duration"); {
	case err != nil:
		return t, err
	case lengthened && !retimed:
		return t, errors.New("with --trace, --duration needs --rate")
	case lengthened:
		t.Queries = trace.Retime(t.Queries, rate, d)
	case retimed:
		t.Queries = trace.Retime(t.Queries, rate, 0)
	}
	t.Queries = trace.Share(t.Queries, s.Shard, max(1, s.Shards))
	return t, nil
}

func printResult(cmd *cobra.Command, result run.Result, asJSON bool) error {
	if asJSON {
		return errors.Join(printLine(cmd, result), result.Err())
	}
	result.Print(cmd.OutOrStdout())
	return result.Err()
}

func newCheckCommand() *cobra.Command {
	var opts check.Options
	var asJSON, bySecond bool
	cmd := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check a recorded history, or the shards of one, against the promises",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			began := time.Now()
			report, err := check.Check(opts, dirs...)
			for i := 0; bySecond && err == nil && i < len(report.Seconds); i++ {
				err = printLine(cmd, report.Seconds[i])
			}
			if err != nil {
				return err
			}
			return printResult(cmd, run.Result{Report: report, CheckS: time.Since(began).Round(10 * time.Millisecond).Seconds()}, asJSON)
		},
	}
	addCheckFlags(cmd, &opts)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	cmd.Flags().BoolVar(&bySecond, "seconds", false, "first print a JSON line for each second of the run")
	return cmd
}
