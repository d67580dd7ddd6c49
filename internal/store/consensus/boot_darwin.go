package consensus

import "golang.org/x/sys/unix"

// bootID names this run of the kernel, or is empty if that cannot be read. kern.boottime would not do: it moves when the clock is set.
func bootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}
