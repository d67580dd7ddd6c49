package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAReserveGivesWayOnlyOnAFullDiskAndIsMadeAgain(t *testing.T) {
	r := Reserve{Path: filepath.Join(t.TempDir(), "reserve"), Size: 1000}
	for _, step := range []struct{ beside, want error }{{nil, nil}, {syscall.ENOSPC, nil}, {syscall.EIO, syscall.EIO}, {syscall.EDQUOT, nil}} {
		err := r.Spend(func() error {
			if _, err := os.Stat(r.Path); err != nil || step.beside == nil {
				return nil
			}
			return &fs.PathError{Op: "write", Err: step.beside}
		})
		info, missing := os.Stat(r.Path)
		if !errors.Is(err, step.want) || missing != nil || info.Size() != r.Size {
			t.Errorf("a write that fails with %v gave %v, and left %+v", step.beside, err, info)
		}
	}
}
