package feed_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
)

// forked is a store that has lost a change which a follower served, and has gone on without it.
type forked struct {
	follower
	store        *feedtest.Store
	cfg          feed.Config
	before, lost feedtest.Log
}

// newForked returns the follower still running, and the store not yet rewound.
// The checkpoint on disk is from before the change, or has it.
func newForked(t *testing.T, checkpointHasIt bool) *forked {
	f := &forked{store: newStore(t), cfg: feed.Config{Dir: t.TempDir()}}
	f.before = f.store.Head()
	if checkpointHasIt {
		f.store.Put("clicks", "lost")
	}
	f.follower = follow(t, f.store, f.cfg)
	f.until("saved", func(s feed.Stats) bool { return s.Saved == 1 })
	if !checkpointHasIt {
		f.store.Put("clicks", "lost")
	}
	f.lost = f.store.Head()
	f.reach(f.store)
	return f
}

func (f *forked) rewind() {
	f.store.Reset(f.before)
	for range 3 {
		f.store.Put("clicks", "other")
	}
}

func (f *forked) restart() {
	f.stop()
	f.follower = follow(f.t, f.store, f.cfg)
}

// staysBehind fails unless the follower says why it does not follow, and goes on saying so.
func (f *forked) staysBehind() {
	f.t.Helper()
	refuses := func(s feed.Stats) bool { return strings.Contains(s.Trouble, "restore it") }
	followed := func(s feed.Stats) bool { return s.Version > f.lost.Position.Version }
	f.until("said why", func(s feed.Stats) bool { return refuses(s) || followed(s) })
	time.Sleep(2 * time.Second)
	if stats := f.until("said why", func(s feed.Stats) bool { return refuses(s) || followed(s) }); followed(stats) {
		f.t.Fatalf("it follows the other history: %+v", stats)
	}
}

func (f *forked) followsARestore() {
	f.store.Restore(feedtest.Log{Position: logentry.Genesis("test", 1000), Snapshot: f.lost.Snapshot.WithVersion(1000)})
	f.store.Put("clicks", "later")
	f.store.Trim()
	f.reach(f.store)
}

func TestARestartedFollowerFollowsNoOtherHistoryUntilARestore(t *testing.T) {
	t.Parallel()
	for name, checkpointHasIt := range map[string]bool{"by its checkpoint": true, "by its floor alone": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForked(t, checkpointHasIt)
			f.stop()
			f.rewind()
			f.restart()
			f.staysBehind()
			f.followsARestore()
		})
	}
}

func TestATrimDoesNotMakeAFollowerForgetAnotherHistory(t *testing.T) {
	t.Parallel()
	f := newForked(t, true)
	f.rewind()
	f.staysBehind()
	f.store.Trim()
	f.staysBehind()
	member := f.store.Members[0].Feed
	f.until("let writers go", func(feed.Stats) bool { return !member.Rear("", 0).Lacks(f.store.Head().Position.Version) })
	f.until("answered, as one that is cut off", func(s feed.Stats) bool { return s.Ready })
	f.restart()
	f.staysBehind()
	f.followsARestore()
}

func TestAFollowerGoesOnOnceTheStoreHasItsHistoryBack(t *testing.T) {
	t.Parallel()
	f := newForked(t, true)
	f.rewind()
	f.staysBehind()
	f.store.Reset(f.lost)
	f.store.Put("clicks", "later")
	f.reach(f.store)
}

// awaitMark returns once the follower has a mark of its floor.
func (f *forked) awaitMark() {
	f.until("had a mark", func(feed.Stats) bool { return f.MarkedVersion() == f.lost.Position.Version })
}

func TestAFollowerThatWasAwayUntilAfterATrimFollowsNoOtherHistory(t *testing.T) {
	t.Parallel()
	f := newForked(t, true)
	f.awaitMark()
	f.stop()
	f.rewind()
	f.store.Trim()
	f.restart()
	f.staysBehind()
	f.followsARestore()
}

func TestAFollowerThatWasAwayThroughAnElectionAndATrimFollowsItsOwnHistory(t *testing.T) {
	t.Parallel()
	f := newForked(t, true)
	f.awaitMark()
	f.stop()
	f.store.Reset(f.lost)
	f.store.Put("clicks", "later")
	f.store.Trim()
	f.restart()
	f.reach(f.store)
}
