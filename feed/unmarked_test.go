package feed_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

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
	f.stop()
	f.lost = f.store.Head()
	floor := feedwire.Floor{Position: f.lost.Position, Mark: mark}
	testkit.Check(os.WriteFile(filepath.Join(f.cfg.Dir, "floor"), feedwire.EncodeFloor(f.store.Identity, floor), 0o600))
}

func (f *forked) putMany(n int, name string) {
	for range n {
		f.store.Put("clicks", name)
	}
}

func TestAFollowerWhoseMarkIsFromBeforeALossFollowsNoOtherHistoryAfterATrim(t *testing.T) {
	t.Parallel()
	for _, more := range []int{0, 10, logentry.OpeningLength - 1} {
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
	for _, served := range []int{1, 10, logentry.OpeningLength, logentry.OpeningLength + 1, 3 * logentry.OpeningLength} {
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
