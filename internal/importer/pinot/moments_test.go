package pinot_test

import (
	"fmt"
	"testing"
)

func TestAChainOfMergesThatEndedAfterTheIdealStateIsRefused(t *testing.T) {
	const chain = `{"id":"t","listFields":{"3":["m2","m3",%q,"3"],"2":["m1","m2","COMPLETED","2"],"1":["x,y","m1","COMPLETED","1"]}}`
	all := onA("x", "y", "z", "m1", "m2", "m3")
	for state, queried := range map[string]string{"COMPLETED": "m3", "IN_PROGRESS": "m2", "REVERTED": "m2"} {
		f := files{view: all, ideal: onA("x", "y", "z"), lineage: fmt.Sprintf(chain, state)}
		f.isRefused(t, fmt.Sprintf("query segment %q", queried))
		// The links between may have been deleted first.
		f.ideal = onA("x", "y", "z", queried)
		f.routes(t, "z:a/ "+queried+":a/")
	}
}

func TestAServersRangeFromBeforeACommitIsNotKept(t *testing.T) {
	const view = `{"REALTIME":{"t__0__0__x":{"a":"ONLINE"}}}`
	for crc, final := range map[string]bool{``: false, `,"crc":-9223372036854775808`: false, `,"crc":7`: true} {
		metadata := `{"t__0__0__x":{"totalDocs":5,"startTimeMillis":1388534400001,"endTimeMillis":1388534400009` + crc + `}}`
		got, _, err := files{table: "t", view: view, ideal: view, lineage: noLineage, metadata: metadata}.read()
		if err != nil || len(got) != 1 || (got[0].End != nil) != final {
			t.Errorf("%s: got %+v, %v", metadata, got, err)
		}
	}
}
