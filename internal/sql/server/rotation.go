package server

// A stream's name can pass to another file, as when a logger rotates it. To read on there would give a fresh
// progress to a replica that lacks rows. So a replica keeps to the file that it first opened, and saves a bookmark
// in ID.stream, by which it knows that file after a restart. It leaves a copy beside the streams, for servers that are given the segment later.
// They may be unable to write there, so the store also keeps a digest of the segment's first row.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/sql/stream"
)

const (
	bookmarkFile = ".stream"
	// sharedFolder is in that of the streams.
	sharedFolder = ".tidemark"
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

// FirstRow implements client.StreamDigester.
func (e *engine) FirstRow(id uint64) string {
	if r := e.replica(id); r != nil {
		return r.cursor.First
	}
	return ""
}

// checkFirstRow refuses a file that has been read to its end, and lacks the first row that the store has on record.
func (r *replica) checkFirstRow() error {
	if err := r.CheckDigest(cmp.Or(r.cursor.First, "no row")); err != nil {
		return fmt.Errorf("%w: %w; put the old file back, or commit its rows", err, errRotated)
	}
	return nil
}

// withFirstRowOf looks for the first row in a file that has lost its name before one was read. A producer
// may still have it open. The row is not stored, since the replica has stalled.
func withFirstRowOf(opened *os.File, old *replica) *replica {
	info, err := opened.Stat()
	if err != nil || old.cursor.First != "" {
		return old
	}
	r := *old
	_, next, _ := r.cursor.Next(opened, info.Size()) // With an error it has no row.
	r.cursor.First = next.First
	return &r
}

// checkBookmark refuses a file that lacks what an earlier load of the replica had read.
func (e *engine) checkBookmark(r *replica, file *os.File) error {
	var saved bookmark
	path := e.path(r.ID, bookmarkFile)
	_, err := readSealed(path, &saved)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return e.checkSharedBookmarks(r, file)
	case err != nil:
		err = fmt.Errorf("its bookmark cannot be read: %w", err)
	case saved.URI != r.URI:
	case saved.BeforeRows && saved.Inode != inodeOf(r.source):
		err = errRotated
	default:
		err = saved.Check(file)
	}
	if err != nil {
		return wayOut(err, path)
	}
	return nil
}

// sharedPath names a server's copy of a bookmark. The streams may serve several stores, whose ids are alike.
func (e *engine) sharedPath(id uint64, server string) string {
	return filepath.Join(e.streams, sharedFolder, fmt.Sprint(url.PathEscape(e.identity), ".", id, ".", url.PathEscape(server)))
}

// checkSharedBookmarks refuses a file that lacks what any server has read of the segment. Inodes differ between machines, and do not count.
func (e *engine) checkSharedBookmarks(r *replica, file *os.File) error {
	folder, prefix := filepath.Split(e.sharedPath(r.ID, ""))
	entries, err := os.ReadDir(folder)
	if err != nil && !isUnshared(err) {
		return err
	}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), prefix) {
			continue
		}
		var saved bookmark
		_, err := readSealed(folder+entry.Name(), &saved)
		if err == nil && saved.URI == r.URI {
			err = saved.Check(file)
		}
		if err != nil && !isUnshared(err) {
			return wayOut(err, folder+entry.Name())
		}
	}
	return nil
}

func isUnshared(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission)
}

func wayOut(err error, bookmark string) error {
	return fmt.Errorf("%w; if it has every row of the stream, as a whole copy does, delete %s", err, bookmark)
}

// shareBookmark cannot fail a load, since a server needs only to read its streams.
func (e *engine) shareBookmark(id uint64, b bookmark) {
	path := e.sharedPath(id, e.name)
	err := os.Mkdir(filepath.Dir(path), 0o750)
	if err == nil || errors.Is(err, fs.ErrExist) {
		err = writeSealed(path, b)
	}
	if err != nil {
		e.unshared.Do(func() {
			e.logger.Warn("a bookmark cannot be shared, so a server that is new to a stream will not notice that it was rotated", "error", err)
		})
	}
}

func (e *engine) removeBookmark(id uint64) error {
	err := os.Remove(e.path(id, bookmarkFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if e.streams != "" {
		_ = os.Remove(e.sharedPath(id, e.name)) // One that is left stays true.
	}
	return err
}

// saveBookmark leaves none behind for a replica that has been unloaded meanwhile.
func (e *engine) saveBookmark(r *replica) error {
	b := bookmark{r.URI, r.cursor.Mark(), inodeOf(r.source)}
	e.shareBookmark(r.ID, b)
	err := writeSealed(e.path(r.ID, bookmarkFile), b)
	if _, wanted := e.growing.Load(r.ID); !wanted {
		return e.removeBookmark(r.ID)
	}
	return err
}
