package pinot

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

// facts is the part of a segment's metadata that placement uses.
type facts struct {
	timeSpan
	rows      int64
	bytes     int64
	partition int32
	scheme    scheme // Zero if the segment has no single partition.
	crc, url  string
	status    string // Only a segment of a REALTIME table has one.
	// fromServers says that it is from /metadata, which never has a status.
	fromServers bool
	empty       bool // The controller has recorded that it has no rows.
	merged      bool // One of Pinot's tasks made it from other segments.
	upserted    bool // A task has compacted it that runs only on tables with upserts.
}

func parseFacts(fields map[string]string, column string) (f facts, err error) {
	// Pinot writes -1, or nothing, for a number that it does not know.
	number := func(keys ...string) int64 {
		for _, key := range keys {
			if text := fields[key]; text != "" {
				n, bad := strconv.ParseInt(text, 10, 64)
				if bad != nil {
					err = fmt.Errorf("%s: %q is not a whole number", key, text)
				}
				return n
			}
		}
		return -1
	}
	first, last := number("startTimeMillis", "segment.start.time"), number("endTimeMillis", "segment.end.time")
	f.rows = max(0, number("totalDocs", "segment.total.docs"))
	f.bytes = max(0, number("segment.size.in.bytes"))
	f.empty = number("segment.total.docs") == 0
	if crc := number("segment.crc", "crc"); crc >= 0 {
		f.crc = strconv.FormatInt(crc, 10)
	}
	if err != nil {
		return f, err
	}
	f.url = cmp.Or(fields["segment.download.url"], fields["segment.offline.download.url"], fields["segment.realtime.download.url"])
	if f.url == "null" { // How early versions of Pinot wrote none.
		f.url = ""
	}
	f.status = fields["segment.realtime.status"]
	f.fromServers = fields["totalDocs"] != "" || fields["segmentName"] != ""
	f.merged = strings.Contains(fields["custom.map"], mergeLevel)
	f.upserted = strings.Contains(fields["custom.map"], "UpsertCompact")

	f.timeSpan, err = timeRange(first, last, fields)
	if err != nil {
		return f, err
	}
	// Pinot stamps a segment that has no rows with the time of its making.
	if number("totalDocs", "segment.total.docs") == 0 {
		f.timeSpan = timeSpan{}
	}
	if text := fields["segment.partition.metadata"]; text != "" && column != NoPartitions {
		f.partition, f.scheme, err = parsePartition(text, column)
		if err != nil {
			return f, fmt.Errorf("segment.partition.metadata: %w", err)
		}
	}
	return f, nil
}

// mergeLevel is the key by which Pinot's merge task marks what it makes.
const mergeLevel = "MergeRollupTask.mergeLevel"

// uncommitted reports whether the segment's rows may still grow. consuming is what its
// replicas' states say. A status knows better than they do, since they follow it.
func (e *entry) uncommitted(consuming bool) bool {
	if e == nil || e.status == "" {
		return consuming
	}
	return e.status == inProgress || e.status == "COMMITTING"
}

// suits reports whether the segment can be of this table, going by its type.
func (f *facts) suits(table string) bool {
	switch {
	case f.fromServers:
		return true
	case f.status == "":
		return !strings.HasSuffix(table, "_REALTIME")
	}
	return !strings.HasSuffix(table, "_OFFLINE")
}
