package consensus

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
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
	if seat := e.member(from); seat != nil && uint64(seat.ID) == e.Lead() {
		e.raft.TransferLeadership(ctx, e.Lead(), uint64(e.MemberID()))
	}
}

// claimKey holds the sequencer's name in an external etcd.
func (m *Member) claimKey() string { return "/tidemark/" + m.cfg.Identity + "/sequencer" }
