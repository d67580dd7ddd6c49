package pinot

import (
	"regexp"
	"strconv"
	"strings"
)

// This file reads what Pinot's own names for segments show, where no other file does.

// streamPartition matches TABLE__PARTITION__SEQUENCE__TIME, and PREFIX__TABLE__PARTITION__TIME__SUFFIX.
var streamPartition = regexp.MustCompile(`__(\d{1,9})__[^_]+__[^_]+$`)

// streamOf returns the partition of the stream that a segment's name shows.
func streamOf(name string) (partition int32, named bool) {
	found := streamPartition.FindStringSubmatch(name)
	if found == nil {
		return 0, false
	}
	n, _ := strconv.Atoi(found[1]) // It has at most nine digits.
	return int32(n), true
}

// mergedName matches merged_LEVEL_MILLIS_NUMBERS_TABLE. A table's own name may start with merged_ too.
var mergedName = regexp.MustCompile(`^merged_(.+?)_\d{13}(_.*)`)

// mergeLevelOf returns the level of a segment that Pinot's merge task has named, and otherwise "".
func (t *table) mergeLevelOf(name string) string {
	found := mergedName.FindStringSubmatch(name)
	if found == nil || !strings.Contains(found[2], rawName(t.Name)) {
		return ""
	}
	return found[1]
}

// timedName matches TABLE_FIRST_LAST_SEQUENCE. A merged segment's has merged_LEVEL_ before that.
var timedName = regexp.MustCompile(`_(\d[\d-]{4,})_(\d[\d-]{4,})(?:_\d{1,4})?$`)

// nameRange spans the times in some segments' names. Those of one length sort as text.
type nameRange struct{ first, last, example string }

func (t *table) noteLevel(name string) {
	times := timedName.FindStringSubmatch(name)
	if times == nil || len(times[1]) != len(times[2]) {
		return
	}
	level := t.mergeLevelOf(name)
	span, seen := t.levels[level]
	if !seen {
		span = nameRange{times[1], times[2], name}
	}
	t.levels[level] = nameRange{min(span.first, times[1]), max(span.last, times[2]), span.example}
}

// mergedOverOthers names a merged segment, if its level shares a time with another.
// Pinot merges from the oldest on, so levels overlap while replaced segments are still there.
func (t *table) mergedOverOthers() string {
	for level, a := range t.levels {
		for other, b := range t.levels {
			if level != "" && other != level && len(a.first) == len(b.first) && a.first <= b.last && b.first <= a.last {
				return a.example
			}
		}
	}
	return ""
}
