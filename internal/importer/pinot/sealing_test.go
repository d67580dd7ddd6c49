package pinot_test

import "testing"

func TestAServersRangeOfASegmentThatItStillConsumesIsNotKept(t *testing.T) {
	const name = "t__0__0__20140101T0000Z"
	const fromServers = `{"segmentName":"` + name + `","totalDocs":5,"crc":"7","startTimeMillis":1388534400001,"endTimeMillis":1388534400009}`
	for _, c := range []struct {
		replicas, metadata string
		final              bool
	}{
		{`{"a":"CONSUMING","b":"CONSUMING"}`, fromServers, false},
		{`{"a":"ONLINE","b":"CONSUMING"}`, fromServers, false},
		{`{"a":"CONSUMING","b":"CONSUMING"}`, `{"segmentName":"` + name + `","totalDocs":0}`, false},
		{`{"a":"ONLINE","b":"ONLINE"}`, fromServers, true},
		{`{"a":"CONSUMING","b":"CONSUMING"}`, spanning(midnight+1, midnight+9, `,"segment.crc":"7","segment.realtime.status":"DONE"`), true},
	} {
		f := files{
			table: "t", lineage: noLineage, config: `{"tableName":"t","tableType":"REALTIME"}`,
			ideal:    `{"REALTIME":{"` + name + `":{"a":"ONLINE","b":"ONLINE"}}}`,
			view:     `{"REALTIME":{"` + name + `":` + c.replicas + `}}`,
			metadata: `{"` + name + `":` + c.metadata + `}`,
		}
		got, _, err := f.read()
		if err != nil || len(got) != 1 {
			t.Fatalf("%s, %s: got %+v, %v", c.replicas, c.metadata, got, err)
		}
		if s := got[0]; (s.End != nil) != c.final || (s.Content != "") != c.final {
			t.Errorf("%s, %s: got %+v", c.replicas, c.metadata, s)
		}
	}
}
