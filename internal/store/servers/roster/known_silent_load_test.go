package roster

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

// With a load that says so, it waits: see [TestAServerCatchesUpForAsLongAsASoundLoadTakes].
func TestAServerCatchesUpDuringALongLoadThatNeverSaysThatItAdvances(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		s := g.miss(growing, 90*time.Second)
		time.Sleep(30 * time.Second)
		s.wantCatchingUp("early in its load", true)
		time.Sleep(50 * time.Second)
		g.wantPlaced(growing, "[0] [1]")
		testkit.KnownBug(t, "a server is ready during a sound load that has said nothing for a minute", s.holder.Stats().CatchingUp == "")
		time.Sleep(20 * time.Second)
		g.wantPlaced(growing, "[0 1] []")
	})
}

func TestAServerCatchesUpThroughALoadThatFailsForOverAMinute(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.servers[1].broken.Store(true)
		s := g.miss("a", 0)
		time.Sleep(5 * time.Second)
		s.wantCatchingUp("while its load fails", true)
		time.Sleep(75 * time.Second)
		g.wantPlaced("a", "[0] [1]")
		testkit.KnownBug(t, "a server is ready without a segment that has only one other replica", s.holder.Stats().CatchingUp == "")
	})
}
