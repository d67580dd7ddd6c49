package bootclock

import "time"

// Simulate has the clock follow package time and not the kernel, for a process that runs
// in simulated time. It must be called before anything reads the clock, and lasts for good.
func Simulate() {
	start = time.Now()
	system.kernel = func() time.Duration { return time.Hour + time.Since(start) }
}
