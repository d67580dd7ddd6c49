// Package workdir makes work folders in TMPDIR that a kill does not leave there for good.
//
// Each is locked by its process, and the system ends that lock with the process.
// Whoever makes a folder first removes those that nobody has locked.
package workdir

import (
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/gofrs/flock"
)

// prefix is not that of any release which took no lock, since one of those may be running.
const prefix = "tidemark-work-"

// Dir is a work folder.
type Dir struct {
	Path string

	mu   sync.Mutex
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

// Restore makes the folder again, empty, if a cleaner of TMPDIR has removed it. It takes no folder that another has made in its place.
func (d *Dir) Restore() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for !d.isInPlace() { // Another's sweep can take it before it is locked.
		if err := os.Mkdir(d.Path, 0o700); err != nil {
			return err
		}
		_ = d.lock.Unlock()
		_ = d.lock.Lock() // It fails if the folder has gone again, or there are no such locks.
	}
	return nil
}

// isInPlace reports whether its path still names the folder that it has locked.
func (d *Dir) isInPlace() bool {
	named, gone := os.Lstat(d.Path)
	own, err := d.lock.Stat()
	return gone == nil && err == nil && os.SameFile(named, own)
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
		if locked, _ := d.lock.TryLock(); locked && d.isInPlace() {
			d.Remove()
		}
		_ = d.lock.Unlock()
	}
}
