package consensus

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// fileID is the same after a rename or a change of owner, and differs for a copy.
// A deleted file's inode is soon used again, so its birth time counts too, where the file system has one.
func fileID(path string) (string, error) {
	var s unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &s)
	return fmt.Sprint(s.Ino, s.Btime.Sec, s.Btime.Nsec), err
}
