// Package source lists and reads files in a folder, or in an S3 bucket.
package source

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"
)

// Folder is a path, or a prefix in a bucket. A listing is whole, or else an error.
type Folder interface {
	// URI returns what [Open] takes for a name below the folder. With no name it is the folder's own.
	URI(name string) string
	// Sub returns a subfolder.
	Sub(name string) Folder
	// Parents returns the folders that it is in, nearest first.
	Parents() []Folder
	// Identity tells a folder on disk from another that takes its place. A prefix has none.
	Identity() (string, error)
	// Children lists what is directly in the folder.
	Children(ctx context.Context) ([]Entry, error)
	// Walk lists everything below the folder. It may leave out what is below a [Hidden] one.
	Walk(ctx context.Context) ([]Entry, error)
}

// Entry is a file or a folder.
type Entry struct {
	// Name is relative to the folder that was listed, with slashes.
	Name   string
	Folder bool
	// Mount says that a folder is a link or a mount point.
	Mount bool
	// SameAs, for a link, is the name that its target has in the same walk. Nothing below such a link is listed.
	SameAs string
	Size   int64
	// Stamp changes whenever a file's bytes do, or another folder takes a folder's place.
	Stamp string
	// Behind, for a link, is the path of the folder that it leads to, or of that which has its file.
	Behind string
	// Written is by its server's clock. The writer of a file on disk may have set it.
	// S3 dates an upload of several parts by its start.
	Written time.Time
	// Placed, on a disk, is no earlier than when the file got its name and its bytes. No writer can set it.
	Placed time.Time
	// Fresh says that a file is so new that another write may leave its stamp as it is.
	Fresh bool
}

// File is one state of an object, or a file that may be written while it is read.
type File struct {
	Bytes interface {
		io.ReadCloser
		io.ReaderAt
	}
	Size int64
	// ETag is S3's name for the bytes. A file on disk has none.
	ETag string
	// stamp is as much of an [Entry]'s as an open file shows.
	stamp   string
	written time.Time
}

// Is reports whether it was opened in the state that a listing saw. A header's time is in seconds, and may be rounded up.
func (f File) Is(listed Entry) bool {
	return f.Resembles(listed) && (listed.Written.IsZero() || f.written.Sub(listed.Written) <= time.Second)
}

// Resembles is [File.Is], whatever an object's time.
func (f File) Resembles(listed Entry) bool { return strings.HasPrefix(listed.Stamp+" ", f.stamp+" ") }

// ErrChanged means that a file was overwritten or deleted under its reader.
var ErrChanged = errors.New("it changed while it was read")

const s3Scheme, fileScheme = "s3://", "file://"

// At returns the folder at a path, or at s3://BUCKET/PREFIX.
func At(location string) (Folder, error) {
	if rest, ok := strings.CutPrefix(location, s3Scheme); ok {
		bucket, key, _ := strings.Cut(strings.TrimRight(rest, "/")+"/", "/")
		return prefix{bucket, key}, nil
	}
	location = strings.TrimPrefix(location, fileScheme)
	if location == "" || strings.Contains(location, "://") {
		return nil, fmt.Errorf("%q is neither a path nor s3://BUCKET/PREFIX", location)
	}
	path, err := filepath.Abs(location)
	return directory(path), err
}

// Open opens a path, or s3://BUCKET/KEY. Neither is escaped.
func Open(ctx context.Context, uri string) (File, error) {
	if rest, ok := strings.CutPrefix(uri, s3Scheme); ok {
		bucket, key, _ := strings.Cut(rest, "/")
		return openObject(ctx, bucket, key)
	}
	if uri == "" {
		return File{}, errors.New("it has no uri")
	}
	return openPath(strings.TrimPrefix(uri, fileScheme))
}

// Stat returns a file's entry, as a walk of its folder would have it now, without that walk.
func Stat(ctx context.Context, folder Folder, name string) (Entry, error) {
	if rest, ok := strings.CutPrefix(folder.URI(""), s3Scheme); ok {
		bucket, key, _ := strings.Cut(rest, "/")
		return prefix{bucket, key}.stat(ctx, name)
	}
	stat, err := directory(folder.URI("")).stat(name)
	if err != nil {
		return Entry{}, err
	}
	return fileEntry(name, "", stat), nil
}

// Hidden reports whether a name is, or is below, what Hadoop's tools take for no data, such as _SUCCESS and _temporary.
// A folder such as _year=2020 is a column, as in Spark. So end a folder's name with a slash.
func Hidden(name string) bool {
	for part := range strings.SplitAfterSeq(name, "/") {
		part, folder := strings.CutSuffix(part, "/")
		dotted := strings.HasPrefix(part, ".") && part != "." // S3 does not tidy a key such as events/./a.parquet.
		underscored := strings.HasPrefix(part, "_") && (!folder || !strings.Contains(part, "="))
		if dotted || underscored || strings.HasSuffix(part, "_$folder$") || part == "lost+found" {
			return true
		}
	}
	return false
}

// SHA256 reads to the end, and returns the checksum in hex.
func SHA256(r io.Reader) (string, error) {
	sum := sha256.New()
	_, err := io.Copy(sum, r)
	return fmt.Sprintf("%x", sum.Sum(nil)), err
}
