package fleet

import (
	"cmp"
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
	"github.com/tidemark/tidemark/internal/lab/fleet/tally"
)

// meter notes, as each second ends, what the machine and each role used in it. Without /proc it notes nothing.
func (p *play) meter(ctx context.Context) error {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	own, nodes := scene.Lab, p.nodes()
	if p.Zone == scene.NoZone {
		own = p.Role
	}
	var before tally.Host
	spent := map[int]float64{}
	for first := true; p.sleepUntil(ctx, (time.Since(p.zero) + 3*time.Second/4).Round(time.Second)); first = false {
		n := note{At: p.now() - recording.Second/2, Used: &tally.Second{CPU: map[scene.Role]float64{}}, MiB: map[scene.Role]int{}}
		add := func(role scene.Role, pid int) {
			if stat, err := statOf(fs, pid); err == nil { // Otherwise it is down.
				n.Used.CPU[role] += stat.CPUTime() - spent[pid]
				n.MiB[role] = max(n.MiB[role], stat.ResidentMemory()>>20)
				spent[pid] = stat.CPUTime()
			}
		}
		add(own, os.Getpid())
		for _, node := range nodes {
			add(node.role, p.pid(node))
		}
		host, err := readHost(fs)
		if err != nil {
			return err
		}
		n.Used.Host = host.Plus(-1, before)
		if before = host; !first {
			if err := p.note(n); err != nil {
				return err
			}
		}
	}
	return nil
}

// readHost returns the machine's totals since it started.
func readHost(fs procfs.FS) (host tally.Host, err error) {
	stat, err := fs.Stat()
	if err != nil {
		return host, err
	}
	cpu := stat.CPUTotal
	host.Kernel, host.Disk, host.Stolen = cpu.System+cpu.IRQ+cpu.SoftIRQ, cpu.Iowait, cpu.Steal
	host.Busy = cpu.User + cpu.Nice + host.Kernel
	if pressure, err := fs.PSIStatsForResource("cpu"); err == nil { // Kernels may be built without it.
		host.Crowded = (time.Duration(pressure.Some.Total) * time.Microsecond).Seconds()
	}
	self, err := fs.Self()
	if err != nil {
		return host, err
	}
	tcp, err := self.Snmp()
	host.Packets, host.Resent = *cmp.Or(tcp.OutSegs, new(0.0)), *cmp.Or(tcp.RetransSegs, new(0.0))
	return host, err
}

func statOf(fs procfs.FS, pid int) (procfs.ProcStat, error) {
	process, err := fs.Proc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}
