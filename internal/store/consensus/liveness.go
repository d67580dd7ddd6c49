package consensus

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/tidemark/tidemark/internal/backoff"
)

// This file keeps a running member from being stuck. Safety rests on none of it.

const (
	// yieldAfter is how long a member is without a leader before it asks whether
	// waiting would serve the store better than running.
	yieldAfter = electionTimeout
	// electionLimit is how long a member gives the others to elect a leader, before it stops counting on the best logs
	// and on members that are held. It doubles with each run that it ends, so the slowest member has time enough in the end.
	electionLimit = 3 * time.Second
)

// hurry campaigns often while there is no leader, so that the store is back
// soon after its quorum is. That disturbs nobody: a campaign starts with a
// pre-vote, which any member that has a leader refuses.
func (e *engine) hurry() {
	term := e.raft.Status().GetTerm()
	for ; e.ctx.Err() == nil; backoff.Sleep(e.ctx, heartbeat+rand.N(3*heartbeat)) {
		if e.Lead() != raft.None {
			continue
		}
		switch status := e.raft.Status(); {
		case status.GetTerm() != term: // An election is under way, perhaps on a slow disk.
			term = status.GetTerm()
			backoff.Sleep(e.ctx, electionTimeout/2)
		case status.Applied < status.GetCommit():
			// A campaign reads the unapplied entries, and panics if they are gone.
			// After a restart etcd can compact them before it tells raft that it
			// has applied them. Its own ticks never fall between the two.
		case status.Lead == raft.None && status.RaftState != raft.StateCandidate && e.hears.Load() == nil:
			_ = e.raft.Campaign(e.ctx) // Fails only on stopping.
		}
	}
}

// forgetSilentLeader makes Lead mean a leader that is heard. Raft gives up on one
// only by campaigning, which a member cannot do until its log lists it as a voter.
// Any other follower has campaigned before this acts, and a leader ignores it.
func (e *engine) forgetSilentLeader() {
	for backoff.Sleep(e.ctx, 2*electionTimeout) {
		if !e.heartbeat.Swap(false) {
			_ = e.raft.ForgetLeader(e.ctx) // Fails only on stopping.
		}
	}
}

// unstick ends a state in which etcd refuses writes for good. Whatever fails
// here is tried again on the next round.
func (e *engine) unstick() {
	for ; e.ctx.Err() == nil; backoff.Sleep(e.ctx, 4*heartbeat) {
		// etcd's count of applied entries ignores a snapshot, so after one it
		// thinks itself too far behind to write until some entry is applied.
		select {
		case <-e.ApplyWaitCommit():
			if e.Lead() != raft.None && e.AppliedIndex()+raftEntriesKept < e.CommittedIndex() {
				_ = e.raft.Propose(e.ctx, nil)
			}
		default:
		}
	}
}

// foundsInVain reports whether the member has never had a leader, and too few run to elect one.
// Founders may start with fewer than a comparison of logs takes, but only if they all wait.
func (e *engine) foundsInVain(all []report) bool {
	last, _ := e.entries.LastIndex() // It never fails.
	term, err := e.entries.Term(last)
	return err == nil && !(logEnd{LastTerm: term}).led() && len(inState(all, e.epoch, running)) < quorum(len(all))
}

// yieldIfStuck stops the engine when only a comparison of logs can bring a leader.
func (m *Member) yieldIfStuck(e *engine, ready *atomic.Bool) {
	led := time.Now()
	began := led // The wait that electionLimit bounds.
	for ; e.ctx.Err() == nil; backoff.Sleep(e.ctx, heartbeat) {
		if e.Lead() != raft.None {
			led = time.Now()
			began = led
			m.fruitless = 0
			if ready.Load() {
				m.explain("")
			}
		}
		leaderless := time.Since(led) > yieldAfter
		if !m.knocked.Swap(false) && !leaderless {
			continue
		}
		all := m.survey(e.ctx)
		if leaderless {
			all = m.askElsewhere(e.ctx, all, func(r report) bool { return r.State == unreachable })
		}
		leaderless = leaderless && e.Lead() == raft.None
		if needsHeld(e.epoch, all) {
			began = time.Now() // The next comparison would wait for that member too, and have it load again.
		}
		self, overdue := m.report(), leaderless && time.Since(began) > electionLimit<<m.fruitless
		switch {
		case mustYield(self, leaderless, all):
		case overdue && (e.hears.Load() != nil || mustYield(self, leaderless, heldAsAbsent(all)) || e.foundsInVain(all)):
			m.fruitless++
		case leaderless:
			m.explain(m.advise("there is no quorum", all))
			continue
		default:
			continue
		}
		m.log.Info("no leader can be elected; stopping etcd to compare logs")
		e.cancel()
	}
}
