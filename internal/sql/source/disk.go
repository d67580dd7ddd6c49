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

// directory is an absolute path.
type directory string

func (d directory) URI(name string) string { return filepath.Join(string(d), name) }
func (d directory) Sub(name string) Folder { return directory(d.URI(name)) }

// Children takes what it cannot examine for a folder, so that only a walk of that one fails.
func (d directory) Children(context.Context) (entries []Entry, _ error) {
	children, err := os.ReadDir(string(d))
	if err != nil {
		return nil, err
	}
	for _, child := range children {
		info, err := os.Stat(d.URI(child.Name()))
		entries = append(entries, Entry{Name: child.Name(), Folder: err != nil || info.IsDir()})
	}
	return entries, nil
}

func (d directory) Walk(ctx context.Context) ([]Entry, error) {
	top, err := d.stat("")
	if err != nil {
		return nil, err
	}
	return d.walk(ctx, nil, "", top)
}

// walk follows links. The system refuses a path that goes round a loop of them.
func (d directory) walk(ctx context.Context, entries []Entry, folder string, parent *unix.Stat_t) ([]Entry, error) {
	children, err := os.ReadDir(d.URI(folder))
	if err := errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	for _, child := range children {
		name := path.Join(folder, child.Name())
		if Hidden(child.Name()) {
			entries = append(entries, Entry{Name: name})
			continue
		}
		stat, err := d.stat(name)
		if err != nil {
			return nil, err
		}
		if stat.Mode&unix.S_IFMT != unix.S_IFDIR {
			entries = append(entries, Entry{Name: name, Size: stat.Size, Stamp: stampOf(stat)})
			continue
		}
		entries = append(entries, Entry{Name: name, Folder: true, Mount: stat.Dev != parent.Dev || !child.IsDir()})
		if entries, err = d.walk(ctx, entries, name, stat); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

func (d directory) stat(name string) (*unix.Stat_t, error) {
	var stat unix.Stat_t
	if err := unix.Stat(d.URI(name), &stat); err != nil {
		return nil, &fs.PathError{Op: "stat", Path: d.URI(name), Err: err}
	}
	return &stat, nil
}

// stampOf rests on the time of the last change, which `cp -p` and rsync cannot set as they do that of the last write.
func stampOf(stat *unix.Stat_t) string {
	if time.Since(time.Unix(stat.Ctim.Unix())).Abs() < coarsestClock {
		return ""
	}
	return fmt.Sprint(stat.Ino, stat.Size, stat.Mtim, stat.Ctim)
}

func openPath(path string) (File, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0) // A pipe would wait for a writer.
	if err != nil {
		return File{}, err
	}
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = errors.New("it is not a regular file")
	}
	if err != nil {
		return File{}, errors.Join(err, file.Close())
	}
	return File{Bytes: file, Size: info.Size()}, nil
}

func (d directory) Inode() (string, error) {
	stat, err := d.stat("")
	if err != nil {
		return "", err
	}
	return fmt.Sprint(stat.Ino), nil
}

// Lists reports whether a walk of a folder would enter a path.
func Lists(f Folder, path string) bool {
	absolute, _ := filepath.Abs(path) // With an error it is below nothing.
	below, err := filepath.Rel(f.URI(""), absolute)
	return err == nil && (below == "." || filepath.IsLocal(below) && !Hidden(below))
}
