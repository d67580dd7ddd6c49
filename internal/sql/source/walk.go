package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// coarsestClock is how long two writes may get the same time from a file system.
const coarsestClock = 2 * time.Second

// mostLinks is how many Linux follows in one path.
const mostLinks = 40

// walk lists a directory. It follows links last, so that whatever has a name of its own is listed under that.
type walk struct {
	directory
	entries []Entry
	// names has the first name of each path that was reached, spelt with no link to a folder.
	names       map[string]string
	folderLinks []string
	// fileLinks has the path of each entry that is a link to a file, by its index.
	fileLinks map[int]string
}

func (d directory) Walk(ctx context.Context) ([]Entry, error) {
	w := walk{directory: d, names: map[string]string{}, folderLinks: []string{"."}, fileLinks: map[int]string{}}
	for i := 0; i < len(w.folderLinks); i++ {
		name := w.folderLinks[i]
		target, err := filepath.EvalSymlinks(d.URI(name))
		if err != nil {
			return nil, fmt.Errorf("following %s: %w", d.URI(name), err)
		}
		if err := w.add(ctx, name, target, nil); err != nil {
			return nil, err
		}
	}
	for i, link := range w.fileLinks {
		name, target, err := w.follow(link)
		if err != nil {
			return nil, fmt.Errorf("following %s: %w", link, err)
		}
		w.entries[i].SameAs, w.entries[i].Behind = name, filepath.Dir(target)
	}
	return w.entries[1:], nil
}

// follow returns the last of the walk's names that a link leads through, if any, and the path at which it ends.
// Links that only share a target are files of their own, since a cache such as DVC's keeps equal files once.
func (w *walk) follow(link string) (name, target string, _ error) {
	for range mostLinks {
		next, err := os.Readlink(link)
		if errors.Is(err, unix.EINVAL) { // It is no link.
			return name, link, nil
		} else if err != nil {
			return "", "", err
		}
		if !filepath.IsAbs(next) {
			next = filepath.Dir(link) + "/" + next // Join would cancel a link against the .. after it.
		}
		folder, base := filepath.Split(next)
		if folder, err = filepath.EvalSymlinks(folder); err != nil {
			return "", "", err
		}
		link = filepath.Join(folder, base)
		name = cmp.Or(w.nameOf(link), name)
	}
	return "", "", unix.ELOOP
}

// nameOf returns the name that a path has in the table, if any. It has one even if it came after the walk had read its folder.
func (w *walk) nameOf(target string) string {
	for above := target; ; above = filepath.Dir(above) {
		name, reached := w.names[above]
		switch below := strings.TrimPrefix(target[len(above):], "/"); {
		case reached && (below == "" || !Hidden(below) || !Hidden(below+"/") && !isFile(target)):
			return path.Join(name, below)
		case reached, above == filepath.Dir(above):
			return ""
		}
	}
}

// add lists a name and all below it. A link to a folder has no parent.
func (w *walk) add(ctx context.Context, name, target string, parent *unix.Stat_t) error {
	stat, err := w.stat(name)
	if err != nil {
		return err
	}
	first := w.names[target]
	if parent == nil {
		first = w.nameOf(target)
	}
	reached := first != ""
	if !reached {
		w.names[target] = name
	} else if first == "." && parent != nil {
		return fmt.Errorf("%q is the folder itself, so a link leads to one above it", w.URI(name))
	}
	if stat.Mode&unix.S_IFMT != unix.S_IFDIR && name != "." {
		w.entries = append(w.entries, fileEntry(name, first, stat))
		return nil
	}
	mount := parent == nil || stat.Dev != parent.Dev || originOf(target).mountRoot
	folder := Entry{Name: name, SameAs: first, Folder: true, Mount: mount, Stamp: fmt.Sprint(stat.Dev, stat.Ino)}
	if parent == nil {
		folder.Behind = target
	}
	w.entries = append(w.entries, folder)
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
		name, own := path.Join(folder, child.Name()), filepath.Join(target, child.Name())
		switch isLink := child.Type()&fs.ModeSymlink != 0; {
		case Hidden(child.Name() + "/"), Hidden(child.Name()) && isFile(own):
			w.addHidden(name, child)
		case isLink && !isFile(own):
			w.folderLinks = append(w.folderLinks, name)
		default:
			if isLink {
				w.fileLinks[len(w.entries)] = own
			}
			err := w.add(ctx, name, own, stat)
			// A writer has renamed its temporary file. That is as if the walk had come a moment later.
			hasGone := errors.Is(err, fs.ErrNotExist) && child.Type().IsRegular() && w.isStill(folder, stat)
			if err != nil && !hasGone {
				return err
			}
		}
	}
	return nil
}

// isStill reports whether a folder is the one that was read.
func (w *walk) isStill(folder string, was *unix.Stat_t) bool {
	now, err := w.stat(folder)
	return err == nil && now.Dev == was.Dev && now.Ino == was.Ino
}

// addHidden lists nothing below a name. It may go at any time, and that is no error.
func (w *walk) addHidden(name string, child fs.DirEntry) {
	entry := Entry{Name: name, Folder: child.IsDir()}
	if stat, err := w.stat(name); err == nil && !child.IsDir() {
		entry = fileEntry(name, "", stat)
	}
	w.entries = append(w.entries, entry)
}

func fileEntry(name, sameAs string, stat *unix.Stat_t) Entry {
	placed := time.Unix(stat.Ctim.Unix())
	fresh := time.Since(placed).Abs() < coarsestClock
	return Entry{Name: name, SameAs: sameAs, Size: stat.Size, Stamp: stampOf(stat), Written: time.Unix(stat.Mtim.Unix()), Placed: placed, Fresh: fresh}
}

func isFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.IsDir()
}
