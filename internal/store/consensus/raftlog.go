package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"go.uber.org/zap/zaptest/observer"
	"google.golang.org/protobuf/proto"
)

// logEnd is what a stopped member's disk says of its raft log.
type logEnd struct {
	ID        uint64 `json:"id,string"` // The raft id.
	Term      uint64 `json:"term"`      // The highest that it has heard of.
	LastTerm  uint64 `json:"last_term"`
	LastIndex uint64 `json:"last_index"`
}

// blank reports whether the log has seen no election. Term 1 holds only the
// list of founders, which each of them can write again.
func (l logEnd) blank() bool { return l.Term <= 1 }

// led reports whether the log has an entry that a leader made. A candidate writes its term before there is any.
func (l logEnd) led() bool { return l.LastTerm > 1 }

// compare is raft's "more up to date".
func (l logEnd) compare(other logEnd) int {
	return cmp.Or(cmp.Compare(l.LastTerm, other.LastTerm), cmp.Compare(l.LastIndex, other.LastIndex))
}

// raftLog is the write-ahead log of a stopped etcd, open for appending.
type raftLog struct {
	logEnd
	wal    *wal.WAL // Nil if there is none.
	commit uint64

	snapshot     uint64          // The index of the last one.
	voterChanges []*raftpb.Entry // Since then.
}

// ErrDamaged means that a raft log or its database was read, and is not what was written. Any
// other failure, such as of permission or for lack of descriptors, may pass, and
// is no reason to give the log up.
var ErrDamaged = errors.New("the log is damaged")

// openRaftLog reads the log as etcd would on starting, repairing a torn tail.
func openRaftLog(dataDir string) (*raftLog, error) {
	dir := datadir.ToWALDir(dataDir)
	if found, err := hasRaftLog(dir); !found {
		return new(raftLog), err
	}
	l, err := readRaftLog(dir, wal.Open)
	// A write that a crash cut short was never acknowledged, so dropping it loses nothing.
	if errors.Is(err, io.ErrUnexpectedEOF) {
		if err := repairRaftLog(dir); err != nil {
			return nil, judge(err)
		}
		l, err = readRaftLog(dir, wal.Open)
	}
	return l, judge(err)
}

// peekRaftLog returns the end that [openRaftLog] would find, and writes nothing.
func peekRaftLog(dataDir string) (logEnd, error) {
	dir := datadir.ToWALDir(dataDir)
	if found, err := hasRaftLog(dir); !found {
		return logEnd{}, err
	}
	l, err := readRaftLog(dir, wal.OpenForRead)
	if err != nil {
		return logEnd{}, judge(err)
	}
	return l.logEnd, nil // A log that is open only for reading closes as it is read.
}

// hasRaftLog is not wal.Exist, which takes a folder that it cannot read for an empty one.
func hasRaftLog(dir string) (bool, error) {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	return slices.ContainsFunc(files, func(f fs.DirEntry) bool { return strings.HasSuffix(f.Name(), ".wal") }), nil
}

// judge marks an error as damage unless it came from the operating system.
func judge(err error) error {
	if _, system := errors.AsType[syscall.Errno](err); err == nil || system || errors.Is(err, fileutil.ErrLocked) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// repairRaftLog cuts off a torn tail. etcd tells only its log why it could not.
func repairRaftLog(dir string) error {
	core, logged := observer.New(zap.WarnLevel)
	if wal.Repair(zap.New(core), dir) {
		return nil
	}
	err := errors.New("its torn tail could not be cut off")
	for _, entry := range logged.All() {
		err = withCauses(err, entry.Context)
	}
	return err
}

// createRaftLog writes the empty log of a member that is to be filled by others.
//
// etcd would do so itself, but only after it has asked every peer for its version
// and looked up their names, which takes up to 30 s if one of them is gone.
func createRaftLog(dataDir string, id, cluster uint64) error {
	owner, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: &id, ClusterID: &cluster})
	if err != nil {
		return err
	}
	w, err := wal.Create(zap.NewNop(), datadir.ToWALDir(dataDir), owner)
	if err != nil {
		return err
	}
	return w.Close()
}

func readRaftLog(dir string, open func(*zap.Logger, string, *walpb.Snapshot) (*wal.WAL, error)) (*raftLog, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil || len(snapshots) == 0 {
		return nil, cmp.Or(err, wal.ErrSnapshotNotFound)
	}
	from := snapshots[len(snapshots)-1]
	w, err := open(zap.NewNop(), dir, from)
	if err != nil {
		return nil, err
	}
	header, state, entries, err := w.ReadAll()
	var owner etcdserverpb.Metadata
	if err == nil {
		err = proto.Unmarshal(header, &owner)
	}
	if err != nil {
		_ = w.Close()
		return nil, err
	}
	// With no entries after it, the log ends where its snapshot does.
	end := logEnd{ID: owner.GetNodeID(), Term: state.GetTerm(), LastTerm: from.GetTerm(), LastIndex: from.GetIndex()}
	if n := len(entries); n > 0 {
		end.LastTerm, end.LastIndex = entries[n-1].GetTerm(), entries[n-1].GetIndex()
	}
	end.Term = max(end.Term, end.LastTerm)
	l := &raftLog{logEnd: end, wal: w, commit: state.GetCommit(), snapshot: from.GetIndex()}
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryConfChange {
			l.voterChanges = append(l.voterChanges, entry)
		}
	}
	return l, nil
}

// advance moves the log to a later term, in which it has not voted.
func (l *raftLog) advance(term, commit uint64) error {
	return l.wal.Save(&raftpb.HardState{Term: &term, Commit: &commit}, nil)
}

func (l *raftLog) close() error {
	if l.wal == nil {
		return nil
	}
	return l.wal.Close()
}
