package command

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/lab/run"
	"github.com/tidemark/tidemark/internal/lab/run/bench"
	"github.com/tidemark/tidemark/internal/lab/run/operator"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
	"github.com/tidemark/tidemark/plan"
)

func init() { register("lab", newBenchCommand) }

// benchLine is what lab bench prints for each run.
type benchLine struct {
	Fleet      gen.Spec `json:"fleet"`
	Routers    int      `json:"routers"`
	ReadyS     float64  `json:"ready_s"`
	Rate       float64  `json:"rate"`
	ChangeRate float64  `json:"change_rate"`
	Drill      string   `json:"drill,omitempty"`
	bench.Outcome
}

func newBenchCommand() *cobra.Command {
	var setup bench.Options
	var opts run.Options
	var core int
	var drillNames []string
	var storeFlags, routerFlags, serverFlags string
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Generate a fleet, start it, run and check traffic, stop it, and print one JSON line",
		Long: "Generate a fleet, start it, run and check traffic, stop it, and print one JSON line.\n\n" +
			"Several rates run one after another on the same cluster, with a line for each.\n" +
			"Several rates of changes each get the same queries, and take turns to go first.",
		Example: "  tidemark lab bench --scale 1\n  tidemark lab bench --scale 1 --pin 1 --rate 2500,5000,7500\n" +
			"  tidemark lab bench --faults 40 --duration 2m\n  tidemark lab bench --payload 256 --rows 10 --result 1024 --merge",
		Args: cobra.NoArgs,
	}
	f, w, c := cmd.Flags(), addWorkloadFlags(cmd), &setup.Cluster
	f.StringVar(&c.Dir, "dir", "", "new folder to keep the cluster and histories in (default: kept only on a violation)")
	f.IntVar(&c.Stores, "stores", 3, "number of store members")
	f.IntVar(&c.Routers, "routers", 0, "number of routers (default 40 times the scale, from 3 to 40; 1 with --pin)")
	f.IntVar(&core, "pin", 0, "give router 0 this core to itself")
	f.StringToIntVar((*map[string]int)(&setup.Split), "split", nil, "cores for each role alone, such as server=14,router=12,load=4,store=2")
	cmd.MarkFlagsMutuallyExclusive("pin", "split")
	f.BoolVar(&c.TLS, "tls", false, "run every node under TLS")
	f.StringVar(&c.Binary, "binary", "", "another build of tidemark to run the nodes with")
	f.StringVar(&storeFlags, "store-flags", "", "more flags for each store member, parted by spaces")
	f.StringVar(&routerFlags, "router-flags", "", "more flags for each router")
	f.StringVar(&serverFlags, "server-flags", "", "more flags for each server")
	f.StringSliceVar(&drillNames, "drill", nil, fmt.Sprint("scripted faults to run, a line for each: all, sick, zones, or some of ", bench.DrillNames()))
	addPayloadFlags(cmd, &setup.Payload)
	addReplayFlags(cmd, &opts, 2*time.Second)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		traffics, badTraffic := w.traffics()
		setup.Fleet, err = w.spec()
		if err = errors.Join(err, badTraffic, opts.Validate(), setup.Payload.Validate()); err != nil {
			return err
		}
		if f.Changed("pin") {
			setup.Pin, c.Routers = &core, cmp.Or(c.Routers, 1)
		}
		c.Routers = cmp.Or(c.Routers, min(40, max(3, int(math.Round(40*w.scale)))))
		c.StoreFlags, c.RouterFlags, c.ServerFlags = strings.Fields(storeFlags), strings.Fields(routerFlags), strings.Fields(serverFlags)
		drills, err := bench.Drills(drillNames, cmp.Or(c.Stores, 3), c.Routers, setup.Fleet.Servers)
		if err != nil {
			return err
		}
		for _, d := range drills {
			if d.Needs != nil {
				d.Needs(c)
			}
			setup.Payload.Crowd = max(setup.Payload.Crowd, d.Crowd)
			if d.Zoned {
				setup.Zone()
			}
			if plan.IsStrict(d.Settings) {
				setup.Fleet.Bands.Hours = gen.NoBands // The product gives such a table none.
			}
		}
		c.Faults, c.Progress = w.traffic.Havoc.Count > 0 || len(drills) > 0, labProgress(cmd)
		if opts.Operator == operator.Auto && opts.Operator.Works(trace.Recipe{Segments: setup.Fleet.Segments, RandomFaults: w.traffic.Havoc.Count}, setup.Fleet.Servers) {
			opts.Operator = operator.All
		}
		if opts.Operator == operator.All {
			setup.Combine()
			if !f.Changed("growing") && c.Binary == "" { // Another build may not have them.
				setup.Fleet.Growing = 4 * setup.Fleet.Servers
			}
		}
		b, err := bench.Start(cmd.Context(), setup)
		if err != nil {
			return err
		}
		var lines []benchLine
		var verdict error
		for _, round := range bench.Rounds(traffics, drills, opts.Warmup) {
			line := benchLine{Fleet: setup.Fleet, Routers: c.Routers, ReadyS: b.Ready.Round(100 * time.Millisecond).Seconds(), Rate: round.QueryRate, ChangeRate: round.Rate, Drill: round.Name}
			if line.Outcome, err = b.Play(cmd.Context(), opts, round); line.Queries > 0 || err == nil {
				line.Print(cmd.ErrOrStderr())
				lines, verdict = append(lines, line), cmp.Or(verdict, line.Err())
			}
			if err != nil {
				break
			}
		}
		err = errors.Join(err, verdict, b.Close())
		for _, line := range lines {
			err = errors.Join(err, printLine(cmd, line))
		}
		return err
	}
	return cmd
}
