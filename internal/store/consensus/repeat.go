package consensus

import (
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
)

// sparing is etcd's transport, except that it does not send a follower the same entries over and over.
//
// A leader that is unsure where a follower's log ends sends it up to 1 MB of entries for each answer
// to a heartbeat, and every quorum read makes a heartbeat. A follower that wakes from a pause
// answers thousands at once. All that it needs next would wait behind gigabytes of copies.
//
// So a repeat goes without its entries. Raft sends such appends itself, and they still ask where the
// log ends. If the entries were lost, the answer has raft send them again, and then they pass.
type sparing struct {
	*rafthttp.Transport // Not its interface, which lacks the Pause that etcd asks for.
	mayRefill           func() bool

	mu         sync.Mutex
	unanswered map[uint64]appendAt // The last entries sent, by follower.
}

// appendAt is a leader's term, and the index that the entries of its append follow.
type appendAt struct{ term, index uint64 }

func (s *sparing) Send(messages []*raftpb.Message) {
	for _, m := range messages {
		if m.GetType() == raftpb.MsgApp && len(m.Entries) > 0 && s.repeats(m) {
			m.Entries = nil
		}
	}
	s.Transport.Send(messages)
}

// repeats records an append, and reports whether the last one began at the same place and has had no answer.
func (s *sparing) repeats(m *raftpb.Message) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	last, this := s.unanswered[m.GetTo()], appendAt{m.GetTerm(), m.GetIndex()}
	s.unanswered[m.GetTo()] = this
	return this == last
}

// heard must see each message before raft does. A refusal needs no record, since raft then begins elsewhere.
func (s *sparing) heard(m *raftpb.Message) {
	if m.GetType() != raftpb.MsgAppResp || m.GetReject() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if m.GetIndex() >= s.unanswered[m.GetFrom()].index {
		delete(s.unanswered, m.GetFrom())
	}
}
