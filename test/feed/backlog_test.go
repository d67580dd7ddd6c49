package feed

import (
	"context"
	"errors"
	"os/exec"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/testkit"
)

// behindABacklog returns a follower to which a change is on its way. That takes about a minute, and its writer waits.
func behindABacklog(t *testing.T, members int) *slowFollower {
	return start(t, clustertest.Options{Binary: *binary, Stores: members}).clog()
}

// clog is [behindABacklog] in a cluster that is running.
func (r *rig) clog() *slowFollower { return r.clogWith(9000, 30_000) }

// clogWith sends one change of so many segments over a link of so many bytes a second.
func (r *rig) clogWith(segments, bytesPerSecond int) *slowFollower {
	t, s := r.t, r.followSlowly(bytesPerSecond)
	before := s.status().Version
	change := client.Change{Ops: s.segments(segments)}
	s.timing.Go(func() { _, _ = s.Store().Apply(t.Context(), change) }) // The test ends first.
	t.Cleanup(s.timing.Wait)
	clustertest.Eventually(t, patience, func() error {
		if s.status().Version == before || s.View().Age() < promise {
			return errors.New("the follower is not behind")
		}
		return nil
	})
	return s
}

// heldLong watches the follower until any earlier lease has ended, and
// reports whether it held a query for longer than a few exchanges take.
func (s *slowFollower) heldLong() bool {
	for began := time.Now(); time.Since(began) < 2*promise; time.Sleep(10 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(s.t.Context(), 2*promise)
		view, err := s.WaitVersion(ctx, 0)
		cancel()
		if err != nil {
			s.t.Logf("%v: %+v", err, s.Stats())
			return true
		}
		if view.Snapshot.Table("wide") != nil {
			s.t.Fatal("the backlog is too short to show anything")
		}
	}
	return false
}

func TestASlowFollowerAnswersBehindItsBacklogWhileTheQuorumIsLost(t *testing.T) {
	t.Parallel()
	s := behindABacklog(t, 3)
	// Any member may be sending the backlog, so all stay up.
	for _, member := range s.Nodes(cluster.Store) {
		for _, other := range s.Nodes(cluster.Store) {
			clustertest.Must(t, member.Cut(other.Name, netx.Stores))
		}
	}
	if s.heldLong() {
		t.Error("queries are held, and no member has a quorum")
	}
}

func TestASlowFollowerAnswersBehindItsBacklogOnceNoMemberHearsIt(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*testing.T, *cluster.Node){
		"cut":    func(t *testing.T, member *cluster.Node) { clustertest.Must(t, member.Cut(netx.Everything)) },
		"paused": func(_ *testing.T, member *cluster.Node) { member.Pause() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t, clustertest.Options{Binary: *binary}).clogWith(30_000, 400_000)
			for _, member := range s.Nodes(cluster.Store) {
				fault(t, member)
			}
			if s.heldLong() {
				t.Error("queries are held, and no member is in reach")
			}
		})
	}
}

func TestASlowFollowerAnswersBehindItsBacklogWhenTheMembersChange(t *testing.T) {
	t.Parallel()
	s := behindABacklog(t, 5)
	remove := []string{"member", "remove", s.notLeading().Name, "--stores=" + s.leading().URL}
	if out, err := exec.CommandContext(t.Context(), s.Binary(), remove...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if s.heldLong() {
		t.Error("queries are held for a change whose writer still waits")
	}
}

func TestASlowFollowerAnswersBehindABacklogFromBeforeTheLeaderRestarted(t *testing.T) {
	t.Parallel()
	s := behindABacklog(t, 3)
	leader := s.leading()
	leader.Kill()
	s.leading()
	if s.heldLong() {
		t.Error("queries are held for a change that a dead leader never acknowledged")
	}
	clustertest.Must(t, leader.Start())
	clustertest.Must(t, leader.WaitReady(t.Context()))
	if s.heldLong() {
		t.Error("queries are held for that change once the leader is back")
	}
}

func TestASlowFollowerAnswersWhileItsLinkEmptiesAfterEveryMemberHasStopped(t *testing.T) {
	t.Parallel()
	// The link is slowed after the follower's own socket, which so stands for a proxy with many seconds of buffer.
	s := start(t, clustertest.Options{Binary: *binary}).clogWith(3000, 10_000)
	for _, member := range s.Nodes(cluster.Store) {
		member.Pause()
	}
	testkit.KnownBug(t, "a slow router takes a backlog that has already left the members for contact, and holds its queries", s.heldLong())
}
