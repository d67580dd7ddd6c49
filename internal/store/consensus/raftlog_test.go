package consensus

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/testkit"
)

// Whatever its file holds, a raft log is either damaged, or reads the same each
// time and takes a later term.
func FuzzRaftLog(f *testing.F) {
	// Fuzz targets run after every test has ended, so nothing else reads this.
	defer func(size int64) { wal.SegmentSizeBytes = size }(wal.SegmentSizeBytes)
	wal.SegmentSizeBytes = 1 << 20

	const file = "0000000000000000-0000000000000000.wal"
	dir := f.TempDir()
	testkit.Check(createRaftLog(dir, 7, 9))
	log := testkit.Must(openRaftLog(dir))
	for index := uint64(1); index <= 4; index++ {
		entry := &raftpb.Entry{Term: new(uint64(2)), Index: &index, Data: []byte("change")}
		testkit.Check(log.wal.Save(&raftpb.HardState{Term: entry.Term, Commit: &index}, []*raftpb.Entry{entry}))
	}
	testkit.Check(log.wal.SaveSnapshot(&walpb.Snapshot{Index: new(uint64(2)), Term: new(uint64(2)), ConfState: &raftpb.ConfState{Voters: []uint64{7}}}))
	testkit.Check(log.close())
	whole := bytes.TrimRight(testkit.Must(os.ReadFile(filepath.Join(datadir.ToWALDir(dir), file))), "\x00")
	f.Add(append(whole, make([]byte, 64)...))
	f.Add(whole[:len(whole)-20])
	f.Add([]byte{})

	f.Fuzz(func(t *testing.T, data []byte) {
		dir := t.TempDir()
		testkit.Check(os.MkdirAll(datadir.ToWALDir(dir), 0o700))
		testkit.Check(os.WriteFile(filepath.Join(datadir.ToWALDir(dir), file), data, 0o600))
		first, err := openRaftLog(dir)
		if errors.Is(err, ErrDamaged) {
			return
		} else if err != nil {
			t.Fatalf("on a sound disk, the log is neither read nor damaged: %v", err)
		}
		want := first.logEnd
		want.Term += termGap
		testkit.Check(errors.Join(first.advance(want.Term, first.commit), first.close()))
		again, err := openRaftLog(dir)
		if err != nil {
			t.Fatalf("the log cannot be read again: %v", err)
		}
		defer again.close()
		if again.logEnd != want {
			t.Fatalf("read %+v, want %+v", again.logEnd, want)
		}
	})
}
