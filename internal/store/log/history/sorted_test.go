package history_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func anySegment(history.Ref) bool { return true }

func TestSortingGivesTheWholePastInOrder(t *testing.T) {
	for _, most := range []int{2, 3, 1000} {
		history.Shrink(t, most)
		dir := t.TempDir()
		rapid.Check(t, func(t *rapid.T) {
			h, _ := randomHistory(t)
			entries, _ := h.All()
			entries = entries[rapid.IntRange(0, len(entries)).Draw(t, "from"):]
			sorted := testkit.Must(history.Sort(t.Context(), entries, anySegment, dir))
			defer sorted.Close()
			var order []history.Ref
			got := map[history.Ref]*placement.Segment{}
			for ref, old := range sorted.Segments() {
				order = append(order, ref)
				got[ref] = old
			}
			testkit.Check(sorted.Err())
			diff := cmp.Diff(testkit.Must(history.Before(entries)).Segments, got)
			if diff != "" || len(order) != len(got) || !slices.IsSortedFunc(order, history.Ref.Compare) {
				t.Fatalf("in order %v (-want +got):\n%s", order, diff)
			}
		})
	}
}

func TestLookupsInOrderGiveEachSegmentAsItWas(t *testing.T) {
	history.Shrink(t, 3)
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		h, snapshots := randomHistory(t)
		then := snapshots[rapid.IntRange(0, len(snapshots)-1).Draw(t, "then")]
		all, _ := h.All()
		entries, head, err := h.Since(then.Version())
		testkit.Check(err)
		at := testkit.Must(history.Rewind(t.Context(), head, entries, anySegment, dir))
		defer at.Close()
		for _, ref := range slices.SortedFunc(maps.Keys(testkit.Must(history.Before(all)).Segments), history.Ref.Compare) {
			if rapid.Bool().Draw(t, "skip") {
				continue
			}
			got, found, err := at.Lookup(ref)
			want, existed := then.Table(ref.Table).Lookup(ref.Name)
			if err != nil || found != existed || found && !cmp.Equal(want, got) {
				t.Fatalf("%v: got %+v, %t, %v; want %+v", ref, got, found, err, want)
			}
		}
	})
}

func TestALargeRewindOpensEachEntryOnceAndFailsWithoutItsScratchFile(t *testing.T) {
	history.Shrink(t, 10)
	h := newHistory()
	for id := range uint64(200) {
		put := []placement.Segment{{ID: id + 1, Name: fmt.Sprint(id % 100), End: 1}}
		commit(t, h, history.Meta{}, &placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: put}}})
	}
	entries, head, err := h.Since(h.Extent().Head - 100)
	testkit.Check(err)
	entries = slices.Clone(entries)
	opened, read := 0, 0
	entries[0].Switches = func() ([]placement.Switch, error) {
		opened++
		return nil, nil
	}
	at := testkit.Must(history.Rewind(t.Context(), head, entries, anySegment, t.TempDir()))
	defer at.Close()
	for s, err := range at.Segments("t") {
		if read++; err != nil || s.ID > 100 {
			t.Fatalf("got %+v, %v", s, err)
		}
	}
	if read != 100 || opened != 1 {
		t.Errorf("it read %d segments, and opened an entry %d times", read, opened)
	}
	if _, err := history.Rewind(t.Context(), head, entries, anySegment, t.TempDir()+"/absent"); err == nil {
		t.Error("it did without a scratch file")
	}
}

func TestUndoingEntriesByWayOfTheDiskGivesEveryEarlierSnapshot(t *testing.T) {
	history.Shrink(t, 2)
	TestUndoingEntriesGivesEveryEarlierSnapshot(t)
	history.Shrink(t, 5)
	TestUndoingEntriesGivesEveryEarlierSnapshot(t)
}

func TestARewindStopsWhenItsClientLeaves(t *testing.T) {
	h := newHistory()
	for id := range uint64(3) {
		put := []placement.Segment{{ID: 2*id + 1, Name: fmt.Sprint("a", id), End: 1}, {ID: 2*id + 2, Name: fmt.Sprint("b", id), End: 1}}
		commit(t, h, history.Meta{}, &placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: put}}})
	}
	entries, head, err := h.Since(h.Extent().Head - 3)
	testkit.Check(err)
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	read := 0
	_, err = history.Rewind(ctx, head, entries, func(history.Ref) bool {
		read++
		leave()
		return true
	}, "")
	if !errors.Is(err, context.Canceled) || read != 1 {
		t.Errorf("it read %d segments, and ended with %v", read, err)
	}
}
