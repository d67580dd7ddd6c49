package consensus

import (
	"errors"
	"path/filepath"
	"sync"

	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/tidemark/tidemark/internal/testkit"
)

// HangLog stops the loop in which etcd writes raft's log, as a sync that never returns would.
func (m *Member) HangLog() (release func()) {
	lock := internal[*sync.RWMutex](m.running().EtcdServer, "tickMu")
	lock.Lock()
	return lock.Unlock
}

// LogAnEmptyEntry lengthens a stopped member's log, as a leader does with a write that nobody else gets.
func LogAnEmptyEntry(dir string) {
	dir = filepath.Join(dir, etcdDir)
	log, measured := testkit.Must(openRaftLog(dir)), testkit.Must(openMeasuredLog(dir, true))
	measured.Storage = storage.NewStorage(zap.NewNop(), log.wal, nil)
	entry := &raftpb.Entry{Term: &log.LastTerm, Index: new(log.LastIndex + 1)}
	testkit.Check(errors.Join(measured.Save(&raftpb.HardState{Term: &log.Term, Commit: &log.commit}, []*raftpb.Entry{entry}), measured.Close()))
}
