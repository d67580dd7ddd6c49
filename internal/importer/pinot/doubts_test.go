package pinot_test

import (
	"fmt"
	"strings"
	"testing"
)

// streamed is one segment of table t_REALTIME. It is consuming if it is the last of its stream.
type streamed struct {
	stream     int
	partitions string // Of 2, in its metadata.
	server     string
}

// realtime returns all five files of such a table.
func realtime(config string, segments ...streamed) files {
	var states, metadata []string
	for i, s := range segments {
		name, state, status := fmt.Sprintf("t__%d__%d__20270105T1200Z", s.stream, i), "ONLINE", "DONE"
		if i+1 == len(segments) || segments[i+1].stream != s.stream {
			state, status = "CONSUMING", "IN_PROGRESS"
		}
		states = append(states, fmt.Sprintf(`%q:{%q:%q}`, name, s.server, state))
		metadata = append(metadata, fmt.Sprintf(`%q:{"segment.realtime.status":%q,%s}`, name, status, partitioned(column("id", 2, s.partitions))))
	}
	view := `{"REALTIME":{` + strings.Join(states, ",") + `}}`
	return files{
		view: view, ideal: view, table: "t", lineage: noLineage, metadata: "{" + strings.Join(metadata, ",") + "}",
		config: `{"tableName":"t","tableType":"REALTIME",` + config + `}`,
	}
}

// numbers checks each segment's partition, with - for none, and the table's function.
func (f files) numbers(t *testing.T, want, function string) {
	t.Helper()
	segments, settings, err := f.read()
	var got []string
	for _, s := range segments {
		if s.Partition == nil {
			got = append(got, "-")
		} else {
			got = append(got, fmt.Sprint(*s.Partition))
		}
	}
	if got, set := strings.Join(got, " "), settings["partition_function"]; got != want || set != function || err != nil {
		t.Errorf("got %q by %q, %v; want %q by %q", got, set, err, want, function)
	}
}

const (
	pruner   = `"routing":{"segmentPrunerTypes":["time","Partition"]}`
	noPruner = `"routing":{"segmentPrunerTypes":["time"]}`
	upserts  = `,"upsertConfig":{"mode":"FULL"}`
	dedup    = `,"dedupConfig":{"dedupEnabled":true}`
)

func TestAConsumingSegmentIsPrunedByKeyOnlyIfTheStreamIsKeyed(t *testing.T) {
	keyed := []streamed{{1, "[1]", "a"}, {1, "[1]", "a"}}
	realtime(pruner, keyed...).numbers(t, "1 1", "murmur2")
	realtime(`"routing":{"routingTableBuilderName":"PartitionAwareRealtime"}`, keyed...).numbers(t, "1 1", "murmur2")
	realtime(noPruner, keyed...).numbers(t, "1 -", "murmur2")
	realtime(pruner, streamed{1, "[0,1]", "a"}, streamed{1, "[1]", "a"}).numbers(t, "- -", "murmur2")
	realtime(pruner, streamed{1, "[0]", "a"}, streamed{1, "[1]", "a"}).numbers(t, "0 -", "murmur2")
}

func TestAStreamIsNotTakenAsKeyedUntilItHasCommitted(t *testing.T) {
	realtime(pruner, streamed{0, "[0]", "a"}, streamed{1, "[1]", "a"}).numbers(t, "- -", "murmur2")
	// One partition speaks for the others of its stream, and not for a second stream, which has its own producer.
	realtime(pruner, streamed{0, "[0]", "a"}, streamed{0, "[0]", "a"}, streamed{1, "[1]", "a"}, streamed{10001, "[1]", "a"}).numbers(t, "0 0 1 -", "murmur2")
}

func TestAnUpsertSegmentStaysWithItsStream(t *testing.T) {
	realtime(pruner+upserts, streamed{0, "[0]", "a"}, streamed{0, "[0]", "a"}).numbers(t, "0 0", "murmur2")
	realtime(pruner+upserts, streamed{0, "[1]", "a"}, streamed{0, "[0]", "a"}).numbers(t, "0 0", "")

	// The store refuses a number outside the count.
	if _, got, err := realtime(pruner+upserts, streamed{10001, "[1]", "a"}).read(); got["partition_count"] != "" || err != nil {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestADedupTablesColdSegmentsAreNotTiedToItsStream(t *testing.T) {
	tiered := []streamed{{0, "[0]", "cold"}, {0, "[0]", "hot"}, {0, "[0]", "hot"}}
	realtime(pruner+dedup, tiered...).numbers(t, "- 0 0", "murmur2")
	realtime(pruner+upserts, tiered...).numbers(t, "0 0 0", "murmur2")
}

func TestAGuessedStepIsNeverTooShortForAColumnOfDays(t *testing.T) {
	const pacific, kathmandu = midnight + 8*hourMillis, midnight - 345*60_000
	for name, c := range map[string]struct{ first, last, step int64 }{
		"a row from 1970":           {0, midnight, dayMillis},
		"an unset clock":            {5, midnight, dayMillis},
		"UTC-8":                     {pacific - 2*dayMillis, pacific, dayMillis + hourMillis},
		"UTC+5:45":                  {kathmandu, kathmandu, dayMillis + hourMillis},
		"across a change of clocks": {pacific - 90*dayMillis - hourMillis, pacific, dayMillis + hourMillis},
		"hours are not days":        {pacific - 3*hourMillis, pacific, hourMillis},
		"hours in UTC+5:45":         {kathmandu - 3*hourMillis, kathmandu, hourMillis},
	} {
		t.Run(name, func(t *testing.T) {
			gives(t, "ONLINE", strings.Trim(spanning(c.first, c.last, ""), "{}"), fmt.Sprintf(`"start":%d,"end":%d,`, c.first, c.last+c.step))
		})
	}
}

func TestAHalfThatOnlyTheViewLacksIsRefused(t *testing.T) {
	const history = `{"OFFLINE":{"r":{"a":"ONLINE"}},"REALTIME":`
	f := files{view: history + `null}`, ideal: history + `{"s":{"a":"ONLINE"}}}`, table: "t", lineage: noLineage}
	f.isRefused(t, "/tables/t/idealstate?tableType=OFFLINE")
	f.ideal = history + `null}`
	f.routes(t, "r:a/")
}

func TestATableMayBeCalledMerged(t *testing.T) {
	for _, name := range []string{"merged_t_OFFLINE_0", "merged_t_1388534400000_1388534400000_0"} {
		files{view: onA(name), ideal: onA(name), metadata: `{"` + name + `":{}}`, lineage: noLineage}.routes(t, name+":a/")
	}
	files{view: onA("merged_t_16071_16072_0", "t_16072_16072_3")}.routes(t, "merged_t_16071_16072_0:a/ t_16072_16072_3:a/")
}

func TestAMergeThatWasLeftOpenMayLoseAnInputToRetention(t *testing.T) {
	const open = `{"id":"t","listFields":{"1":["w,x","y","IN_PROGRESS","1"]}}`
	files{view: onA("x", "y"), ideal: onA("x", "y"), lineage: open}.routes(t, "x:a/")
	// With none left, the merge may have ended after the lineage was fetched.
	files{view: onA("y"), ideal: onA("y"), lineage: open}.isRefused(t, "revertReplaceSegments")
	// A view also lacks a segment whose servers are down.
	files{view: onA("x", "y"), lineage: open}.isRefused(t, "fetch them all again")
}
