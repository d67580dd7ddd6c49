package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// startWriting does not wait for the disk, so it leaves any error for the sync to report.
func startWriting(file *os.File, offset, n int64) {
	_ = unix.SyncFileRange(int(file.Fd()), offset, n, unix.SYNC_FILE_RANGE_WRITE)
}
