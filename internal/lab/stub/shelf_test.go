package stub

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/testkit"
)

// fataler is what testing.T and rapid.T share.
type fataler interface {
	Helper()
	Fatalf(string, ...any)
}

func open(dir string) *stub {
	shelf, err := openShelf(dir, slog.New(slog.DiscardHandler))
	testkit.Check(err)
	return &stub{shelf: shelf, receipts: recorder{shelf: shelf}}
}

func segment(id uint64) client.SegmentInfo {
	name := fmt.Sprint("events__", id)
	if id%97 == 0 {
		name += strings.Repeat("é", 500)
	}
	return client.SegmentInfo{ID: id, Table: "events", Name: name, Start: -5, End: int64(id), Partition: -1, Rows: int64(id % 1000)}
}

func segments(first, n uint64) (all []client.SegmentInfo, ids []uint64) {
	for id := first; id < first+n; id++ {
		all, ids = append(all, segment(id)), append(ids, id)
	}
	return all, ids
}

// wantAnswer asks for ids, and compares with sums worked out from held.
func wantAnswer(t fataler, s *stub, ids []uint64, held func(uint64) bool) {
	t.Helper()
	var got, want datawire.Reply
	s.ask(1, ids, &got)
	for _, id := range ids {
		if !held(id) {
			want.Missing = append(want.Missing, id)
			continue
		}
		sum := sha256.Sum256([]byte(segment(id).Name))
		want.Segments, want.Rows, want.Checksum = want.Segments+1, want.Rows+id%1000, want.Checksum+binary.BigEndian.Uint64(sum[:])
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Fatalf("the answer is %.300s, want %.300s", fmt.Sprint(got), fmt.Sprint(want))
	}
}

func TestStubAnswersForExactlyWhatItHoldsAcrossRestartsAndCompactions(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(r *rapid.T) {
		dir, err := os.MkdirTemp(root, "")
		testkit.Check(err)
		s, model := open(dir), map[uint64]bool{}
		defer func() { testkit.Check(s.shelf.close()) }()
		_, every := segments(0, 3000)
		for range 8 {
			all, ids := segments(rapid.Uint64Range(0, 1500).Draw(r, "first"), 1500>>rapid.IntRange(0, 10).Draw(r, "shift"))
			switch rapid.SampledFrom([]string{"load", "unload", "restart"}).Draw(r, "step") {
			case "load":
				testkit.Check(s.shelf.Load(t.Context(), all))
				for _, id := range ids {
					model[id] = true
				}
			case "unload":
				testkit.Check(s.shelf.Unload(ids))
				maps.DeleteFunc(model, func(id uint64, _ bool) bool { return id >= ids[0] && id <= ids[len(ids)-1] })
			case "restart":
				testkit.Check(s.shelf.close())
				s = open(dir)
			}
			wantAnswer(r, s, every, func(id uint64) bool { return model[id] })
		}
		if got := slices.Sorted(s.shelf.IDs()); !slices.Equal(got, slices.Sorted(maps.Keys(model))) {
			r.Fatalf("it lists %d ids, want %d", len(got), len(model))
		}
		for id := range model {
			if got, _ := s.shelf.Lookup(id); got != segment(id) {
				r.Fatalf("segment %d reads back as %+v", id, got)
			}
		}
	})
}

func TestDamagedJournalLosesOnlyItsTailAndInventsNothing(t *testing.T) {
	dir := t.TempDir()
	s, path := open(dir), filepath.Join(dir, journalFile)
	all, ids := segments(1, 3)
	var ends []int
	for i := range all {
		testkit.Check(s.shelf.Load(t.Context(), all[i:i+1]))
		ends = append(ends, int(s.shelf.journal.end))
	}
	testkit.Check(s.shelf.close())
	sound, err := os.ReadFile(path)
	testkit.Check(err)
	for at := len(journalMagic); at < ends[2]; at++ {
		flipped := slices.Clone(sound)
		flipped[at] ^= 0x10
		for _, damaged := range [][]byte{sound[:at], flipped} {
			testkit.Check(os.WriteFile(path, damaged, 0o600))
			s = open(dir)
			// A record of the same size must not bring those after the damage back.
			testkit.Check(s.shelf.Load(t.Context(), []client.SegmentInfo{segment(4)}))
			testkit.Check(s.shelf.close())
			s = open(dir)
			wantAnswer(t, s, append(ids, 4), func(id uint64) bool { return id == 4 || ends[id-1] <= at })
			testkit.Check(s.shelf.close())
		}
	}
}

func TestJournalOfAnotherFormatIsRefusedAndLeftAlone(t *testing.T) {
	dir := t.TempDir()
	path, content := filepath.Join(dir, journalFile), "tidemark-stub/4\nsomething new"
	testkit.Check(os.WriteFile(path, []byte(content), 0o600))
	_, err := openShelf(dir, slog.Default())
	if after, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), "another build") || string(after) != content {
		t.Fatalf("got %v, and the file holds %q", err, after)
	}
}

func TestChurnLeavesDiskAndMemoryLevelAndNeverDisturbsQueries(t *testing.T) {
	dir := t.TempDir()
	s := open(dir)
	defer s.shelf.close()
	steady, steadyIDs := segments(0, 500)
	testkit.Check(s.shelf.Load(t.Context(), steady))
	var queries sync.WaitGroup
	done := make(chan struct{})
	queries.Go(func() {
		for {
			var reply datawire.Reply
			s.ask(1, steadyIDs, &reply)
			if _, found := s.shelf.Lookup(7); reply.Segments != 500 || !found {
				t.Errorf("a query lost %v, and a lookup gave %v", reply.Missing, found)
			}
			select {
			case <-done:
				return
			default:
			}
		}
	})
	for round := range uint64(100) {
		all, ids := segments(1000+round*500, 500)
		testkit.Check(s.shelf.Load(t.Context(), all))
		testkit.Check(s.shelf.Unload(ids))
	}
	close(done)
	queries.Wait()
	info, err := os.Stat(filepath.Join(dir, journalFile))
	testkit.Check(err)
	if slots := len(s.shelf.index.Load().slots); info.Size() > 256<<10 || slots > 4096 {
		t.Errorf("500 replicas take %d bytes of disk and %d slots", info.Size(), slots)
	}
}
