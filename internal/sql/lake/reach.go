package lake

// Whoever writes a table's log is trusted with that table alone. Its files are read with the keys of `sync` and of servers,
// which open every other table too. So a log may name only what is in its table's folder, or in one that the operator allows.

import (
	"fmt"
	"slices"
	"strings"
)

const inBucket = "s3://"

// OutsideError is the URI of a file that a log names, in a folder that it may not reach.
type OutsideError string

func (e OutsideError) Error() string {
	return fmt.Sprintf("it names %.200q, which is outside its table's folder", string(e))
}

// reach is the folders that a log may name files in. Each is a URI that ends in a slash.
type reach struct {
	home    string
	allowed []string
}

// home is the table's folder. It follows from where the log is, and never from what the log says.
func (c Commit) home() string {
	for _, log := range []string{deltaFolder, icebergFolder} {
		if table, inTable := strings.CutSuffix(c.Folder(), "/"+log+"/"); inTable {
			return strings.TrimRight(table, "/") + "/"
		}
	}
	return c.Folder()
}

func (r reach) check(uri string) error {
	holds := func(folder string) bool { return strings.HasPrefix(uri, folder) }
	// Some servers of S3 tidy a key as a disk does a path, and take a backslash for a slash.
	parts := strings.FieldsFunc(uri, func(c rune) bool { return c == '/' || c == '\\' })
	switch {
	case slices.Contains(parts, ".."):
		return unsupported("a path with .. in it (%.200q)", uri)
	case strings.HasPrefix(r.home, inBucket) && !strings.HasPrefix(uri, inBucket):
		return unsupported("a path on a disk in a log that is in a bucket (%.200q)", uri)
	case !holds(r.home) && !slices.ContainsFunc(r.allowed, holds):
		return OutsideError(uri)
	}
	return nil
}

// place spells a URI so that it stays the same when the table's folder moves.
func (r reach) place(uri string) string {
	if below, atHome := strings.CutPrefix(uri, r.home); atHome {
		return "./" + below
	}
	return uri
}

// uriOf respells a log's absolute path for [source.Open].
func uriOf(path string) (string, error) {
	scheme, rest, _ := strings.Cut(path, ":")
	switch {
	case strings.HasPrefix(path, "/"):
		return path, nil
	case (scheme == "s3" || scheme == "s3a" || scheme == "s3n") && strings.HasPrefix(rest, "//"):
		return "s3:" + rest, nil
	case scheme == "file" && strings.HasPrefix(rest, "///"):
		return rest[len("//"):], nil
	case scheme == "file" && strings.HasPrefix(rest, "/") && !strings.HasPrefix(rest, "//"):
		return rest, nil
	}
	return "", unsupported("a path that is neither absolute nor in S3 (%.200q)", path)
}
