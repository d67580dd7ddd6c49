package consensus_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/testkit"
)

// A member that wakes from a pause answers, all at once, every heartbeat that it was sent meanwhile.
func TestMemberThatAnswersManyHeartbeatsAtOnceIsNotSentItsBacklogForEach(t *testing.T) {
	t.Parallel()
	const backlog, heartbeats, mostCopies = 256 << 10, 500, 20
	s := newStore(t, 3)
	first := s.leader(s.all()...)
	paused, heir := (first+1)%3, (first+2)%3
	id := s.header(paused).MemberId
	before := bytesSentTo(id)

	// A new leader does not know where a silent member's log ends.
	s.configs[paused].Network.Gate().Set(netx.Everything)
	eventually(t, "another leader", func(ctx context.Context) error {
		if _, leads := s.members[heir].Leader(); leads {
			return nil
		}
		s.write(first)
		return errors.Join(consensus.ErrNoQuorum, s.members[first].HandOver(ctx))
	})
	eventually(t, "a large write", func(ctx context.Context) error {
		_, err := s.members[heir].Client().Put(ctx, "large", strings.Repeat("x", backlog))
		return err
	})
	leader := s.header(heir)
	for range heartbeats {
		s.members[heir].Receive(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &id, To: &leader.MemberId, Term: &leader.RaftTerm})
	}

	s.write(heir) // It reaches the member behind every copy.
	s.configs[paused].Network.Gate().Set()
	s.hasEverything(paused)
	if sent := bytesSentTo(id) - before; sent < backlog || sent > mostCopies*backlog {
		t.Errorf("the member lacked %d bytes, and was sent %d", backlog, sent)
	}
}

// bytesSentTo reads etcd's own count, which covers the whole process.
func bytesSentTo(id uint64) int {
	for _, family := range testkit.Must(prometheus.DefaultGatherer.Gather()) {
		for _, series := range family.GetMetric() {
			if family.GetName() == "etcd_network_peer_sent_bytes_total" && series.GetLabel()[0].GetValue() == types.ID(id).String() {
				return int(series.GetCounter().GetValue())
			}
		}
	}
	return 0
}
