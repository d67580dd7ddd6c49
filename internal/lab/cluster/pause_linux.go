package cluster

import (
	"time"

	"golang.org/x/sys/unix"
)

// awaitStop returns once every thread of the child has stopped, or the child has ended. SIGSTOP takes
// effect only when one thread gets a core to handle it, and until then the others go on answering.
func awaitStop(pid int) {
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		var info unix.Siginfo
		err := unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
		if err != nil || info.Signo != 0 {
			return
		}
	}
}
