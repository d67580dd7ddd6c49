package feed_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/testkit"
)

// A floor of the first format has no hash, and the checkpoint that could lend it one is older.
// Members are upgraded before routers, so they may have recorded a stint under it.
func TestAFollowerWithAnEarlierReleasesFloorInAStintFollowsItsOwnHistory(t *testing.T) {
	t.Parallel()
	f := &forked{store: newStore(t), cfg: feed.Config{Dir: t.TempDir()}}
	f.follower = follow(t, f.store, f.cfg)
	f.until("saved", func(s feed.Stats) bool { return s.Saved == 1 })
	f.stop()
	served := f.store.Put("clicks", "served")
	f.stopAt(feedwire.Floor{Position: logentry.Position{Version: served}})
	f.restart()
	refuses := func(s feed.Stats) bool { return strings.Contains(s.Trouble, "nothing shows that it had it") }
	stats := f.until("decided", func(s feed.Stats) bool { return refuses(s) || s.Ready })
	testkit.KnownBug(t, "a follower whose floor has no hash, and is past its checkpoint, refuses a sound store", refuses(stats))
}
