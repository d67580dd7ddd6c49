package duck

import (
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// workerSlack is how late a worker's timers may be. Go's monitor thread would otherwise wake every 20 µs during each call
// to DuckDB. No statement waits for a timer. See journal/duckdbs-calls.md.
const workerSlack = time.Millisecond

// startDrowsy starts a program with that slack, which it inherits from the thread that starts it.
func startDrowsy(cmd *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if own, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err == nil {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(workerSlack), 0, 0, 0) // It only saves time.
		defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(own), 0, 0, 0) }()
	}
	return cmd.Start()
}
