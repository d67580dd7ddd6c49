package server

// A stream's name can pass to another file, as when a logger rotates it. To read on there would give a fresh
// progress to a replica that lacks rows. So a replica keeps to the file that it first opened, and saves a bookmark
// in ID.stream, by which it knows that file after a restart.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/sql/stream"
)

const (
	bookmarkFile = ".stream"
	// bookmarkEvery spaces the syncs of a busy stream's bookmark.
	bookmarkEvery = time.Second
)

var errRotated = errors.New("another file has taken its name, and it may only be appended to")

type bookmark struct {
	URI string
	stream.Mark
	// Inode counts only before the first row, since any file could have that first line. Later, a copy of the file will do.
	Inode uint64
}

func (e *engine) openStream(uri string) (_ *os.File, start int64, _ error) {
	name, offset, _ := strings.Cut(uri, "#")
	start, err := strconv.ParseInt(offset, 10, 64)
	switch {
	case err != nil || start < 0:
		return nil, 0, errors.New("a growing segment's uri must be FILE#OFFSET")
	case e.streams == "":
		return nil, 0, errors.New("a server needs --streams to take a growing segment")
	}
	file, err := os.OpenInRoot(e.streams, name)
	return file, start, err
}

func inodeOf(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// checkBookmark refuses a file that lacks what an earlier load of the replica had read.
func (e *engine) checkBookmark(r *replica, file *os.File) error {
	var saved bookmark
	path := e.path(r.ID, bookmarkFile)
	_, err := readSealed(path, &saved)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		err = fmt.Errorf("its bookmark cannot be read: %w", err)
	case saved.URI != r.URI:
	case saved.BeforeRows && saved.Inode != inodeOf(r.source):
		err = errRotated
	default:
		err = saved.Check(file)
	}
	if err != nil {
		return fmt.Errorf("%w; if it has every row of the stream, as a whole copy does, delete %s", err, path)
	}
	return nil
}

// saveBookmark leaves none behind for a replica that has been unloaded meanwhile.
func (e *engine) saveBookmark(r *replica) error {
	path := e.path(r.ID, bookmarkFile)
	err := writeSealed(path, bookmark{r.URI, r.cursor.Mark(), inodeOf(r.source)})
	if _, wanted := e.growing.Load(r.ID); !wanted {
		return os.RemoveAll(path)
	}
	return err
}
