// Package records says which of a Kafka partition's records a segment has. `ingest` writes that in each sealed segment's name and
// each growing one's uri, so the store can tell whether two segments share a row.
//
//	3-5000-to-9000-of-6f1c0e52a1b24c3d-<checksum>.parquet
//	kafka:clicks/3/9000?id=6f1c0e52-a1b2-4c3d-…&…
package records

import (
	"fmt"
	"math"
	"net/url"
	"regexp"
	"strconv"
	"strings"
)

// Log is one numbering of a topic's records. Within it, a partition's offset never names two.
type Log string

// logDigits of a topic's id are 60 random bits.
const logDigits = 16

// LogOf takes a topic's id, and how many times a table has gone back to an earlier offset of the partition.
func LogOf(topicID string, rewinds int) Log {
	digits := strings.ReplaceAll(topicID, "-", "")
	if digits = digits[:min(len(digits), logDigits)]; rewinds == 0 {
		return Log(digits)
	}
	return Log(fmt.Sprintf("%sr%d", digits, rewinds))
}

// Endless is where a growing segment ends.
const Endless = math.MaxInt64

// Range is a partition's offsets from From up to, but without, To.
type Range struct {
	// Log is empty for a file that release 0.7 sealed, whose name does not say.
	Log       Log
	Partition int32
	From, To  int64
}

// Stem begins the names of its sealed files.
func (r Range) Stem() string {
	return fmt.Sprintf("%d-%d-to-%d-of-%s", r.Partition, r.From, r.To, r.Log)
}

var (
	sealedName = regexp.MustCompile(`^(\d+)-(\d+)-to-(\d+)(?:-of-([0-9a-f]{16}(?:r\d+)?))?-[0-9a-f]{16}\.parquet$`)
	growingURI = regexp.MustCompile(`^kafka:[^/#]+/(\d+)/(\d+)\?([^#]*)$`)
)

// OfSealed reads a sealed segment's name. It returns false for one that `ingest` did not write.
func OfSealed(name string) (Range, bool) {
	m := sealedName.FindStringSubmatch(name)
	if m == nil {
		return Range{}, false
	}
	return rangeOf(Log(m[4]), m[1], m[2], m[3])
}

// OfGrowing reads a growing segment's uri. It returns false for one that is no topic's.
func OfGrowing(uri string) (Range, bool) {
	m := growingURI.FindStringSubmatch(uri)
	if m == nil {
		return Range{}, false
	}
	query, err := url.ParseQuery(m[3])
	if err != nil || !query.Has("id") {
		return Range{}, false
	}
	rewinds, _ := strconv.Atoi(query.Get("rewinds")) // Most have none.
	return rangeOf(LogOf(query.Get("id"), rewinds), m[1], m[2], fmt.Sprint(int64(Endless)))
}

func rangeOf(log Log, partition, from, to string) (Range, bool) {
	r := Range{Log: log}
	_, err := fmt.Sscanf(partition+" "+from+" "+to, "%d %d %d", &r.Partition, &r.From, &r.To)
	return r, err == nil
}
