package tally

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
)

const examplesShown = 12

var processRoles = append(slices.Clone(machineRoles), scene.Balancer, scene.Lab)

// Print writes the report, with a line for each phase, and also for each second if asked.
func (w *Whole) Print(to io.Writer, eachSecond bool) error {
	out := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	sc := w.all[0].Scene
	fmt.Fprintf(out, "%d servers, %d routers, %d members; %d segments and %d growing in %d tables; %d machines\n\n",
		sc.Fleet.Servers, sc.Routers, sc.Machines.Members, sc.Fleet.Segments, sc.Fleet.Growing, sc.Fleet.Tables, len(w.all))
	w.printWaits(out, eachSecond)
	w.printPaths(out)
	w.printUsage(out)
	w.printMachines(out)
	w.printStragglers(out)
	w.printRefusals(out)
	w.printFindings(out)
	for _, v := range w.Verdicts() {
		word := "MISSED"
		if v.Met {
			word = "met"
		}
		fmt.Fprintf(out, "%s\t%s: %s\n", word, v.Target, v.Measured)
	}
	if spoilers := w.Spoilers(); len(spoilers) > 0 {
		fmt.Fprintf(out, "The waits measure only the lab or its hosts: %s.\n", strings.Join(spoilers, "; "))
	}
	return out.Flush()
}

func (w *Whole) phaseNames() (names []string) {
	for _, phase := range w.phases {
		if !slices.Contains(names, phase) {
			names = append(names, phase)
		}
	}
	return names
}

func (w *Whole) printWaits(out io.Writer, eachSecond bool) {
	fmt.Fprintln(out, "Waits, ms\tseconds\tqueries/s\tmissed\tp50\tp99\techo p50\tp99\tfan-out\techo's\tlate p99\tchanges/s\tp50\tp99\tstatus page, most")
	line := func(name string, s Second, n float64, keep func(second int) bool) {
		missed := w.troubles(Missed, keep)
		fmt.Fprintf(out, "%s\t%.0f\t%.0f\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%.1f\t%.1f\t%.0f\n", name, n, float64(s.Waits.Count())/n, missed,
			s.Waits.Quantile(0.5), s.Waits.Quantile(0.99), s.Echoes.Quantile(0.5), s.Echoes.Quantile(0.99),
			float64(s.Servers)/float64(max(1, s.Waits.Count()-missed)), float64(s.EchoServers)/float64(max(1, s.Echoes.Count())), s.Late.Quantile(0.99),
			float64(s.Acks)/n, s.Changes.Quantile(0.5), s.Changes.Quantile(0.99), s.Views.Quantile(1))
	}
	if eachSecond {
		for i, s := range w.seconds {
			line(fmt.Sprint(i, " ", w.phases[i]), s, 1, func(second int) bool { return second == i })
		}
	}
	for _, phase := range w.phaseNames() {
		sum, n := w.over(w.seconds, only(phase))
		line(phase, sum, n, func(second int) bool { return w.phases[second] == phase })
	}
}

func (w *Whole) printUsage(out io.Writer) {
	row := func(name string, roles []scene.Role, cell func(scene.Role) string) {
		fmt.Fprint(out, name)
		for _, role := range roles {
			fmt.Fprint(out, "\t", cell(role))
		}
		fmt.Fprintln(out, "\t")
	}
	row("\nCores, in all", processRoles, func(role scene.Role) string { return string(role) })
	for _, phase := range w.phaseNames() {
		sum, n := w.over(w.seconds, only(phase))
		row(phase, processRoles, func(role scene.Role) string { return fmt.Sprintf("%.2f", sum.CPU[role]/n) })
	}
	row("MiB, most in a process", processRoles, func(role scene.Role) string {
		return fmt.Sprint(slices.MaxFunc(w.all, func(a, b Summary) int { return a.PeakMiB[role] - b.PeakMiB[role] }).PeakMiB[role])
	})
}

func (w *Whole) printFindings(out io.Writer) {
	counts := map[string]int{}
	for _, s := range w.all {
		for what, n := range s.Counts {
			counts[what] += n
		}
		for what, n := range s.Warnings {
			counts["in the logs: "+what] += n
		}
	}
	examples := map[string]Trouble{}
	for _, t := range w.unexcused {
		what := fmt.Sprint("not excused: ", t.Ailment, " ", t.Reason)
		if counts[what] += t.Count; t.Example != "" {
			examples[what] = t
		}
	}
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		if t, ok := examples[what]; ok {
			fmt.Fprintf(out, "%d\t%s, as on %s in second %d: %s\n", counts[what], what, t.Node, t.Second, t.Example)
		} else {
			fmt.Fprintf(out, "%d\t%s\n", counts[what], what)
		}
	}
	for _, h := range w.happenings {
		fmt.Fprintf(out, "%s: from %.1f s to %.1f\n", h.Kind, h.outer.From.Duration().Seconds(), h.outer.To.Duration().Seconds())
	}
	for _, v := range w.found.Examples[:min(len(w.found.Examples), examplesShown)] {
		fmt.Fprintf(out, "violation of %s: %s\n", v.Rule, v.Detail)
	}
	loads := w.all[1:][:w.all[0].Scene.Machines.Loads]
	fmt.Fprintf(out, "The load's clocks are within %.1f ms of the writer's.\n\n", slices.MaxFunc(loads, func(a, b Summary) int { return cmp.Compare(a.Doubt, b.Doubt) }).Doubt.Millis())
}
