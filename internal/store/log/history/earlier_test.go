package history_test

import (
	"crypto/sha512"
	"fmt"
	"runtime"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// The most that a read is charged is fixed, so one that holds more than a page passes the budget once the table is large enough.
func TestReadingAVersionFromBeforeADropDoesNotHoldTheTable(t *testing.T) {
	const segments, page, allowedMB = 20_000, 4_000, 2 // The names of a page take 1 MB.
	history.Shrink(t, page)
	h, table := newHistory(), placement.TableDelta{Name: "t"}
	for i := range uint64(segments) {
		name := fmt.Sprintf("%x%x", sha512.Sum512(fmt.Append(nil, i)), sha512.Sum512(fmt.Append(nil, i+segments))) // It does not compress.
		table.Put = append(table.Put, placement.Segment{ID: i + 1, Name: name, End: 1})
	}
	added := commit(t, h, history.Meta{}, &placement.Delta{Tables: []placement.TableDelta{table}})
	commit(t, h, history.Meta{}, &placement.Delta{Tables: []placement.TableDelta{{Name: "t", Drop: true}}})

	entries, head, err := h.Since(added.Version)
	testkit.Check(err)
	before, held, read := liveMB(), 0.0, 0
	earlier := testkit.Must(history.Rewind(t.Context(), head, entries, func(history.Ref) bool { return true }, t.TempDir()))
	defer earlier.Close()
	for _, err := range earlier.Segments("t") {
		testkit.Check(err)
		if read++; read%page == 0 {
			held = max(held, liveMB()-before)
		}
	}
	runtime.KeepAlive(h)
	t.Logf("the read holds %.1f MB", held)
	if read != segments || held > allowedMB {
		t.Errorf("it read %d segments", read)
	}
}

func TestARewindOfOneSegmentGivesItAsItWas(t *testing.T) {
	history.Shrink(t, 2)
	rapid.Check(t, func(t *rapid.T) {
		h, snapshots := randomHistory(t)
		then := snapshots[rapid.IntRange(0, len(snapshots)-1).Draw(t, "then")]
		entries, head, err := h.Since(then.Version())
		testkit.Check(err)
		for ref := range testkit.Must(history.Before(entries)).Segments {
			at := testkit.Must(history.Rewind(t.Context(), head, entries, func(other history.Ref) bool { return other == ref }, ""))
			got, _ := at.Snapshot.Table(ref.Table).Lookup(ref.Name)
			want, _ := then.Table(ref.Table).Lookup(ref.Name)
			if diff := cmp.Diff(want, got); diff != "" {
				t.Fatalf("%v (-want +got):\n%s", ref, diff)
			}
		}
	})
}
