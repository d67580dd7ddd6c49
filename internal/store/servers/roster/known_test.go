package roster

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestServersThatAllFallSilentTogetherAreMarkedDown(t *testing.T) {
	run(t, crowd, func(t *testing.T, g *rig) {
		g.put("a", 0, 1)
		g.wantPlaced("a", "[0 1] []")
		for _, s := range g.servers {
			s.gate.set(true)
		}
		time.Sleep(time.Minute)
		testkit.KnownBug(t, "while the sequencer hears none of five or more servers, it marks none down", g.alive(0))
	})
}
