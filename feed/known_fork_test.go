package feed_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/testkit"
)

// catchUpWithoutAQuorum gives a follower the changes that will be lost, and longer than a mark takes.
func (f *forked) catchUpWithoutAQuorum() {
	f.before = f.store.Head()
	f.store.NoQuorum.Store(true)
	defer f.store.NoQuorum.Store(false)
	f.putMany(logentry.OpeningLength+1, "lost")
	f.lost = f.store.Head()
	f.until("caught up", func(s feed.Stats) bool { return s.Version == f.lost.Position.Version })
	time.Sleep(time.Second)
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
		"it has caught up without a quorum": (*forked).catchUpWithoutAQuorum,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForked(t, true)
			leave(f)
			f.rewind()
			f.putMany(logentry.OpeningLength, "other")
			f.store.Trim()
			f.restart()
			followed := func(s feed.Stats) bool { return s.Version > f.lost.Position.Version }
			stats := f.until("decided", func(s feed.Stats) bool { return followed(s) || strings.Contains(s.Trouble, "restore it") })
			testkit.KnownBug(t, "a follower with no mark near its floor follows another history after a trim", followed(stats))
		})
	}
}
