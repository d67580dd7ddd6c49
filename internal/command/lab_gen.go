package command

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/jsonl"
	"github.com/tidemark/tidemark/internal/lab/workload/mix"
)

func init() { register("lab", newGenCommand) }

// mixSample is how many queries the printed statistics rest on.
const mixSample = 20_000

func newGenCommand() *cobra.Command {
	var out, from string
	var stats bool
	cmd := &cobra.Command{
		Use:   "gen --out T",
		Short: "Write a seeded trace: a placement, changes, queries and faults",
		Example: "  tidemark lab gen --out trace --scale 0.05 --shape random --faults 10\n" +
			"  tidemark lab gen --out next --scale 0.05 --shape random --traffic-seed 2 --from exported.jsonl",
		Args: cobra.NoArgs,
	}
	w := addWorkloadFlags(cmd)
	cmd.Flags().StringVar(&out, "out", "", "folder to write")
	cmd.Flags().StringVar(&from, "from", "", "exported placement that earlier traces made of this fleet: follow on from it, and write no placement")
	cmd.Flags().IntVar(&w.traffic.Havoc.Stores, "stores", 3, "store members that faults may hit")
	cmd.Flags().IntVar(&w.traffic.Havoc.Routers, "routers", 3, "routers that faults may hit")
	cmd.Flags().BoolVar(&stats, "stats", true, "measure and print how many segments and servers the queries need")
	_ = cmd.MarkFlagRequired("out")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		fleet, traffic, err := w.workload()
		if err != nil {
			return err
		}
		traffic.Havoc.Servers = fleet.Spec.Servers
		placement, written := fleet.Segments(), fleet.Segments()
		if from != "" {
			placement, written = jsonl.Until(jsonl.ReadFile[client.Segment](from, jsonl.Lenient), &err), nil
		}
		t := fleet.Trace(traffic)
		if t.Changes = slices.Collect(fleet.Changes(placement, traffic.Churn)); err != nil {
			return err
		}
		if err := t.Write(out, written); err != nil {
			return err
		}
		s := fleet.Spec
		fmt.Fprintf(cmd.OutOrStdout(), "%s: %d segments in %d tables (the largest has %d) on %d servers, shape %s\n%.0f queries a second for %v, %d changes, %d faults\n",
			out, s.Segments, s.Tables, s.Largest, s.Servers, s.Shape, traffic.QueryRate, traffic.Duration, len(t.Changes), len(t.Faults))
		if stats {
			m := mix.Measure(placement, fleet.Queries(traffic.Seed, 1), mixSample)
			fmt.Fprintf(cmd.OutOrStdout(), "segments a query: %v\nservers a query:  %v\n", m.Segments, m.Servers)
		}
		return err
	}
	return cmd
}
