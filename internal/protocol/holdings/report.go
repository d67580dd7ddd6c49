package holdings

import (
	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/bounds"
)

// Report is what a server has said of one load, beyond whether it is done.
type Report struct {
	// DataDigest is the [HashData] of what it loaded.
	DataDigest uint64
	// Bounds are what it measured, if it was asked to and could.
	Bounds bounds.Set
	// Problem says why it could not load it, or would not.
	Problem string
}

// OtherData is the problem of a replica whose digest is not its segment's.
const OtherData = "it loaded other data than the segment's other replicas did: " +
	"if the data was meant to change, put the segment with a new content"

// HashData cuts a server's digest of a replica to the 8 bytes that the store
// keeps. It is 0 only if there is no digest.
func HashData(digest string) uint64 {
	if digest == "" {
		return 0
	}
	return max(1, xxh3.HashString(digest))
}

// Agree reports whether two results of [HashData] may stand for the same data.
func Agree(a, b uint64) bool { return a == 0 || b == 0 || a == b }
