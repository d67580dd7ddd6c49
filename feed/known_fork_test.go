package feed_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAFollowerWithAnEarlierReleasesFloorFollowsNoOtherHistoryAfterATrim(t *testing.T) {
	t.Parallel()
	f := newForked(t, false)
	f.stopAt(feedwire.Floor{Position: logentry.Position{Version: f.lost.Position.Version}})
	f.rewind()
	f.store.Trim()
	f.restart()
	followed := func(s feed.Stats) bool { return s.Version > f.lost.Position.Version }
	stats := f.until("decided", func(s feed.Stats) bool { return followed(s) || strings.Contains(s.Trouble, "restore it") })
	testkit.KnownBug(t, "a follower whose floor has no hash follows another history", followed(stats))
}
