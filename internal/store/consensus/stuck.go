package consensus

import (
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/tidemark/tidemark/internal/backoff"
)

const (
	stuckEvery = 10 * time.Second
	// stuckStacksAt is the round in which a member that is not ready also logs its goroutines.
	stuckStacksAt = 6
)

// logIfStuck records both ends of a catching up that makes no progress. etcd's own account
// is at the debug level, which nobody has on when a rare fault strikes. See journal/safe-return.md.
func (m *Member) logIfStuck(e *engine, ready *atomic.Bool) {
	matched := map[uint64]uint64{}
	for round := 1; backoff.Sleep(e.ctx, stuckEvery); round++ {
		status := e.raft.Status()
		for id, p := range status.Progress {
			connected := !e.transport.ActiveSince(types.ID(id)).IsZero()
			if was, seen := matched[id]; seen && connected && p.Match == was && p.Match < status.GetCommit() {
				m.log.Warn("a connected member takes no entries", "id", types.ID(id), "progress", p.String(), "commit", status.GetCommit())
			}
			matched[id] = p.Match
		}
		if ready.Load() {
			continue
		}
		last, _ := e.entries.LastIndex() // It never fails.
		m.log.Warn("not yet caught up", "raft", status.String(), "last", last, "applied", e.AppliedIndex(),
			"screening", e.hears.Load() != nil, "connected", e.transport.ActivePeers())
		if round == stuckStacksAt {
			var stacks strings.Builder
			_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) // A builder takes every write.
			m.log.Warn("not yet caught up", "goroutines", stacks.String())
		}
	}
}
