package feed_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAFollowerWithNoMarkNearItsFloorFollowsNoOtherHistoryAfterATrim(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*forked){
		"it has had no mark":    func(f *forked) { f.stopWith(logentry.Mark{}) },
		"it has just caught up": (*forked).stopUnmarked,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForked(t, true)
			f.stop()
			f.putMany(logentry.OpeningLength, "lost")
			stop(f)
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
