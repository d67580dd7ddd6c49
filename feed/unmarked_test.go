package feed_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/testkit"
)

// stopUnmarked leaves the floor file of a follower that has served the store's head,
// and has had no mark since before the change.
func (f *forked) stopUnmarked() {
	f.stopWith(f.store.Mark(f.before.Position.Version))
}

func (f *forked) stopWith(mark logentry.Mark) {
	f.lost = f.store.Head()
	f.stopAt(feedwire.Floor{Position: f.lost.Position, Mark: mark})
}

func (f *forked) stopAt(floor feedwire.Floor) {
	f.stop()
	testkit.Check(os.WriteFile(filepath.Join(f.cfg.Dir, "floor"), feedwire.EncodeFloor(f.store.Identity, floor), 0o600))
}

func (f *forked) putMany(n int, name string) {
	for range n {
		f.store.Put("clicks", name)
	}
}

func TestAFollowerWhoseMarkIsFromBeforeALossFollowsNoOtherHistoryAfterATrim(t *testing.T) {
	t.Parallel()
	for _, more := range []int{0, 10, logentry.OpeningLength - 1, logentry.OpeningLength} {
		t.Run(fmt.Sprint(1+more, " lost"), func(t *testing.T) {
			t.Parallel()
			f := newForked(t, true)
			f.stop()
			f.putMany(more, "lost")
			f.stopUnmarked()
			f.rewind()
			f.putMany(more, "other")
			f.store.Trim()
			f.restart()
			f.staysBehind()
		})
	}
}

func TestAFollowerWhoseMarkIsFromBeforeAnElectionFollowsItsOwnHistoryAfterATrim(t *testing.T) {
	t.Parallel()
	for _, served := range []int{1, 10, logentry.OpeningLength} {
		t.Run(fmt.Sprint(served, " served since"), func(t *testing.T) {
			t.Parallel()
			f := newForked(t, true)
			f.stop()
			f.store.Reset(f.lost)
			f.putMany(served, "elected")
			f.stopUnmarked()
			f.putMany(3, "later")
			f.store.Trim()
			f.restart()
			f.reach(f.store)
		})
	}
}

// catchUpWithoutAQuorum gives a follower a stint of so many versions, and no proof.
func (f *forked) catchUpWithoutAQuorum(versions int) {
	f.before = f.store.Head()
	f.store.NoQuorum.Store(true)
	defer f.store.NoQuorum.Store(false)
	f.store.Reset(f.before)
	f.putMany(versions, "served")
	f.lost = f.store.Head()
	f.awaitMark()
	f.stop()
}

func TestAFollowerWithNoMarkNearItsFloorFollowsNoOtherHistoryAfterATrim(t *testing.T) {
	t.Parallel()
	away := func(f *forked) {
		f.stop()
		f.putMany(logentry.OpeningLength, "lost")
	}
	for name, leave := range map[string]func(*forked){
		"it has had no mark":                func(f *forked) { away(f); f.stopWith(logentry.Mark{}) },
		"it has just caught up":             func(f *forked) { away(f); f.stopUnmarked() },
		"it has caught up without a quorum": func(f *forked) { f.catchUpWithoutAQuorum(logentry.OpeningLength + 1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForked(t, true)
			leave(f)
			f.rewind()
			f.putMany(logentry.OpeningLength, "other")
			f.store.Trim()
			f.restart()
			f.staysBehind()
			f.store.Restore(feedtest.Log{Position: logentry.Genesis("test", 10_000), Snapshot: f.lost.Snapshot.WithVersion(10_000)})
			f.reach(f.store)
		})
	}
}

func TestAFollowerThatCaughtUpFarIntoAStintFollowsItsOwnHistoryAfterATrim(t *testing.T) {
	t.Parallel()
	for _, served := range []int{logentry.OpeningLength + 1, 3 * logentry.OpeningLength} {
		t.Run(fmt.Sprint(served, " served"), func(t *testing.T) {
			t.Parallel()
			f := newForked(t, true)
			f.catchUpWithoutAQuorum(served)
			f.putMany(3, "later")
			f.store.Trim()
			f.restart()
			f.reach(f.store)
		})
	}
}

func TestAFollowerWithAnEarlierReleasesFloorFollowsItsOwnHistoryAfterATrim(t *testing.T) {
	t.Parallel()
	f := &forked{store: newStore(t), cfg: feed.Config{Dir: t.TempDir()}}
	f.putMany(logentry.OpeningLength+1, "served")
	f.follower = follow(t, f.store, f.cfg)
	saved := f.until("saved", func(s feed.Stats) bool { return s.Saved == 1 }).SavedVersion
	f.stopAt(feedwire.Floor{Position: logentry.Position{Version: saved}})
	f.putMany(3, "later")
	f.store.Trim()
	f.restart()
	f.reach(f.store)
}
