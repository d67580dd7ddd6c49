//go:build !linux

package sidecar

import (
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

func lockName(name string) (release func() error, taken bool, err error) {
	lock := flock.New(filepath.Join(os.TempDir(), name))
	locked, err := lock.TryLock()
	return lock.Close, err == nil && !locked, err
}
