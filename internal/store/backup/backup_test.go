package backup

import (
	"bytes"
	"context"
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

func sample(t *testing.T) *placement.Snapshot {
	s, err := placement.Empty(6).Seal(&placement.Delta{
		Servers: []placement.Server{{Name: "a", External: true}},
		Tables:  []placement.TableDelta{{Name: "t", Put: []placement.Segment{{ID: 1, Name: "s", End: 1, Online: []placement.ServerID{0}}}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestDamagedBackupIsRefused(t *testing.T) {
	var file bytes.Buffer
	want := Backup{Header{Identity: "store", Version: 7, NextID: 1 << 60, Routers: []string{"http://router"}}, sample(t)}
	if err := want.Write(&file); err != nil {
		t.Fatal(err)
	}
	whole := file.Bytes()
	if got, err := Read(bytes.NewReader(whole)); err != nil || got.NextID != want.NextID || got.Snapshot.Digest() != want.Snapshot.Digest() {
		t.Fatalf("read back %+v, %v", got, err)
	}
	for i := range whole {
		if _, err := Read(bytes.NewReader(whole[:i])); err == nil {
			t.Errorf("accepted the first %d of %d bytes", i, len(whole))
		}
		flipped := bytes.Clone(whole)
		flipped[i] ^= 1
		if _, err := Read(bytes.NewReader(flipped)); err == nil {
			t.Errorf("accepted a flipped bit in byte %d", i)
		}
	}
}

func TestFailedBackupLeavesTheEarlierOne(t *testing.T) {
	var trouble error
	member := httptest.NewServer(Handler(Source{
		Members:  func() []string { return nil },
		Identity: "store", Routers: func() []string { return nil },
		Head:   func(context.Context) (*placement.Snapshot, error) { return sample(t), trouble },
		NextID: func(context.Context) (uint64, error) { return 2, nil },
	}))
	defer member.Close()
	path := filepath.Join(t.TempDir(), "backup")
	if _, err := Take(t.Context(), member.Client(), member.URL, path); err != nil {
		t.Fatal(err)
	}
	trouble = errors.New("no quorum")
	if _, err := Take(t.Context(), member.Client(), member.URL, path); err == nil {
		t.Fatal("took a backup without a quorum")
	}
	file, _ := os.ReadFile(path)
	if b, err := Read(bytes.NewReader(file)); err != nil || b.Version != 7 {
		t.Fatalf("the earlier backup reads as %+v, %v", b, err)
	}
}

func TestNewEpochIsAboveAllThatWasIssued(t *testing.T) {
	now := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	version, id := newEpoch(now, now, 500, 9000)
	// An hour at ten times the highest rate, with a million ids a second.
	version, id = version+3600*60_000, id+3600*1_000_000
	if v, i := newEpoch(now.Add(time.Hour), now, 500, 9000); v <= version || i <= id {
		t.Errorf("a second restore that sees nothing of the first gives %d and %d, after %d and %d", v, i, version, id)
	}
	if v, i := newEpoch(time.Unix(0, 0), time.Time{}, version-1000, id-1000); v <= version || i <= id {
		t.Errorf("a restore on a wrong date gives %d and %d, after %d and %d", v, i, version, id)
	}
}
