package durable

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"syscall"
)

// Reserve is a file that keeps room on a disk for the small writes which must come before anything is deleted from it.
type Reserve struct {
	Path string
	Size int64
}

// IsFull reports whether a write failed for lack of room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Spend calls write, and if the disk is full, again without the reserve. It then takes as much of the room as it can.
func (r Reserve) Spend(write func() error) error {
	defer r.fill()
	err := write()
	if IsFull(err) && os.Remove(r.Path) == nil {
		return write()
	}
	return err
}

// fill ignores errors, since a part of the reserve is better than none.
func (r Reserve) fill() {
	file, err := os.OpenFile(r.Path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil {
		_, _ = io.CopyN(file, rand.Reader, r.Size-info.Size()) // Zeros take no room on a disk that compresses.
	}
}
