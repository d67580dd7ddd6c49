package roster

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

func (g *rig) wantVersions(since placement.Version, want int) {
	g.t.Helper()
	if got := int(g.version() - since); got != want {
		g.t.Fatalf("%d new versions, want %d", got, want)
	}
}

func TestDeadServerIsOneSmallChange(t *testing.T) {
	for name, silence := range map[string]func(*dataServer){
		"killed": func(s *dataServer) { s.kill() },
		"cut":    func(s *dataServer) { s.gate.set(true) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(t *testing.T, g *rig) {
				g.put("a", 0, 1)
				before := g.version()
				silence(g.servers[0])
				time.Sleep(deadAfter + time.Second)
				g.wantVersions(before, 1)
				if d := g.logAfter(before)[0].delta; g.alive(0) || len(d.Servers) != 1 || len(d.Tables) != 0 {
					t.Fatalf("the change was %+v", d)
				}
				began := time.Now()
				g.put("b", 0, 1)
				if waited := time.Since(began); waited > 0 {
					t.Errorf("a change waited %v for a dead server", waited)
				}
				g.wantPlaced("b", "[1] [0]")
			})
		})
	}
}

func TestSilenceCountsOnlyWithAProvenQuorum(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		before := g.version()
		g.quorum(0, false)
		g.members[0].gate.set(true)
		time.Sleep(30 * time.Second)
		g.quorum(0, true)
		time.Sleep(time.Second)
		g.members[0].gate.set(false)
		time.Sleep(30 * time.Second)
		g.wantVersions(before, 0)
	})
}

func TestLeaderChangeMarksNobodyDownAndStallsNoLoad(t *testing.T) {
	run(t, 3, func(t *testing.T, g *rig) {
		g.put("a", 0, 1, 2)
		before := g.version()
		g.members[0].gate.set(true)
		g.quorum(0, false)
		g.lag(0, true)
		g.elect(1)
		began := time.Now()
		g.put("b", 0, 1, 2)
		if waited := time.Since(began); waited > 0 {
			t.Errorf("the first change waited %v on a network with no delay", waited)
		}
		g.wantPlaced("b", "[0 1 2] []")
		time.Sleep(time.Minute)
		g.wantVersions(before, 2) // The start of the term, and the put.
	})
}

func TestServerFindsASequencerThatItWasNotToldOf(t *testing.T) {
	run(t, 1, func(_ *testing.T, g *rig) {
		s := g.servers[0]
		s.stores = []string{g.members[2].url}
		s.restartWith(nil)
		<-s.holder.Ready()
		g.put("a", 0)
	})
}

// As when members have been added since the server's flags were written.
func TestServerFollowsSequencersThatItWasNotToldOfBeforeItIsMarkedDown(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		s := g.servers[0]
		wantObeys := func(member int) {
			t.Helper()
			time.Sleep(deadAfter / 2)
			if got := s.holder.Stats().Store; got != g.members[member].url {
				t.Errorf("the server obeys %q, want member %d", got, member)
			}
		}
		s.stores = []string{g.members[2].url}
		s.restartWith(nil)
		wantObeys(0)
		time.Sleep(time.Minute)
		g.elect(1)
		wantObeys(1)
	})
}

func TestResumedServerReturnsAtOnce(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		holder := g.servers[0].holder
		for range 10 {
			holder.Suspend(errors.New("the engine is down"))
			time.Sleep(10 * time.Second)
			holder.Resume()
			time.Sleep(100 * time.Millisecond)
			if !g.alive(0) {
				t.Fatal("it is still down 100 ms after its engine returned")
			}
		}
	})
}

func TestLeavingServerIsDownBeforeItIsLetGo(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		if err := g.servers[0].holder.Leave(t.Context()); err != nil || g.alive(0) {
			t.Fatalf("Leave gave %v, and alive is %v", err, g.alive(0))
		}
		g.elect(1)
		time.Sleep(time.Minute)
		g.put("a", 0, 1)
		if g.wantPlaced("a", "[1] [0]"); g.alive(0) {
			t.Error("a new term brought it back")
		}
	})
}

func TestOperatorsWordOnAServerOutlivesItsRestart(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		g.write(func(head *placement.Snapshot) *placement.Delta {
			s, _ := head.Server(0)
			s.Declared, s.Attrs = placement.Draining, placement.Attrs{"zone": "z"}
			return &placement.Delta{Servers: []placement.Server{s}}
		})
		g.servers[0].kill()
		time.Sleep(time.Minute)
		g.servers[0].start()
		<-g.servers[0].holder.Ready()
		if s, _ := g.head.Load().Server(0); s.State() != placement.Draining || s.Attrs["zone"] != "z" {
			t.Errorf("it came back as %+v", s)
		}
	})
}

func TestImpostorsAreRefused(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		before := g.version()
		twin, stranger := g.servers[0].config(), g.servers[0].config()
		twin.Dir, twin.Address = twin.Dir+"-twin", "elsewhere:1"
		stranger.Dir, stranger.Name, stranger.Identity = stranger.Dir+"-stranger", "stranger", "another"
		twinHolder, _ := g.runHolder(twin)
		strangerHolder, _ := g.runHolder(stranger)
		time.Sleep(time.Minute)
		g.wantVersions(before, 0)
		for want, got := range map[string]string{"already running": twinHolder.Stats().Reason, "this is store store, not another": strangerHolder.Stats().Reason} {
			if !strings.Contains(got, want) {
				t.Errorf("the reason is %q, want one with %q", got, want)
			}
		}
	})
}
