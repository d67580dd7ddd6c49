package roster

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

func (s *dataServer) wantCatchingUp(when string, want bool) {
	s.rig.t.Helper()
	if stats := s.holder.Stats(); !stats.Ready || (stats.CatchingUp != "") != want {
		s.rig.t.Fatalf("%s: %s has %+v, want catching up: %v", when, s.name, stats, want)
	}
}

// miss adds a segment to every server while server 1 is down, and starts that again with loads that take so long.
func (g *rig) miss(name string, load time.Duration) *dataServer {
	s := g.servers[1]
	s.kill()
	time.Sleep(2 * deadAfter)
	g.put(name, g.everyServer()...)
	s.delay.Store(int64(load))
	s.start()
	<-s.holder.Ready()
	return s
}

func (g *rig) everyServer() (ids []placement.ServerID) {
	for _, s := range g.servers {
		ids = append(ids, s.id)
	}
	return ids
}

func TestServerCatchesUpUntilWhatItMissedIsOnline(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		s := g.miss("a", 10*time.Second)
		s.wantCatchingUp("at once", true)
		time.Sleep(3 * time.Second)
		g.elect(1)
		time.Sleep(6 * time.Second)
		s.wantCatchingUp("after an election", true)
		later := g.begin("later", 1)
		defer later.Release()
		time.Sleep(2 * time.Second)
		g.wantPlaced("a", "[0 1] []")
		s.wantCatchingUp("with only a later order left", false)
		g.elect(2)
		time.Sleep(time.Second)
		s.wantCatchingUp("in a later session", false)
	})
}

func TestServerCatchesUpWithAChangeThatDidNotWaitForIt(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		s := g.servers[1]
		s.holder.Suspend(errors.New("the engine has stopped"))
		time.Sleep(2 * deadAfter)
		c := g.begin("a", 0, 1).wait()
		s.delay.Store(int64(10 * time.Second))
		s.holder.Resume()
		s.wantCatchingUp("at once", true)
		time.Sleep(5 * time.Second)
		if err := c.commit(); err != nil {
			g.t.Fatal(err)
		}
		time.Sleep(time.Second)
		s.wantCatchingUp("after the commit", true)
		time.Sleep(10 * time.Second)
		s.wantCatchingUp("once loaded", false)
	})
}

func TestServerCatchesUpUntilItsGrowingReplicaHas(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.servers[1].trail(time.Hour)
		s := g.miss(growing, 0)
		time.Sleep(30 * time.Second)
		s.wantCatchingUp("while it lags", true)
		s.trail(0)
		time.Sleep(2 * time.Second)
		g.wantPlaced(growing, "[0 1] []")
		s.wantCatchingUp("once online", false)
	})
}

func TestServerCatchesUpThroughALoadThatFailsAtFirst(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.servers[1].broken.Store(true)
		s := g.miss("a", 0)
		time.Sleep(5 * time.Second)
		s.wantCatchingUp("while its load fails", true)
		s.broken.Store(false)
		time.Sleep(20 * time.Second)
		g.wantPlaced("a", "[0 1] []")
		s.wantCatchingUp("once online", false)
	})
}

// The tests of patience have three servers. With two it would never run out.
func TestNothingKeepsAServerCatchingUpForGoodWhileACopyCanBeSpared(t *testing.T) {
	run(t, 3, func(_ *testing.T, g *rig) {
		g.servers[1].broken.Store(true)
		s := g.miss("fails", 0)
		time.Sleep(time.Minute + time.Second)
		s.wantCatchingUp("with a load that fails", false)

		s.broken.Store(false)
		g.miss("hangs", time.Hour)
		time.Sleep(time.Minute + time.Second)
		s.wantCatchingUp("with a load that hangs", false)

		g.miss("unheard", time.Second)
		s.gate.set(true)
		defer s.gate.set(false)
		time.Sleep(time.Minute + time.Second)
		s.wantCatchingUp("without the store", false)
	})
}

func TestServerCatchesUpAgainAfterItLosesAReplica(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		s := g.servers[0]
		g.put("a", 0, 1)
		s.wantCatchingUp("before", false)
		s.delay.Store(int64(10 * time.Second))
		s.mu.Lock()
		clear(s.disk)
		s.mu.Unlock()
		s.holder.Lost(g.segment("a").ID)
		time.Sleep(5 * time.Second)
		s.wantCatchingUp("while it loads", true)
		time.Sleep(10 * time.Second)
		g.wantPlaced("a", "[0 1] []")
		s.wantCatchingUp("once online", false)
	})
}

func TestAServerCatchesUpForAsLongAsASoundLoadTakes(t *testing.T) {
	run(t, 3, func(_ *testing.T, g *rig) {
		g.servers[1].advances.Store(true)
		s := g.miss(growing, 90*time.Second)
		time.Sleep(80 * time.Second)
		g.wantPlaced(growing, "[0 2] [1]")
		s.wantCatchingUp("while its load advances", true)
		time.Sleep(20 * time.Second)
		g.wantPlaced(growing, "[0 1 2] []")
		s.wantCatchingUp("once online", false)
	})
}

func TestAServerCatchesUpForAsLongAsItsGrowingReplicaGains(t *testing.T) {
	run(t, 3, func(_ *testing.T, g *rig) {
		g.servers[1].trail(time.Hour)
		s := g.miss(growing, 0)
		for lag := 50 * time.Minute; lag > 0; lag -= 10 * time.Minute {
			s.trail(lag)
			time.Sleep(20 * time.Second)
		}
		s.wantCatchingUp("while it gains", true)
		time.Sleep(time.Minute)
		s.wantCatchingUp("once it has stopped gaining", false)
	})
}

func TestLaterWorkDoesNotKeepAServerCatchingUp(t *testing.T) {
	run(t, 3, func(_ *testing.T, g *rig) {
		g.servers[1].trail(time.Hour)
		s := g.miss(growing, 0)
		time.Sleep(time.Second)
		s.advances.Store(true)
		s.delay.Store(int64(time.Hour))
		later := g.begin("later", 1)
		defer later.Release()
		time.Sleep(time.Minute + time.Second)
		s.wantCatchingUp("with a stalled stream, and a later load that advances", false)
	})
	run(t, 3, func(_ *testing.T, g *rig) {
		s := g.miss("hangs", time.Hour)
		time.Sleep(time.Second)
		s.delay.Store(0)
		later := g.begin(growing, 1)
		defer later.Release()
		for lag := 40 * time.Minute; lag > 0; lag -= 10 * time.Minute {
			s.trail(lag)
			time.Sleep(20 * time.Second)
		}
		s.wantCatchingUp("with a hung load, and a later stream that gains", false)
	})
}

func TestALoadThatAdvancesAndFailsDoesNotKeepAServerCatchingUp(t *testing.T) {
	run(t, 3, func(_ *testing.T, g *rig) {
		g.servers[1].advances.Store(true)
		g.servers[1].broken.Store(true)
		s := g.miss("a", 2*time.Second)
		time.Sleep(30 * time.Second)
		s.wantCatchingUp("at first", true)
		time.Sleep(time.Minute)
		s.wantCatchingUp("after many tries", false)
	})
}

func TestAServerCatchesUpThroughALongLoadThatFailedOnce(t *testing.T) {
	run(t, 3, func(_ *testing.T, g *rig) {
		g.servers[1].advances.Store(true)
		g.servers[1].broken.Store(true)
		s := g.miss("a", 90*time.Second)
		time.Sleep(100 * time.Second)
		s.broken.Store(false)
		time.Sleep(70 * time.Second)
		s.wantCatchingUp("while the second try advances", true)
		time.Sleep(30 * time.Second)
		g.wantPlaced("a", "[0 1 2] []")
		s.wantCatchingUp("once online", false)
	})
}
