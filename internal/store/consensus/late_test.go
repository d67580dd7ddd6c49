package consensus_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/store/consensus"
)

// header writes through a member, for the ids and the term in its reply.
func (s *store) header(i int) (h *etcdserverpb.ResponseHeader) {
	eventually(s.t, "a write", func(ctx context.Context) error {
		reply, err := s.members[i].Client().Put(ctx, "other", "value")
		if err == nil {
			h = reply.Header
		}
		return err
	})
	return h
}

// heartbeatTo returns a follower, and a maker of heartbeats to it from the present leader.
func (s *store) heartbeatTo() (follower int, beat func(commit uint64) *raftpb.Message) {
	leader := s.leader(s.all()...)
	follower = (leader + 1) % len(s.members)
	from, to := s.header(leader), s.header(follower)
	return follower, func(commit uint64) *raftpb.Message {
		return &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &from.MemberId, To: &to.MemberId, Term: &to.RaftTerm, Commit: &commit}
	}
}

func TestWipedMemberIgnoresLateHeartbeatsOfTheLeaderThatMadeWay(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.write(0)
	i, beat := s.heartbeatTo()
	s.stop(i)
	s.wipe(i)
	s.start(i)
	for end := time.Now().Add(time.Minute); s.members[i].Waiting() != ""; time.Sleep(100 * time.Microsecond) {
		s.members[i].Receive(beat(5))
		if time.Now().After(end) {
			t.Fatalf("the member is still not ready: %s", s.members[i].Waiting())
		}
	}
	s.hasEverything(i)
}

func TestMemberToldToCommitWhatItLacksAsksToBeLetInAgain(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.write(0)
	i, beat := s.heartbeatTo()
	eventually(t, "etcd to stop", func(context.Context) error {
		if stopping := s.members[i].Receive(beat(1 << 30)); !stopping {
			return errors.New("it still runs")
		}
		return nil
	})
	s.write(i)
	s.hasEverything(i)
}

// A member that has no entries yet cannot campaign, which is how raft gives up on a leader.
func TestMemberWithNoEntriesCatchesUpAfterTheOneThatItHearsStopsLeading(t *testing.T) {
	t.Parallel()
	const best, other, empty = 0, 1, 2
	s := newStore(t, 3)
	s.stop(other)
	s.write(best)
	from, to := s.header(best), s.header(empty)
	s.stop(best, empty)
	consensus.LeaveOnlyATerm(s.configs[empty].Dir, to.MemberId, to.ClusterId, to.RaftTerm)

	// One heartbeat of the best log's member gets through, and then another leads.
	s.configs[best].Network.Gate().Set(s.configs[empty].Name)
	s.start(s.all()...)
	// After a stall of the machine they compare logs again, which takes every report and moves the term.
	s.members[best].SurveyThroughCuts(s.configs[empty].Name)
	eventually(t, "a heartbeat to arrive", func(context.Context) error {
		if !s.members[best].KnowsALeader() {
			return consensus.ErrNoQuorum
		}
		term := s.members[best].Term()
		s.members[empty].Receive(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &from.MemberId, To: &to.MemberId, Term: &term})
		if !s.members[empty].KnowsALeader() {
			return consensus.ErrNoQuorum
		}
		return nil
	})
	s.ready(best, other)
	eventually(t, "another leader", func(ctx context.Context) error {
		if _, leads := s.members[other].Leader(); !leads {
			return errors.Join(consensus.ErrNoQuorum, s.members[best].HandOver(ctx))
		}
		return nil
	})
	s.configs[best].Network.Gate().Set()
	s.ready(empty)
	s.hasEverything(empty)
}
