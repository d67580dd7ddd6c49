package consensus

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// mountID gives each mounting of a folder's file system another number, within one boot. It is zero if that is not known.
//
// ext4 and XFS make a folder in /sys as they mount a device, and its inode's number is not used again.
// The kernel's own id for a mount would not do: it is new in every container, and in every sandbox of systemd's.
func mountID(dir string) uint64 {
	var stat unix.Stat_t
	if unix.Stat(dir, &stat) != nil {
		return 0
	}
	device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	if err != nil {
		return 0
	}
	for _, kind := range []string{"ext4", "xfs"} {
		if unix.Stat(filepath.Join("/sys/fs", kind, filepath.Base(device)), &stat) == nil {
			return stat.Ino
		}
	}
	return 0
}
