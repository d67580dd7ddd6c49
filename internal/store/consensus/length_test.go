package consensus

import (
	"errors"
	"os"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/testkit"
)

type savesWith struct {
	storage.Storage
	err error
}

func (s savesWith) Save(*raftpb.HardState, []*raftpb.Entry) error { return s.err }

func TestTheRecordedLengthIsNeverPastASoundLog(t *testing.T) {
	dir, crash := t.TempDir(), errors.New("a crash")
	log := testkit.Must(openMeasuredLog(dir))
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

func TestAnEarlierBuildsBlankLogIsGivenUpOnlyByName(t *testing.T) {
	o := testkit.Must(OpenOffline(t.TempDir(), "a", "store"))
	defer o.Close()
	earlier := report{Name: "b", State: waiting}
	testkit.Check(o.noteDamage(etcdDir, epochLog{}, []report{earlier, {Name: "c", State: waiting, Checked: true}}))
	if err := o.CheckLost(nil, nil); err == nil || !strings.Contains(err.Error(), "b runs an earlier build") {
		t.Errorf("got %v", err)
	}
	testkit.Check(o.CheckLost([]string{"b"}, nil))
	if objection(earlier, report{Epoch: 1, Seed: &seedRecord{Uncompared: []string{"b"}}}) == "" {
		t.Error("a founder that was silent holds nothing back")
	}
}
