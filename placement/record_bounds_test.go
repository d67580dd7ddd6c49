package placement

import (
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// Such a record is the log's undo of a change that drops one table and alters another.
func TestTheRecordOfAWholeTableHasItsBounds(t *testing.T) {
	put := []Segment{{ID: 1, Name: "s", End: 5, Online: []ServerID{0}, Bounds: boundsOf(8)}}
	head := testkit.Must(Empty(0).Seal(&Delta{Servers: []Server{{Name: "a"}}, Tables: []TableDelta{{Name: "dropped", Put: put}}}))
	for name, others := range map[string][]TableDelta{"alone": nil, "beside another": {{Name: "other", Put: put}}} {
		record := Delta{Tables: append([]TableDelta{{Name: "dropped"}}, others...)}
		record.Tables[0].RecordAll(head.Table("dropped"))
		read, err := DecodeDelta(testkit.Must(record.AppendRecord(nil)))
		if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if got := read.Tables[0].Put[0].Bounds; got != put[0].Bounds {
			t.Errorf("%s: its bounds are %q", name, got)
		}
	}
}
