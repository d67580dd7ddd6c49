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

func TestAGrowingCopyWhoseUnloadFailedIsLoadedAfreshOnceAnotherIsAsFarAlong(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.servers[0].failsUnloads.Store(true)
		g.put(growing, 0)
		g.put(growing, 1)
		time.Sleep(ample)
		g.put(growing, 1, 0)
		g.servers[1].stall()
		time.Sleep(ample)
		g.servers[0].failsUnloads.Store(false)
		time.Sleep(ample)
		if loads := g.servers[0].loadCount(); loads != 1 {
			t.Errorf("the furthest copy was loaded %d times", loads)
		}
		g.servers[0].wantHolds(growing)

		g.servers[1].trail(0)
		time.Sleep(ample)
		g.wantPlaced(growing, "[0 1] []")
		if loads := g.servers[0].loadCount(); loads != 2 {
			t.Errorf("the replica was loaded %d times, want twice", loads)
		}
	})
}

func TestACopyWhoseUnloadFailedIsNoOrphanIfARestoreListsIt(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		s := g.servers[0]
		s.failsUnloads.Store(true)
		g.put("a", 0)
		g.put("a", 1)
		time.Sleep(ample)
		g.put("a", 1, 0)
		g.epoch.Store(g.version())
		g.elect(0)
		time.Sleep(ample)
		s.failsUnloads.Store(false)
		time.Sleep(ample)
		g.wantPlaced("a", "[0 1] []")
		if orphans, loads := s.holder.Stats().Orphans, s.loadCount(); orphans != 0 || loads != 2 {
			t.Errorf("%d orphans, after %d loads", orphans, loads)
		}
	})
}

func (s *dataServer) loadCount() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.loads
}
