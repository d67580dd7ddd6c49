package command

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/run"
	"github.com/tidemark/tidemark/internal/lab/run/bench"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

func init() { register("", newDemoCommand) }

// demoPayload asks each stub to deal its segments into three rows, and the router to merge those.
var demoPayload = bench.Payload{Rows: 3, Merge: true}

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Start a small cluster, query it while its placement changes, and check every answer",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			b, err := bench.Start(cmd.Context(), bench.Options{
				Fleet: gen.Reference(0.01), Payload: demoPayload, Cluster: cluster.Options{Routers: 3, Balancer: true, Progress: labProgress(cmd)},
			})
			if err != nil {
				return err
			}
			if err := showQuery(cmd.Context(), cmd.OutOrStdout(), b); err != nil {
				return errors.Join(err, b.Close())
			}
			traffic := gen.Traffic{QueryRate: 500, Churn: gen.Churn{Seed: 1, Rate: 60, Duration: 8 * time.Second}}
			result, err := b.Run(cmd.Context(), run.Options{Warmup: time.Second}, traffic,
				trace.Fault{At: 4000, Kind: trace.Kill, Target: "store:leader", For: 1500})
			if err = errors.Join(err, b.Close()); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout())
			result.Print(cmd.OutOrStdout())
			if err := result.Err(); err != nil {
				return err
			}
			if result.Complete < result.Queries || result.ChangesRejected > 0 {
				return fmt.Errorf("%d queries were not answered in full, and %d changes were rejected", result.Queries-result.Complete, result.ChangesRejected)
			}
			fmt.Fprintln(cmd.OutOrStdout(), "\nEvery answer was complete, and its merged rows were right for the version that it named.")
			return nil
		},
	}
}

// showQuery prints one query on the whole of the largest table, and what comes back.
func showQuery(ctx context.Context, out io.Writer, b *bench.Bench) error {
	var q client.Query
	for q.Table = range b.Fleet.Tables() {
		break
	}
	demoPayload.Attach(&q, 0)
	answer, err := b.Router(0).Query(ctx, q)
	if err != nil {
		return err
	}
	body, _ := json.Marshal(q) // A query always encodes.
	fmt.Fprintf(out, "\nA query's payload goes to each server that is asked:\n  POST /v1/query %s\n", body)
	fmt.Fprintf(out, "The router merges the rows of %d servers. The answer is %s, with %d segments of version %d:\n  %s\n\n",
		answer.Servers, answer.Status, answer.Segments, *answer.Version, answer.Result)
	return nil
}
