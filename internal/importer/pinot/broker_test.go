package pinot_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"testing"
)

// routes checks each segment's servers, written NAME:ONLINE/OFFLINE.
func (f files) routes(t *testing.T, want string) {
	t.Helper()
	segments, _, err := f.read()
	var got []string
	for _, s := range segments {
		got = append(got, fmt.Sprintf("%s:%s/%s", s.Name, strings.Join(s.Replicas, ","), strings.Join(s.Offline, ",")))
	}
	if strings.Join(got, " ") != want || err != nil {
		t.Errorf("got %q, %v; want %q", strings.Join(got, " "), err, want)
	}
}

func (f files) isRefused(t *testing.T, want string) {
	t.Helper()
	if _, _, err := f.read(); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v; want a refusal with %q", err, want)
	}
}

// gives checks what the metadata makes of a single segment s.
func gives(t *testing.T, state, fields, want string) {
	t.Helper()
	got, err := read(stored(`"s":{"a":"`+state+`"}`), "", `{"s":{`+fields+`}}`, "")
	if want = `{"table":"t","segment":"s",` + want + `"replicas":["a"]}`; err != nil || !sameJSON(got[0], want) {
		t.Errorf("%s\n got %s, %v\nwant %s", fields, got, err, want)
	}
}

func sameJSON(a, b string) bool {
	var x, y any
	return json.Unmarshal([]byte(a), &x) == nil && json.Unmarshal([]byte(b), &y) == nil && fmt.Sprint(x) == fmt.Sprint(y)
}

func stored(segments string) string { return `{"id":"t","mapFields":{` + segments + `}}` }

// onA is a view or ideal state with the named segments online on server a.
func onA(names ...string) string {
	var segments []string
	for _, name := range names {
		segments = append(segments, fmt.Sprintf(`%q:{"a":"ONLINE"}`, name))
	}
	return stored(strings.Join(segments, ","))
}

// lineage takes entries of the form "FROM TO STATE".
func lineage(entries ...string) string {
	var texts []string
	for i, entry := range entries {
		f := strings.Fields(entry)
		texts = append(texts, fmt.Sprintf(`"%d":{"segmentsFrom":[%q],"segmentsTo":[%q],"state":%q,"timestamp":1}`, i, f[0], f[1], f[2]))
	}
	return `{"tableNameWithType":"t","lineageEntries":{` + strings.Join(texts, ",") + `}}`
}

func TestASegmentWhoseServersAreAllDownIsMissing(t *testing.T) {
	files{view: onA("r"), ideal: onA("r", "s"), lineage: noLineage}.routes(t, "r:a/ s:/a")
	files{view: onA(), ideal: onA("s"), lineage: noLineage}.routes(t, "s:/a")
	files{view: onA("r"), metadata: `{"r":{},"s":{}}`}.routes(t, "r:a/ s:/unassigned")
}

func TestMetadataAloneDoesNotGuessWhichTableLacksASegment(t *testing.T) {
	const hybrid = `{"OFFLINE":{"r":{"a":"ONLINE"}},"REALTIME":{}}`
	segments, _, err := files{view: hybrid, table: "t", metadata: `{"r":{},"s":{"segment.realtime.status":"DONE"}}`}.read()
	if err != nil || len(segments) != 2 || segments[1].Table != "t_REALTIME" {
		t.Errorf("got %v, %v", segments, err)
	}
	files{view: hybrid, table: "t", metadata: `{"r":{},"s":{"totalDocs":1}}`}.isRefused(t, "/tables/t/idealstate")
}

func TestOnlyReplicasThatBothFilesHaveServingAreOnline(t *testing.T) {
	files{
		view:    stored(`"s":{"a":"CONSUMING","b":"ONLINE","c":"ERROR","gone":"ONLINE"}`),
		ideal:   stored(`"s":{"a":"ONLINE","b":"OFFLINE","c":"ONLINE","d":"ONLINE"}`),
		lineage: noLineage,
	}.routes(t, "s:a/b,c,d")
}

func TestASegmentThatIsBeingDeletedIsIgnored(t *testing.T) {
	files{view: onA("r", "s"), ideal: onA("r"), lineage: noLineage, metadata: `{"r":{},"old":{}}`}.routes(t, "r:a/")
}

func TestAnAbandonedConsumingSegmentIsIgnored(t *testing.T) {
	const stopped, next = `"t__0__7__x":{"a":"OFFLINE"}`, `,"t__0__8__x":{"a":"CONSUMING"}`
	const metadata = `{"t__0__7__x":{"segment.realtime.status":"IN_PROGRESS"}}`
	files{view: stored(stopped), ideal: stored(stopped), lineage: noLineage}.routes(t, "")
	files{view: stored(stopped + next), metadata: metadata}.routes(t, "t__0__8__x:a/")

	// Its server may only be restarting.
	files{view: stored(stopped), ideal: stored(`"t__0__7__x":{"a":"CONSUMING"}`), lineage: noLineage}.routes(t, "t__0__7__x:/a")
	files{view: stored(stopped + `,"t__1__8__x":{"a":"CONSUMING"}`), metadata: metadata}.isRefused(t, "/tables/t/idealstate")
}

func TestASegmentWithNoRowsIsNeverMissing(t *testing.T) {
	view := stored(`"r":{"a":"ERROR"},"s":{"a":"ERROR"}`)
	files{view: view, metadata: `{"r":{"segment.total.docs":"0"},"s":{"segment.total.docs":"-1"}}`}.routes(t, "s:/a")
}

func TestReplacedRowsCountOnce(t *testing.T) {
	for want, text := range map[string]string{
		"y:a/ z:a/": lineage("x y COMPLETED"),
		"x:a/ z:a/": lineage("x y IN_PROGRESS"),
		"x:a/ y:a/": lineage("x z REVERTED"),
		"z:a/":      lineage("y z COMPLETED", "x y COMPLETED"),
		"x:a/":      `{"id":"t","mapFields":{},"listFields":{"1":["y,z","x","COMPLETED","1"]}}`,
	} {
		files{view: onA("x", "y", "z"), lineage: text}.routes(t, want)
	}
	// The middle of a chain may be deleted before its start.
	files{view: onA("x", "z"), lineage: lineage("x y COMPLETED", "y z COMPLETED")}.routes(t, "z:a/")
	// The replaced segment is no stand-in for a successor that is down.
	files{view: onA("x"), ideal: onA("x", "y"), lineage: lineage("x y COMPLETED")}.routes(t, "y:/a")
}

func TestFilesFromDifferentMomentsLoseNoRows(t *testing.T) {
	files{view: onA("x"), ideal: onA("x"), lineage: lineage("x y COMPLETED")}.isRefused(t, "fetch them all again")
	files{view: onA("y"), lineage: lineage("x y IN_PROGRESS")}.isRefused(t, "fetch them all again")
}

func TestALackingFileIsNamedByItsRequest(t *testing.T) {
	const hybrid = `{"OFFLINE":{},"REALTIME":{}}`
	files{view: onA("s"), metadata: `{"s":{"custom.map":"{\"MergeRollupTask.mergeLevel\":\"1day\"}"}}`}.isRefused(t, "/segments/t/lineage?type=OFFLINE")
	files{view: onA("merged_1day_1799000000000_0_t_0"), metadata: `{"merged_1day_1799000000000_0_t_0":{}}`, lineage: noLineage}.isRefused(t, "/segments/t/lineage")
	files{view: onA("s"), ideal: onA("s")}.isRefused(t, "/segments/t/lineage?type=OFFLINE")
	files{view: hybrid, table: "t", ideal: hybrid, lineage: noLineage}.isRefused(t, "/segments/t/lineage?type=REALTIME")
	files{view: hybrid, table: "t", ideal: `{"OFFLINE":{},"REALTIME":null}`}.isRefused(t, "/tables/t/idealstate")
}

func TestAFileOfTheWrongKindIsNamed(t *testing.T) {
	const notFound = `{"code":404,"error":"Table t not found"}`
	for _, f := range []files{{view: notFound}, {ideal: notFound}, {lineage: notFound}, {metadata: notFound}} {
		f.isRefused(t, `error from Pinot's controller (HTTP 404, "Table t not found")`)
	}
	files{view: onA("s"), metadata: `{"OFFLINE":{"s":{"a":"ONLINE"}}}`}.isRefused(t, "not segment metadata")
	files{view: onA("s"), lineage: `{"id":"t","listFields":{},"mapFields":{"s":{}}}`}.isRefused(t, "not a segment lineage")
	files{view: onA("s"), ideal: stored(`"s":{"a":"ERROR"}`)}.isRefused(t, "this is a view")
}

func TestTheLastValueCoversItsWholeStep(t *testing.T) {
	const midnight, hour, day = 1388534400000, 3_600_000, 86_400_000 // 2014-01-01
	for _, c := range []struct {
		at, step int64
		raw      string
	}{
		{midnight, day, "16071"},
		{midnight, hour, "385704"},
		{midnight, 300_000, "4628448"},
		{midnight, 1000, "1388534400"},
		{midnight, 1, "1388534400000"},
		{midnight, 1, "1388534400000123"},
		{midnight, day, "20140101"},
		{midnight, day, "2014-01-01"},
		{midnight - 9*hour, day + hour, "20140101"},
		{midnight, 31 * day, "201401"},
		{midnight, hour, "2014010100"},
		{midnight, day, ""},
		{midnight + hour, day + hour, ""}, // It is midnight in UTC-1.
		{midnight + 5, 1, ""},
	} {
		fields := fmt.Sprintf(`"segment.start.time":"%d","segment.end.time":"%[1]d","segment.time.unit":"MILLISECONDS","segment.end.time.raw":%q`, c.at, c.raw)
		gives(t, "ONLINE", fields, fmt.Sprintf(`"start":%d,"end":%d,`, c.at, c.at+c.step))
	}
	gives(t, "ONLINE", `"startTimeMillis":0,"endTimeMillis":86400000,"timeUnit":"DAYS"`, `"start":0,"end":172800000,`)
}

func TestMetadataThatIsIncompleteOrUntrueDoesNotPrune(t *testing.T) {
	const times = `"segment.start.time":"5","segment.end.time":"9","segment.time.unit":"MILLISECONDS"`
	gives(t, "ONLINE", `"segment.start.time":"385704","segment.end.time":"385705"`, "")
	gives(t, "ONLINE", times+`,"segment.end.time.raw":"16071"`, "")
	gives(t, "CONSUMING", times+`,"segment.realtime.status":"IN_PROGRESS","segment.crc":"1"`, "")
	gives(t, "ONLINE", times+`,"segment.realtime.status":"COMMITTING"`, "")
	gives(t, "CONSUMING", times+`,"segment.realtime.status":"DONE"`, `"start":5,"end":10,`)
	gives(t, "CONSUMING", `"startTimeMillis":5,"endTimeMillis":9`, "")
	gives(t, "ONLINE", partitioned(column("id", 4, "[4]")), "")
	gives(t, "ONLINE", partitioned(`"id":{"numPartitions":4,"partitions":[1]}`), "")
}

func TestTheChecksumIsTheContent(t *testing.T) {
	gives(t, "ONLINE", `"segment.crc":"42","segment.download.url":"s3://b/s"`, `"content":"42","uri":"s3://b/s",`)
	gives(t, "ONLINE", `"segment.crc":"-1","segment.offline.download.url":"s3://b/s"`, `"uri":"s3://b/s",`)
}

func twoFunctions(a, b string) files {
	of := func(function string) string {
		return partitioned(`"id":{"numPartitions":4,"partitions":[1],"functionName":` + function + `}`)
	}
	return files{view: onA("r", "s"), metadata: `{"r":{` + of(a) + `},"s":{` + of(b) + `}}`}
}

func TestOneFunctionWithTwoSeedsIsRefused(t *testing.T) {
	twoFunctions(`"Murmur3","functionConfig":{"seed":"1"}`, `"Murmur3","functionConfig":{"seed":"2"}`).isRefused(t, "seed=2")
	twoFunctions(`"Plugin","functionConfig":{"salt":"1"}`, `"Plugin"`).isRefused(t, "salt=1")
}

// Pinot 1.2 to 1.5 gives a consuming segment the options, and drops them when it is committed.
func TestOptionsThatOnlySomeSegmentsHaveAreNotTrusted(t *testing.T) {
	const with, without = `"Murmur3","functionConfig":{"seed":"1"}`, `"Murmur3"`
	for _, f := range []files{twoFunctions(with, without), twoFunctions(without, with)} {
		if _, got, err := f.read(); got["partition_function"] != "" || got["partition_count"] != "4" {
			t.Errorf("got %v, %v", got, err)
		}
	}
}

func TestSpellingsOfAFunctionAreOneFunction(t *testing.T) {
	for want, f := range map[string]files{
		"murmur2": twoFunctions(`"murmur"`, `"Murmur","functionConfig":null`),
		"murmur3": twoFunctions(`"MURMUR3","functionConfig":{"seed":""}`, `"Murmur3","functionConfig":{"seed":"0","variant":"x86_32"}`),
		"":        twoFunctions(`"plugin"`, `"Plugin"`),
	} {
		_, got, err := f.read()
		if !maps.Equal(got, map[string]string{"partition_function": want, "partition_count": "4", "x_pinot_partition_column": "id"}) {
			t.Errorf("%q: got %v, %v", want, got, err)
		}
	}
}

func TestReplicasIsTheIdealStatesUsualNumber(t *testing.T) {
	const two = `{"a":"ONLINE","b":"ONLINE"}`
	ideal := stored(`"q":` + two + `,"r":` + two + `,"moving":{"a":"ONLINE","b":"ONLINE","c":"ONLINE"}`)
	if _, got, err := (files{view: onA("q"), ideal: ideal, lineage: noLineage}).read(); got["replicas"] != "2" {
		t.Errorf("got %v, %v", got, err)
	}
}
