package source

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// coarsestClock is how long two writes may get the same time from a file system.
const coarsestClock = 2 * time.Second

// walk lists a directory. It follows links last, so that whatever has a name of its own is listed under that.
type walk struct {
	directory
	entries []Entry
	// names has the first name of each path that was reached, spelt with no link.
	names map[string]string
	links []string
}

func (d directory) Walk(ctx context.Context) ([]Entry, error) {
	w := walk{directory: d, names: map[string]string{}, links: []string{"."}}
	for i := 0; i < len(w.links); i++ {
		target, err := filepath.EvalSymlinks(d.URI(w.links[i]))
		if err != nil {
			return nil, fmt.Errorf("following %s: %w", d.URI(w.links[i]), err)
		}
		if err := w.add(ctx, w.links[i], target, nil); err != nil {
			return nil, err
		}
	}
	return w.entries[1:], nil
}

// add lists a name and all below it. A link has no parent.
func (w *walk) add(ctx context.Context, name, target string, parent *unix.Stat_t) error {
	stat, err := w.stat(name)
	if err != nil {
		return err
	}
	first, reached := w.names[target]
	if !reached {
		w.names[target] = name
	} else if first == "." && parent != nil {
		return fmt.Errorf("%q is the folder itself, so a link leads to one above it", w.URI(name))
	}
	if stat.Mode&unix.S_IFMT != unix.S_IFDIR && name != "." {
		fresh := time.Since(time.Unix(stat.Ctim.Unix())).Abs() < coarsestClock
		w.entries = append(w.entries, Entry{Name: name, SameAs: first, Size: stat.Size, Stamp: stampOf(stat), Fresh: fresh})
		return nil
	}
	mount := parent == nil || stat.Dev != parent.Dev || originOf(target).mountRoot
	w.entries = append(w.entries, Entry{Name: name, SameAs: first, Folder: true, Mount: mount, Stamp: fmt.Sprint(stat.Dev, stat.Ino)})
	if reached {
		return nil
	}
	return w.addChildren(ctx, name, target, stat)
}

func (w *walk) addChildren(ctx context.Context, folder, target string, stat *unix.Stat_t) error {
	children, err := os.ReadDir(w.URI(folder))
	if err := errors.Join(err, ctx.Err()); err != nil {
		return err
	}
	for _, child := range children {
		switch name := path.Join(folder, child.Name()); {
		case Hidden(child.Name()):
			w.entries = append(w.entries, Entry{Name: name, Folder: child.IsDir(), Size: sizeOf(child)})
		case child.Type()&fs.ModeSymlink != 0:
			w.links = append(w.links, name)
		default:
			if err := w.add(ctx, name, filepath.Join(target, child.Name()), stat); err != nil {
				return err
			}
		}
	}
	return nil
}

// sizeOf lets a hidden file that grows show that its writer is at work. Such a file may go at any time, and that is no error.
func sizeOf(hidden fs.DirEntry) int64 {
	info, err := hidden.Info()
	if err != nil {
		return 0
	}
	return info.Size()
}
