package feed_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/testkit"
)

// The floor file is as a follower leaves it that stops just after it serves the change.
func TestAFollowerWhoseMarkIsFromBeforeALossFollowsNoOtherHistoryAfterATrim(t *testing.T) {
	t.Parallel()
	f := newForked(t, true)
	f.stop()
	floor := feedwire.Floor{Position: f.lost.Position, Mark: logentry.Mark{Version: f.before.Position.Version}}
	testkit.Check(os.WriteFile(filepath.Join(f.cfg.Dir, "floor"), feedwire.EncodeFloor(f.store.Identity, floor), 0o600))
	f.rewind()
	f.store.Trim()
	f.restart()
	stats := f.until("decided", func(s feed.Stats) bool { return s.Version != 0 || strings.Contains(s.Trouble, "restore it") })
	testkit.KnownBug(t, "a follower away until after a trim follows a store that lost only its last half second", stats.Version != 0)
}
