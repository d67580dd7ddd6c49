package dataserver

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// errSpoolFull is the error of a write for which the disk has no room to spare.
var errSpoolFull = errors.New("streamed results have taken half of the disk's free space")

// spool is where long results of streamed queries wait for their clients. On disk they hold
// no worker and no memory, however slow a client is.
type spool struct {
	dir  string
	used atomic.Int64
}

// spoolFile is one result. The file has no name, so it goes with the process.
type spoolFile struct {
	*os.File
	spool *spool
	size  int
}

func (s *spool) create() (*spoolFile, error) {
	file, err := os.CreateTemp(s.dir, "result-")
	if err != nil {
		return nil, fmt.Errorf("spooling a result: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &spoolFile{File: file, spool: s}, nil
}

// add appends to the file. The spool never takes more of the disk than it leaves free, since loads need that.
func (f *spoolFile) add(p []byte) error {
	var disk unix.Statfs_t
	if err := unix.Fstatfs(int(f.Fd()), &disk); err != nil {
		return os.NewSyscallError("fstatfs", err)
	}
	f.size += len(p)
	if used := f.spool.used.Add(int64(len(p))); uint64(used) > disk.Bavail*uint64(disk.Bsize) {
		return errSpoolFull
	}
	_, err := f.Write(p)
	return err
}

// discard returns at once. To free a large file can take longer than a loop may wait.
func (f *spoolFile) discard() {
	if f != nil {
		go func() {
			_ = f.Close() // Nothing in it is wanted.
			f.spool.used.Add(-int64(f.size))
		}()
	}
}
