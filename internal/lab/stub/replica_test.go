package stub

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/protocol/varint"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestShelfKeepsWhatItReallyLoadedAndRefusesOtherData(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "data")
	testkit.Check(os.WriteFile(path, []byte("100"), 0o600))
	order := client.SegmentInfo{ID: 1, Table: "t", Name: "s", Content: "c", URI: filePrefix + path}
	s := open(dir).shelf
	testkit.Check(s.Load(t.Context(), []client.SegmentInfo{order}))
	digest, checksum := s.Digest(1), s.index.Load().held(1).checksum

	testkit.Check(os.WriteFile(path, []byte("999"), 0o600))
	testkit.Check(s.close())
	s = open(dir).shelf
	defer s.close()
	if got, _ := s.Lookup(1); got != order || s.Digest(1) != digest || s.index.Load().held(1).checksum != checksum {
		t.Fatalf("after a restart it has %+v, with digest %s for %s", got, s.Digest(1), digest)
	}

	testkit.Check(s.Unload([]uint64{1}))
	strict := order
	strict.DataDigest = holdings.HashData(digest)
	failed, _ := errors.AsType[client.LoadErrors](s.Load(t.Context(), []client.SegmentInfo{strict, segment(2)}))
	if held := slices.Collect(s.IDs()); len(failed) != 1 || !errors.Is(failed[1], client.ErrOtherData) || !slices.Equal(held, []uint64{2}) {
		t.Fatalf("%v; it holds %v", failed, held)
	}
	testkit.Check(s.Load(t.Context(), []client.SegmentInfo{order}))
	if s.index.Load().held(1).checksum == checksum {
		t.Error("it answers with the data that it had unloaded")
	}
}

// Any journal opens, describes all that it says it holds, and opens the same again.
func FuzzJournal(f *testing.F) {
	plain, sourced := replica{Segment: holdings.Segment(segment(1))}, replica{holdings.Segment{ID: 2, Name: "s", URI: filePrefix + "/s"}, 7}
	f.Add(plain.append([]byte{recordLoad}), varint.AppendIDs([]byte{recordUnload}, []uint64{1}), []byte{})
	f.Add(sourced.append([]byte{recordLoad}), plain.append([]byte{recordLoad}), []byte{9, 0, 0, 0})
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, first, second, tail []byte) {
		file := []byte(firstMagic)
		for _, body := range [][]byte{first, second} {
			if len(body) > 0 && len(body) < 5000 { // As long as the longest names make one.
				file = appendRecord(file, body[0], func(dst []byte) []byte { return append(dst, body[1:]...) })
			}
		}
		testkit.Check(os.WriteFile(filepath.Join(dir, journalFile), append(file, tail...), 0o600))
		var held [2][]uint64
		for i := range held {
			s := open(dir).shelf
			held[i] = slices.Sorted(s.IDs())
			for _, id := range held[i] {
				if r, ok := s.Lookup(id); !ok || r.ID != id {
					t.Errorf("replica %d reads as %+v", id, r)
				}
			}
			testkit.Check(s.close())
		}
		if !slices.Equal(held[0], held[1]) {
			t.Errorf("it held %v, and then %v", held[0], held[1])
		}
	})
}

func TestAGrowingReplicaIsStillGrowingAfterARestart(t *testing.T) {
	dir, growing := t.TempDir(), segment(2)
	growing.Growing = true
	first := open(dir)
	testkit.Check(first.shelf.Load(t.Context(), []client.SegmentInfo{segment(1), growing}))
	testkit.Check(first.shelf.close())

	s := open(dir)
	defer s.shelf.close()
	if info, _ := s.shelf.Lookup(2); info != growing || len(s.shelf.Progress()) != 1 {
		t.Errorf("got %+v, with progress for %v", info, s.shelf.Progress())
	}
	for id := range uint64(3) {
		var result dataserver.Result
		testkit.Check(s.answer(new(scratch), &result, []uint64{id}, readPayload(nil)))
		if (result.Progress() > 0) != (id == 2) || result.Sums().Rows != id {
			t.Errorf("replica %d gave %+v and %+v", id, result.Progress(), result.Sums())
		}
	}
}
