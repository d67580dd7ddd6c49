package consensus

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// cacheID names the cache that holds the unsynced writes to a folder, or is empty if that is not known. The cache is lost with the
// kernel, and also with the mounted file system, as when a volume is detached by force.
func cacheID(dir string) string {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id") // A container has its host's.
	mount := mountID(dir)
	if err != nil || mount == "" {
		return ""
	}
	return strings.TrimSpace(string(boot)) + " " + mount
}

// mountID gives each mounting of a file system another name, within one boot.
func mountID(dir string) string {
	// ext4 and XFS make a folder in /sys as they mount a device, and its inode's number is not used again.
	// It is the same in every container, which the kernel's own id for a mount is not.
	if folder, found := sysFolder(dir); found {
		return fmt.Sprint("file system ", folder.Ino)
	}
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_MNT_ID_UNIQUE, &stat) == nil && stat.Mask&unix.STATX_MNT_ID_UNIQUE != 0 { // Since Linux 6.8.
		return fmt.Sprint("mount ", stat.Mnt_id)
	}
	return ""
}

func sysFolder(dir string) (folder unix.Stat_t, found bool) {
	var stat unix.Stat_t
	if unix.Stat(dir, &stat) != nil {
		return folder, false
	}
	device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	for _, kind := range []string{"ext4", "xfs"} {
		if err == nil && unix.Stat(filepath.Join("/sys/fs", kind, filepath.Base(device)), &folder) == nil {
			return folder, true
		}
	}
	return folder, false
}
