package roster

import (
	"testing"
	"time"
)

// fallSilent has a running server give no progress, as when its engine has just restarted.
func (s *dataServer) fallSilent() { s.consumer.Store(new(consumer(func(int64) int64 { return 0 }))) }

func TestALaggardStandsInForNoCopyWhoseProgressIsUnknown(t *testing.T) {
	for name, hide := range map[string]func(*dataServer){
		"it gives none": (*dataServer).fallSilent,
		"its server has lost its records, and is slow to load": func(s *dataServer) {
			s.delay.Store(int64(time.Hour))
			s.restartWith(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(t *testing.T, g *rig) {
				g.put(growing, 0, 1)
				g.servers[1].stall()
				time.Sleep(time.Minute)
				hide(g.servers[0])
				time.Sleep(2 * deadAfter)
				g.wantCommitToAwaitTheLaggard(t)
			})
		})
	}
}

func TestAReleasedCopyWhoseProgressIsUnknownIsNotUnloadedForALaggard(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.put(growing, 0)
		g.put(growing, 1)
		id := g.segment(growing).ID
		g.servers[1].stall()
		g.servers[0].fallSilent()
		time.Sleep(5 * time.Minute)
		if _, held := g.servers[0].Lookup(id); !held {
			t.Fatal("it was unloaded")
		}
		g.servers[1].trail(time.Second)
		time.Sleep(5 * time.Minute)
		if _, held := g.servers[0].Lookup(id); held {
			t.Fatal("it is kept, though the other has caught up")
		}
	})
}

func TestAServerKeepsAnUnlistedCopyThatItsReportsLeaveOut(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.put(growing, 0)
		g.put(growing, 1)
		id := g.segment(growing).ID
		g.servers[1].stall()
		g.servers[0].earlier = true // Its storage then reports no id at all.
		g.servers[0].restartWith(g.servers[0].copyDisk())
		time.Sleep(2 * deadAfter)
		if _, held := g.servers[0].Lookup(id); !held {
			t.Fatal("it was unloaded")
		}
		if !g.drainWaits() {
			t.Fatal("a drain would overlook it")
		}
		g.wantCommitToAwaitTheLaggard(t)
	})
}

func TestAServerWhoseReportNeverComesMayKeepAnyGrowingCopy(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.put(growing, 0)
		g.put(growing, 1)
		g.servers[1].stall()
		answer := make(chan struct{})
		defer close(answer)
		g.servers[0].consumer.Store(new(consumer(func(now int64) int64 {
			<-answer
			return now
		})))
		time.Sleep(time.Second)
		g.elect(1)
		time.Sleep(2 * deadAfter)
		if !g.drainWaits() {
			t.Fatal("a drain would overlook it")
		}
	})
}
