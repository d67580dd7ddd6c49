package consensus

import "golang.org/x/sys/unix"

// cacheID names this run of the kernel, or is empty if that cannot be read. kern.boottime would not do: it moves when the clock is set.
// Unlike Linux's, it does not change when a volume is mounted again.
func cacheID(string) string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}
