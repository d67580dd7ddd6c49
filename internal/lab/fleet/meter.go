package fleet

import (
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
	var before procfs.CPUStat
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
		stat, err := fs.Stat()
		if err != nil {
			return err
		}
		n.Used.Busy, n.Used.Stolen = busy(stat.CPUTotal)-busy(before), stat.CPUTotal.Steal-before.Steal
		if before = stat.CPUTotal; !first {
			if err := p.note(n); err != nil {
				return err
			}
		}
	}
	return nil
}

func busy(s procfs.CPUStat) float64 { return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ }

func statOf(fs procfs.FS, pid int) (procfs.ProcStat, error) {
	process, err := fs.Proc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}
