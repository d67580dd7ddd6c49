package consensus

import (
	"context"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/backoff"
)

// External reports whether the store uses an external etcd.
func (m *Member) External() bool { return len(m.cfg.External) > 0 }

// CutOff reports whether the member cannot use its external etcd. It gets no later version, so nobody may wait for it to.
func (m *Member) CutOff() bool { return m.External() && m.Waiting() != "" }

// TakeLead tries once to make this member the leader, if the named one still is.
// [Member.LeaderChanged] tells whether it worked.
func (m *Member) TakeLead(ctx context.Context, from, why string) {
	m.log.Warn("taking the lead from another member", "from", from, "why", why)
	if m.External() {
		ctx, cancel := context.WithTimeout(ctx, endpointTimeout)
		defer cancel()
		// This member's election finds the claim in its own name, and renews it.
		held := clientv3.Compare(clientv3.Value(m.claimKey()), "=", from)
		if _, err := m.client.Txn(ctx).If(held).Then(clientv3.OpPut(m.claimKey(), m.cfg.Name)).Commit(); err != nil {
			m.log.Warn("could not take the lead", "cause", err)
		}
		return
	}
	e := m.running()
	if e == nil {
		return
	}
	if seat := e.member(from); seat != nil && e.hears.Load() == nil {
		e.standAgainst(ctx, uint64(seat.ID))
	}
}

// standAgainst starts an election in which the others vote although they hear a leader. It gives
// raft the message with which a leader hands over. Asking for that would need the slow leader's help.
func (e *engine) standAgainst(ctx context.Context, leader uint64) {
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	for ; ctx.Err() == nil; backoff.Sleep(ctx, time.Millisecond) {
		status := e.raft.Status()
		if status.Lead != leader {
			return
		}
		if status.Applied >= status.GetCommit() { // See [engine.hurry].
			order := &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &leader, To: &status.ID, Term: new(status.GetTerm())}
			_ = e.raft.Step(ctx, order) // Fails only on stopping.
			return
		}
	}
}

// passOverFor covers an election. It must end, since the slow member may have the only log that can win one.
const passOverFor = time.Second

// PassOver has this member help none of the named ones to the lead, for a moment.
func (m *Member) PassOver(names []string) {
	e := m.running()
	if e == nil {
		return
	}
	for _, name := range names {
		if seat := e.member(name); seat != nil {
			e.passedOver.add(uint64(seat.ID))
		}
	}
}

// passedOver is a set of raft ids, each of which leaves it after [passOverFor].
type passedOver struct {
	mu sync.Mutex
	at map[uint64]time.Time
}

func (p *passedOver) add(id uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.at == nil {
		p.at = map[uint64]time.Time{}
	}
	p.at[id] = time.Now()
}

func (p *passedOver) has(id uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.at[id]) < passOverFor
}

// claimKey holds the sequencer's name in an external etcd.
func (m *Member) claimKey() string { return "/tidemark/" + m.cfg.Identity + "/sequencer" }
