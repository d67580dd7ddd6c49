package source

import "golang.org/x/sys/unix"

func originOf(path string) origin {
	var stat unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) // What a kernel or a file system does not say stays zero.
	return origin{born: stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec), mountRoot: stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0}
}
