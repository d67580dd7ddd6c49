package consensus

import (
	"errors"
	"os"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/tidemark/tidemark/internal/testkit"
)

type savesWith struct {
	storage.Storage
	err error
}

func (savesWith) Close() error { return nil }

func (s savesWith) Save(*raftpb.HardState, []*raftpb.Entry) error { return s.err }

func TestTheRecordedLengthIsNeverPastASoundLog(t *testing.T) {
	dir, crash := t.TempDir(), errors.New("a crash")
	log := testkit.Must(openMeasuredLog(dir, true))
	defer log.file.Close()
	for _, step := range []struct {
		entry uint64
		err   error
		want  uint64
	}{{9, nil, 9}, {10, crash, 9}, {6, crash, 5}, {6, nil, 6}} {
		log.Storage = savesWith{err: step.err}
		err := log.Save(nil, []*raftpb.Entry{{Index: &step.entry}})
		if got, _, _ := recordedLength(dir); got != step.want || !errors.Is(err, step.err) {
			t.Errorf("%+v recorded %d, and gave %v", step, got, err)
		}
	}
}

// Raft waits for each save, so a second sync would halve the delay that a disk may have.
func TestASaveWaitsForTheRecordsSyncOnlyIfTheLogIsCutBack(t *testing.T) {
	unsyncable := testkit.Must(os.OpenFile(os.DevNull, os.O_WRONLY, 0))
	defer unsyncable.Close()
	if unsyncable.Sync() == nil {
		t.Skip("this system syncs its null device")
	}
	log := measuredLog{Storage: savesWith{}, file: unsyncable}
	if err := log.Save(nil, []*raftpb.Entry{{Index: new(uint64(9))}}); err != nil {
		t.Errorf("an append gave %v", err)
	}
	if err := log.Save(nil, []*raftpb.Entry{{Index: new(uint64(6))}}); err == nil {
		t.Error("the log was cut back with no sync of the record")
	}
}

func TestNoComparisonStartsWithoutAnEntryThatWasApplied(t *testing.T) {
	log := logEnd{Term: 5, LastTerm: 5, LastIndex: 10}
	if v, why := compare(3, []report{{Name: "a", Log: log}, {Name: "b", Log: log, Unlogged: 11}, {Name: "c"}}); !strings.Contains(why, "log of b is damaged") {
		t.Errorf("got %+v, %q", v, why)
	}
}

func TestALogIsVouchedForOnlyIfNoLossOfPowerCanHideItsEnd(t *testing.T) {
	if bootID() == "" {
		t.Fatal("this system's boot has no id")
	}
	dir := t.TempDir()
	run := func(vouched bool, last uint64) *measuredLog {
		log := testkit.Must(openMeasuredLog(dir, vouched))
		t.Cleanup(func() { log.file.Close() })
		log.Storage = savesWith{}
		testkit.Check(log.Save(nil, []*raftpb.Entry{{Index: &last}}))
		return log
	}
	expect := func(when string, end uint64, want bool) {
		t.Helper()
		if got := (&raftLog{logEnd: logEnd{LastIndex: end}}).isVouchedFor(dir); got != want {
			t.Errorf("%s, vouched is %v", when, got)
		}
	}
	log := run(false, 5)
	expect("killed before it has caught up", 5, false)
	testkit.Check(log.Close())
	expect("stopped before it has caught up", 5, false)

	log = run(false, 6)
	testkit.Check(log.vouch())
	expect("killed", 6, true)
	expect("killed between a save and its record", 7, true)
	expect("killed, and shortened", 5, false)
	testkit.Check(log.Close())
	expect("stopped", 6, true)
	expect("stopped, and then run by the last release until the power went", 7, false)
	if filled := (&raftLog{logEnd: logEnd{LastIndex: 90}, snapshot: 90}); filled.isVouchedFor(dir) {
		t.Error("a log that the last release has refilled since the stop is vouched for")
	}
	if record := testkit.Must(os.ReadFile(dir + "/" + lengthFile)); len(record) != 8 {
		t.Errorf("the last release cannot read the record %q", record)
	}

	run(true, 7)
	expect("killed in its next run", 7, true)
	if mark := readMark(dir); mark != runningMark() {
		t.Errorf("a loss of power would leave the mark %q", mark)
	}
	testkit.Check(writeMark(dir, "boot of yesterday"))
	expect("after a loss of power", 7, false)
}

func TestALogThatEndsInTheLeadersSnapshotIsMeasured(t *testing.T) {
	term, index := new(uint64(2)), new(uint64(90))
	for name, before := range map[string][]*raftpb.Entry{"wiped": nil, "behind": {{Term: term, Index: new(uint64(1))}}} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			testkit.Check(createRaftLog(dir, 1, 1))
			log := testkit.Must(openMeasuredLog(dir, false))
			log.Storage = storage.NewStorage(zap.NewNop(), testkit.Must(openRaftLog(dir)).wal, snap.New(zap.NewNop(), t.TempDir()))
			testkit.Check(log.Save(&raftpb.HardState{Term: term}, before))
			short := &raftLog{logEnd: testkit.Must(peekRaftLog(dir))}

			filled := &raftpb.SnapshotMetadata{Term: term, Index: index, ConfState: &raftpb.ConfState{Voters: []uint64{1}}}
			testkit.Check(log.SaveSnap(&raftpb.Snapshot{Metadata: filled}))
			testkit.Check(log.Save(&raftpb.HardState{Term: term, Commit: index}, nil))
			testkit.Check(log.vouch())
			expect := func(when string) {
				if whole := (&raftLog{logEnd: testkit.Must(peekRaftLog(dir))}); !whole.isVouchedFor(dir) {
					t.Errorf("%s, the log that ends at %d is doubted", when, whole.LastIndex)
				}
				if short.isVouchedFor(dir) {
					t.Errorf("%s, a log that has lost the snapshot is vouched for", when)
				}
			}
			expect("killed")
			testkit.Check(log.Close())
			expect("stopped")
		})
	}
}
