package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3"

	"github.com/tidemark/tidemark/internal/backoff"
)

// cause is a kind of trouble that outlasts an election, and that an operator
// may have to mend. It is a label of the tidemark_member_trouble metric.
type cause string

const (
	full        cause = "full"        // etcd is over its quota. Reads go on.
	refused     cause = "refused"     // An external etcd turns this member down.
	diverged    cause = "diverged"    // This member's database differs from another's, and either may be wrong.
	stalled     cause = "stalled"     // This member does not keep up with its leader.
	uncompacted cause = "uncompacted" // Nothing is wrong yet, but etcd will fill up.
)

// causes lists the worst first.
var causes = []cause{full, refused, diverged, stalled, uncompacted}

const (
	// stallLimit is well above what the largest change takes to apply, and well
	// below the 10 s after which routers are stale.
	stallLimit = 4 * time.Second
	// slowestCall outlasts any call to etcd or to a peer that a member makes without being stalled.
	slowestCall = stallLimit + time.Second
	probeEvery  = 500 * time.Millisecond
	// shrinkRetry spaces rewrites of the database that fail, as on a full disk.
	shrinkRetry = time.Minute
)

// Trouble says what keeps the store from taking changes, as far as this member
// knows, or soon will. It is empty while all is well.
func (m *Member) Trouble() string {
	return cmp.Or(m.troubleOf(full), m.Waiting(), m.troubleOf(uncompacted))
}

// Full reports whether etcd refuses every write for lack of space.
func (m *Member) Full() bool { return m.troubleOf(full) != "" }

func (m *Member) troubleOf(c cause) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.troubles[c]
}

// setTrouble records why, which is empty once the trouble is over.
func (m *Member) setTrouble(c cause, why string) {
	m.mu.Lock()
	was := m.troubles[c]
	m.troubles[c] = why
	m.mu.Unlock()
	switch {
	case was == "" && why != "":
		m.log.Error("the store is in trouble", "cause", c, "why", why)
	case was != "" && why == "":
		m.log.Info("the trouble is over", "cause", c)
	}
}

// watchStall notices when this member has a leader, but does not apply what the
// leader commits. A frozen disk does that, and raft, which waits for the disk,
// goes on believing that all is well.
func (m *Member) watchStall(e *engine) {
	defer m.setTrouble(stalled, "")
	for e.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(e.ctx, stallLimit)
		err := e.LinearizableReadNotify(ctx)
		cancel()
		switch {
		case err == nil || e.Lead() == raft.None:
			m.setTrouble(stalled, "")
			backoff.Sleep(e.ctx, probeEvery)
		case errors.Is(ctx.Err(), context.DeadlineExceeded):
			m.setTrouble(stalled, fmt.Sprintf("this member is more than %v behind the store: check its disk, and its network to the leader", stallLimit))
		default: // The leader has changed.
			backoff.Sleep(e.ctx, tendEvery)
		}
	}
}

// watchSpace reports etcd's quota alarm, and lifts it once there is room. The
// alarm never ends by itself, and there is no client port for an operator to use.
func (m *Member) watchSpace(e *engine) {
	defer m.setTrouble(full, "")
	quota := e.Cfg.QuotaBackendBytes
	for ; e.ctx.Err() == nil; backoff.Sleep(e.ctx, heartbeat) {
		alarms := slices.DeleteFunc(e.Alarms(), func(a *pb.AlarmMember) bool { return a.Alarm != pb.AlarmType_NOSPACE })
		if len(alarms) == 0 {
			m.setTrouble(full, "")
			continue
		}
		size, used := e.Backend().Size(), e.Backend().SizeInUse()
		m.setTrouble(full, fmt.Sprintf("the store is full and takes no changes: a member's database has reached its quota. "+
			"This one has %d bytes, and its quota is %d. Restart the members in turn with --quota-bytes=%d or more", size, quota, 2*max(size, quota)))

		for _, alarm := range alarms {
			switch {
			case !e.answersFor(types.ID(alarm.MemberID)):
			case size < quota/4*3:
				lift := &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
				_, _ = e.Alarm(e.ctx, lift) // The next round tries again.
			case used < quota/3*2:
				m.shrink(e)
			default:
				// Pages that a compaction has freed count as used until a few commits
				// later, and a full database makes none of its own.
				e.Backend().ForceCommit()
				backoff.Sleep(e.ctx, probeEvery)
			}
		}
	}
}

// answersFor reports whether it falls to this member to lift an alarm. Each lifts
// its own, and the leader those of members that are gone. One that returns with
// too little room raises its alarm again.
func (e *engine) answersFor(owner types.ID) bool {
	return owner == e.MemberID() || e.Leader() == e.MemberID() && e.transport.ActiveSince(owner).IsZero()
}

// shrink rewrites the database without its free pages, which the quota counts
// too. That holds up this member's reads, so it is done only once writes have stopped.
func (m *Member) shrink(e *engine) {
	m.log.Warn("rewriting the database without its free pages", "bytes", e.Backend().Size(), "used", e.Backend().SizeInUse())
	if err := e.Defragment(); err != nil {
		m.log.Error("could not rewrite the database", "cause", err)
		backoff.Sleep(e.ctx, shrinkRetry)
	}
}
