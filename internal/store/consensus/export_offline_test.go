package consensus

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/tidemark/tidemark/internal/testkit"
)

// MarkCommitted notes how far a stopped member has come. The function that it returns, called at a later
// stop, leaves every entry since in the log as one that the member never saw committed.
func MarkCommitted(dir string) (forgetCommits func()) {
	dir = filepath.Join(dir, etcdDir)
	database := testkit.Must(os.ReadFile(datadir.ToBackendFileName(dir)))
	then := testkit.Must(openRaftLog(dir))
	testkit.Check(then.close())
	return func() {
		log := testkit.Must(openRaftLog(dir))
		testkit.Check(errors.Join(log.advance(log.Term+1, then.LastIndex), log.close(), os.WriteFile(datadir.ToBackendFileName(dir), database, 0o600)))
	}
}

// LeaderHeardUnscreenedFromOlderPeers is [Member.LeaderHeardUnscreened] among peers that refuse no stream.
// These behave so toward a caller that gives its address from the start, as a founder does.
func (m *Member) LeaderHeardUnscreenedFromOlderPeers(ctx context.Context, delay time.Duration) uint64 {
	e := testkit.Must(m.newEngine(ctx, pass{found: true}))
	time.Sleep(delay)
	lead := e.raft.Status().Lead
	e.start()
	e.close()
	return lead
}

// MarkLogged notes a stopped member's raft log. The function that it returns, called at a later
// stop, leaves the disk as if every write to that log since had stalled.
func MarkLogged(dir, scratch string) (stall func()) {
	dir = filepath.Join(dir, etcdDir)
	log, length := datadir.ToWALDir(dir), testkit.Must(os.ReadFile(filepath.Join(dir, lengthFile)))
	mark := readMark(dir)
	testkit.Check(os.CopyFS(scratch, os.DirFS(log)))
	return func() {
		testkit.Check(writeMark(dir, mark))
		testkit.Check(errors.Join(os.RemoveAll(log), os.CopyFS(log, os.DirFS(scratch)), os.WriteFile(filepath.Join(dir, lengthFile), length, 0o600)))
	}
}

// AsIfKilled leaves a stopped member's mark as it was while the member ran.
func AsIfKilled(dir string) { testkit.Check(writeMark(filepath.Join(dir, etcdDir), runningMark())) }

// AsIfPowerWasLost is [AsIfKilled] in an earlier boot.
func AsIfPowerWasLost(dir string) {
	testkit.Check(writeMark(filepath.Join(dir, etcdDir), runningMark()+"-earlier"))
}
