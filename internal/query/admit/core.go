package admit

import (
	"syscall"
	"time"
)

// core measures how much of a core a loop gets while it has work.
type core struct {
	share float64 // up to 1

	readCPU   func() time.Duration
	cpu, busy time.Duration // the last reading, and the time with work since
}

// worked counts time in which the loop did not sleep.
func (c *core) worked(d time.Duration) {
	if c.busy += d; c.busy < window {
		return
	}
	cpu := c.readCPU()
	c.share = min(max(cpu-c.cpu, longestTurn).Seconds()/c.busy.Seconds(), 1)
	c.cpu, c.busy = cpu, 0
}

// processCPU counts other goroutines too, since a loop has no thread of its own. So a share is never put too low.
func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
