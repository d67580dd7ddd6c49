package consensus

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/store/consensus/fitness"
)

// timeDiskEvery adds few syncs to the log's own, which come with every change.
const timeDiskEvery = 200 * time.Millisecond

// Ping returns once the named member's etcd has answered on its peer port.
func (m *Member) Ping(ctx context.Context, name string) error {
	if m.External() {
		return nil // There is no such port.
	}
	return call(ctx, m.clientOf(name), m.directory()[name].PeerURL+rafthttp.ProbingPrefix, nil, new(struct{}))
}

// SyncTime is how long the disk under this member's log takes over a sync. An external
// etcd takes that disk's place, and is timed by a read, since its own disks are the same for all.
func (m *Member) SyncTime() time.Duration {
	if m.External() {
		return m.externalReads.Read(time.Now())
	}
	if e := m.running(); e != nil {
		return e.disk.Read(time.Now())
	}
	return 0
}

// timeDisk syncs a file of its own. The log's syncs would not do: after one slow
// sync, a store with few changes may make no other to show whether it was a hiccup.
func (e *engine) timeDisk() {
	for commit := uint64(0); backoff.Sleep(e.ctx, timeDiskEvery); {
		was := commit
		commit = e.raft.Status().GetCommit() // Raft's own moves on while the disk holds up etcd's.
		if commit == was && e.disk.Read(time.Now()) <= fitness.SlowAfter {
			continue // An idle store leaves a sound disk alone.
		}
		e.disk.Start(time.Now())
		_ = syncScratch(e.Cfg.SnapDir()) // A disk that fails stops etcd. Lack of descriptors says nothing of it.
		e.disk.Stop(time.Now(), true)
	}
}

// syncScratch writes a byte to a file that [folder.tidy] removes at the next start.
func syncScratch(dir string) error {
	f, err := os.OpenFile(filepath.Join(dir, "tmp-sync"), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write([]byte{0})
	return errors.Join(err, fileutil.Fdatasync(f), f.Close())
}
