// Package workdir makes work folders in TMPDIR that a kill does not leave there for good.
//
// Each is locked by its process, and the system ends that lock with the process.
// Whoever makes a folder first removes those that nobody has locked.
package workdir

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"
)

// prefix is not that of any release which took no lock, since one of those may be running.
const prefix = "tidemark-work-"

// Dir is a work folder.
type Dir struct {
	Path string
	lock *flock.Flock
}

// New makes an empty folder.
func New() (*Dir, error) {
	sweep()
	for {
		path, err := os.MkdirTemp("", prefix)
		if err != nil {
			return nil, err
		}
		d := at(path)
		// An error is of a file system with no such locks. Nothing is swept there.
		locked, err := d.lock.TryLock()
		if _, gone := os.Stat(path); (locked || err != nil) && gone == nil {
			return d, nil
		}
		_ = d.lock.Unlock() // Another's sweep took it before it was locked.
	}
}

// Remove deletes the folder. What it cannot delete is left to the next sweep.
func (d *Dir) Remove() {
	_ = os.RemoveAll(d.Path)
	_ = d.lock.Unlock()
}

func at(path string) *Dir {
	return &Dir{Path: path, lock: flock.New(path, flock.SetFlag(os.O_RDONLY))}
}

// sweep passes over what it cannot open, such as another user's folders.
func sweep() {
	entries, _ := os.ReadDir(os.TempDir())
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), prefix) {
			continue
		}
		d := at(filepath.Join(os.TempDir(), entry.Name()))
		if locked, _ := d.lock.TryLock(); locked {
			d.Remove()
		}
	}
}
