package roster

import (
	"testing"
	"time"
)

func TestACopyWhoseUnloadFailedIsLoadedAfreshUnlessItIsTheLast(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.servers[0].failsUnloads.Store(true)
		g.put("a", 0)
		g.put("a", 1)
		time.Sleep(ample)
		g.put("a", 1, 0)
		g.servers[1].broken.Store(true)
		g.servers[1].restartWith(nil)
		<-g.servers[1].holder.Ready()
		g.servers[0].failsUnloads.Store(false)
		time.Sleep(ample)
		g.wantPlaced("a", "[] [0 1]")
		g.servers[0].wantHolds("a")

		g.servers[1].broken.Store(false)
		time.Sleep(ample)
		g.wantPlaced("a", "[0 1] []")
		if loads := g.servers[0].loads; loads != 2 {
			t.Errorf("the replica was loaded %d times, want twice", loads)
		}
	})
}
