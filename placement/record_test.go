package placement_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestARecordOfAWholeTableIsThatOfItsSegments(t *testing.T) {
	for _, last := range []placement.Segment{{}, {URI: "file:///b", Content: "2"}, {Bytes: 7}} {
		last.ID, last.Name, last.End = 2, "b", 1
		made := placement.TableDelta{Name: "t", Put: []placement.Segment{{ID: 1, Name: "a", End: 1}, last}}
		table := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{made}})).Table("t")
		listed := placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: slices.Collect(table.All())}}}
		whole := placement.Delta{Tables: []placement.TableDelta{{Name: "t"}}}
		whole.Tables[0].RecordAll(table)
		if !bytes.Equal(testkit.Must(whole.AppendRecord(nil)), testkit.Must(listed.AppendRecord(nil))) {
			t.Errorf("the records differ with %+v", last)
		}
	}
}
