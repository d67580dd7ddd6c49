package consensus_test

import (
	"testing"
	"time"
)

// etcd dials its peers as it loads, which is before the member can put its screen on.
func TestRaftHearsNothingBeforeItIsScreened(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	i := (s.leader(s.all()...) + 1) % 3
	s.stop(i)
	s.write((i + 1) % 3)
	if lead := s.members[i].LeaderHeardUnscreened(t.Context(), 2*time.Second); lead != 0 {
		t.Errorf("raft took in a message from %x", lead)
	}
}
