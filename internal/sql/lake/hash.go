package lake

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"
)

// These begin the content of a segment that is a [File].
const hashPrefix, formerHashPrefix = "lake2:", "lake1:"

// IsContent reports whether a segment's content is that of a [File].
func IsContent(content string) bool {
	return strings.HasPrefix(content, hashPrefix) || strings.HasPrefix(content, formerHashPrefix)
}

// origin tells one adding of a file from any other. A path may be used again once its file has been removed.
type origin struct {
	// Place is where the path leads. So no later log can lead a server to another file than the one that `sync` allowed.
	Place string
	// Added is the id of the Iceberg snapshot that added the file, or the time that Delta gives it.
	Added int64
}

// Hash changes whenever the file's live rows or their columns may. It rests only on what every commit and checkpoint must state,
// so it leaves out the count of rows, which Delta keeps among optional statistics.
func (f *File) Hash() string {
	uncounted := *f
	uncounted.Rows = 0
	origins := []origin{f.origin}
	for _, d := range f.Deletes {
		origins = append(origins, d.origin)
	}
	return hashPrefix + hashOf([]any{uncounted, f.Columns.hash, origins, f.members})
}

// FormerHash is what release 0.7 stored, and the only one that its servers find.
func (f *File) FormerHash() string { return formerHashPrefix + hashOf([]any{f, f.Columns.hash}) }

func hashOf(v any) string {
	text, _ := json.Marshal(v) // It has only strings and integers.
	sum := sha256.Sum256(text)
	return fmt.Sprintf("%x", sum[:16])
}
