package history_test

import (
	"crypto/sha512"
	"fmt"
	"runtime"
	"testing"

	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// The most that a read is charged is fixed, so one that holds more than a page passes the budget once the table is large enough.
func TestReadingAVersionFromBeforeADropDoesNotHoldTheTable(t *testing.T) {
	const segments, page, allowedMB = 20_000, 4_000, 2 // The names of a page take 1 MB.
	history.Shrink(t, page, 1<<20)
	h, table := newHistory(), placement.TableDelta{Name: "t"}
	for i := range uint64(segments) {
		name := fmt.Sprintf("%x%x", sha512.Sum512(fmt.Append(nil, i)), sha512.Sum512(fmt.Append(nil, i+segments))) // It does not compress.
		table.Put = append(table.Put, placement.Segment{ID: i + 1, Name: name, End: 1})
	}
	added := commit(t, h, history.Meta{}, &placement.Delta{Tables: []placement.TableDelta{table}})
	commit(t, h, history.Meta{}, &placement.Delta{Tables: []placement.TableDelta{{Name: "t", Drop: true}}})

	before := liveMB()
	earlier := testkit.Must(snapshotAt(h, added.Version))
	held := liveMB() - before
	runtime.KeepAlive(h)
	if n := earlier.Table("t").Len(); n != segments {
		t.Fatalf("the earlier version has %d segments", n)
	}
	t.Logf("the read holds %.1f MB", held)
	testkit.KnownBug(t, "a read of a version from before a table's drop holds the whole table", held > allowedMB)
}
