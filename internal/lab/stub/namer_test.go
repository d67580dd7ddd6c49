package stub

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/stub/receipt"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestLongStreamNamesEveryIDButRemembersOnlyAFewTimesWhatIsHeld(t *testing.T) {
	s := open(t.TempDir())
	defer s.shelf.close()
	const each = 500
	names := namer{shelf: s.shelf, named: map[uint64]struct{}{}}
	lasting, lastingIDs := segments(1, each)
	testkit.Check(s.shelf.Load(t.Context(), lasting))
	names.unnamed(receipt.Append(nil, 1, lastingIDs))
	for round := uint64(1); round <= 40; round++ {
		passing, ids := segments(1+round*each, each)
		testkit.Check(s.shelf.Load(t.Context(), passing))
		if got := names.unnamed(receipt.Append(receipt.Append(nil, 1, lastingIDs), 1, ids)); len(got) != each {
			t.Fatalf("round %d named %d ids, want the %d new ones", round, len(got), each)
		}
		if len(names.named) > 10*each {
			t.Fatalf("round %d remembers %d ids, with %d held", round, len(names.named), 2*each)
		}
		testkit.Check(s.shelf.Unload(ids))
	}
}

func TestEachIDGetsItsOwnNameWhereverAReadEnds(t *testing.T) {
	s := open(t.TempDir())
	defer s.shelf.close()
	all, ids := segments(1, 600)
	want := map[uint64]receipt.Name{}
	for i := range all {
		all[i].Table = fmt.Sprint("table-", i/7%3)
		all[i].Name += strings.Repeat("x", i%200)
		if i%50 == 0 { // Its record is longer than a read.
			all[i].URI = "s3://" + strings.Repeat("y", namingRead)
		}
		want[all[i].ID] = receipt.Name{Table: all[i].Table, Segment: all[i].Name}
	}
	testkit.Check(s.shelf.Load(t.Context(), all))
	slices.Reverse(ids)

	names, got := namer{shelf: s.shelf, named: map[uint64]struct{}{}}, map[uint64]receipt.Name{}
	for _, asked := range [][]uint64{ids[100:300], ids} {
		for _, segment := range names.unnamed(receipt.Append(receipt.Append(nil, 1, asked), 2, asked)) {
			if _, again := got[segment.ID]; again {
				t.Errorf("id %d is named twice", segment.ID)
			}
			got[segment.ID] = receipt.Name{Table: segment.Table, Segment: segment.Name}
		}
	}
	if !maps.Equal(got, want) {
		t.Errorf("%d ids are named, and not as the %d that were loaded", len(got), len(want))
	}
}
