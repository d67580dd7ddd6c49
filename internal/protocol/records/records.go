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

var growingURI = regexp.MustCompile(`^kafka:[^/#]+/(\d+)/(\d+)\?([^#]*)$`)

// checksumDigits end a sealed file's name.
const checksumDigits = 16

// OfSealed reads a sealed segment's name. It returns false for one that `ingest` did not write.
// The store may call it for each segment of a table while writers wait, so it allocates nothing.
func OfSealed(name string) (Range, bool) {
	name, isParquet := strings.CutSuffix(name, ".parquet")
	last := len(name) - checksumDigits - 1
	if !isParquet || last < 0 || name[last] != '-' || !isHex(name[last+1:]) {
		return Range{}, false
	}
	offsets, log, namesLog := strings.Cut(name[:last], "-of-")
	digits, rewinds, rewound := strings.Cut(log, "r")
	if namesLog && (len(digits) != logDigits || !isHex(digits) || rewound && !isDecimal(rewinds)) {
		return Range{}, false
	}
	partition, offsets, _ := strings.Cut(offsets, "-")
	from, to, _ := strings.Cut(offsets, "-to-")
	return rangeOf(Log(log), partition, from, to)
}

func isDecimal(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(r rune) bool { return r < '0' || r > '9' })
}

func isHex(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return (r < '0' || r > '9') && (r < 'a' || r > 'f') })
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
	if !isDecimal(partition) || !isDecimal(from) || !isDecimal(to) {
		return Range{}, false
	}
	number, badPartition := strconv.ParseInt(partition, 10, 32)
	first, badFrom := strconv.ParseInt(from, 10, 64)
	end, badTo := strconv.ParseInt(to, 10, 64)
	return Range{log, int32(number), first, end}, badPartition == nil && badFrom == nil && badTo == nil
}
