package tally

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
)

// printPaths says where the typical query's wait went, and that of the slowest.
func (w *Whole) printPaths(out io.Writer) {
	fmt.Fprintf(out, "\nA complete answer's steps, mean ms\tin all\t%s\t\n", strings.Join(partNames[:], "\t"))
	for _, phase := range w.phaseNames() {
		sum, _ := w.over(w.seconds, only(phase))
		line := func(which string, from, to float64) {
			cells, total := "", 0.0
			for _, mean := range sum.Paths.between(from, to) {
				cells, total = cells+fmt.Sprintf("\t%.2f", mean), total+mean
			}
			fmt.Fprintf(out, "%s, %s\t%.2f%s\t\n", phase, which, total, cells)
		}
		line("middle tenth", 0.45, 0.55)
		line("slowest 1%", 0.99, 1)
	}
}

// printMachines says what each role's machines did in the calm seconds.
func (w *Whole) printMachines(out io.Writer) {
	fmt.Fprint(out, "\nMachines when calm, % of cores\tbusy\tof the busiest\tin our processes\tin the kernel\tidle for disk\tstolen\t% of time with a queue for a core\tpackets out/s, each\t% resent\t\n")
	for _, role := range machineRoles {
		var all Second
		var seconds, cores float64
		for _, m := range w.all[0].Scene.Of(role) {
			sum, n := w.over(w.all[m.Index].Seconds, only(calm))
			all.Merge(sum)
			seconds, cores = seconds+n, cores+n*float64(w.all[m.Index].Cores)
		}
		var ours float64
		for _, used := range all.CPU {
			ours += used
		}
		percent := 100 / cores
		fmt.Fprintf(out, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\t%.1f\t%.0f\t%.0f\t%.2f\t\n", role, all.Busy*percent, 100*w.usage(role).busiest, ours*percent,
			all.Kernel*percent, all.Disk*percent, all.Stolen*percent, 100*all.Crowded/seconds, all.Packets/seconds, 100*all.Resent/max(1, all.Packets))
	}
}

// printStragglers ranks the machines of routers and of servers by their queries' p99, and describes the last.
func (w *Whole) printStragglers(out io.Writer) {
	shares := make([]Share, len(w.all))
	for _, s := range w.all {
		for index, share := range s.Shares {
			shares[index].Waits.Merge(share.Waits)
			shares[index].Links.Merge(share.Links)
		}
	}
	fmt.Fprint(out, "\nMachines by their calm queries' p99\tmachine\tqueries\tp50\tp99\tserver's link, p50\tp99\t% busy\t% stolen\t% resent\t\n")
	for _, role := range []scene.Role{scene.Router, scene.Server} {
		machines := w.all[0].Scene.Of(role)
		slices.SortStableFunc(machines, func(a, b scene.Machine) int {
			return cmp.Compare(shares[a.Index].Waits.Quantile(0.99), shares[b.Index].Waits.Quantile(0.99))
		})
		for _, percent := range []int{0, 50, 90, 100} {
			m := machines[(percent*(len(machines)-1)+50)/100]
			share := shares[m.Index]
			sum, n := w.over(w.all[m.Index].Seconds, only(calm))
			cores := n * float64(w.all[m.Index].Cores)
			fmt.Fprintf(out, "%s, at %d%%\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%.1f\t%.2f\t\n", role, percent, m.Index, share.Waits.Count(), share.Waits.Quantile(0.5), share.Waits.Quantile(0.99),
				share.Links.Quantile(0.5), share.Links.Quantile(0.99), 100*sum.Busy/cores, 100*sum.Stolen/cores, 100*sum.Resent/max(1, sum.Packets))
		}
	}
	fmt.Fprintln(out)
}
