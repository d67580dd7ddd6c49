package consensus

import (
	"os"
	"strings"
)

// bootID names this run of the kernel, or is empty if that cannot be read. A container has its host's.
func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
}
