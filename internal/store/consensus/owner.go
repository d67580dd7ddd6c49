package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// lostAndFound is in a folder that is a whole file system. Only root can read it.
const lostAndFound = "lost+found"

// explainAccess adds the way out to an error of permission in a member's folder.
func explainAccess(dir string, err error) error {
	if !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return fmt.Errorf("%w: %s and all in it must belong to the user who runs the member. As root, run: mkdir -p %[2]s && chown -R %d %[2]s", err, dir, os.Geteuid())
}

// handBack gives what root has written at or below a path in the folder to the folder's owner. An
// operator runs the offline commands with sudo, and the member as its own user.
func (f *folder) handBack(from string) error {
	if os.Geteuid() != 0 || f.inspected {
		return nil
	}
	// The folder's owner decides what is in it, so no link may lead root outside.
	root, err := os.OpenRoot(f.dir)
	if err != nil {
		return err
	}
	defer root.Close()
	top, err := root.Stat(".")
	if err != nil {
		return err
	}
	owner := top.Sys().(*syscall.Stat_t)
	if owner.Uid == 0 {
		return nil
	}
	return fs.WalkDir(root.FS(), from, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if path == lostAndFound {
			return fs.SkipDir
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		// A file with a second name may be somebody else's.
		if stat := info.Sys().(*syscall.Stat_t); stat.Uid != 0 || !info.IsDir() && stat.Nlink > 1 {
			return nil
		}
		return root.Lchown(path, int(owner.Uid), int(owner.Gid))
	})
}
