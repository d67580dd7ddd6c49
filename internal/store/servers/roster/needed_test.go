package roster

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

func TestAServerCatchesUpDuringALongLoadThatNeverSaysThatItAdvances(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		s := g.miss(growing, 90*time.Second)
		time.Sleep(30 * time.Second)
		s.wantCatchingUp("early in its load", true)
		time.Sleep(50 * time.Second)
		g.wantPlaced(growing, "[0] [1]")
		s.wantCatchingUp("after a silent minute", true)
		time.Sleep(20 * time.Second)
		g.wantPlaced(growing, "[0 1] []")
		s.wantCatchingUp("once online", false)
	})
}

func TestAServerCatchesUpThroughALoadThatFailsForOverAMinute(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.servers[1].broken.Store(true)
		s := g.miss("a", 0)
		time.Sleep(5 * time.Second)
		s.wantCatchingUp("while its load fails", true)
		time.Sleep(75 * time.Second)
		g.wantPlaced("a", "[0] [1]")
		s.wantCatchingUp("after a minute of failures", true)
		s.broken.Store(false)
		time.Sleep(20 * time.Second)
		s.wantCatchingUp("once online", false)
	})
}

// stuck has server 1 miss segment "a", and fail to load it until its patience has run out.
func (g *rig) stuck() *dataServer {
	g.servers[1].broken.Store(true)
	s := g.miss("a", 0)
	time.Sleep(2 * time.Minute)
	return s
}

func TestANeededServerStaysUnreadyThroughAnElectionAndWithoutTheStore(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		s := g.stuck()
		watch := func(when string, length time.Duration) {
			for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				s.wantCatchingUp(when, true)
			}
		}
		g.elect(1)
		watch("after an election", 5*time.Second)
		s.gate.set(true)
		watch("without the store", 2*time.Minute)
		s.gate.set(false)
		watch("with it again", 10*time.Second)
		if reason := s.holder.Stats().CatchingUp; !strings.Contains(reason, `segment "a" in table "t"`) {
			t.Fatalf("the reason is %q", reason)
		}
		g.drop("a")
		time.Sleep(time.Second)
		s.wantCatchingUp("once the segment is dropped", false)
	})
}

func TestAServerThatHasStoppedWaitingIsUnreadyWhileTheSpareCopyIsAway(t *testing.T) {
	run(t, 3, func(_ *testing.T, g *rig) {
		s := g.stuck()
		s.wantCatchingUp("with two other copies", false)
		g.servers[2].kill()
		time.Sleep(2 * deadAfter)
		s.wantCatchingUp("with one", true)
		g.servers[2].start()
		time.Sleep(2 * time.Second)
		s.wantCatchingUp("with two again", false)
	})
}

func TestAServerThatHasCaughtUpIsNotNeededForLaterOrders(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		s := g.servers[1]
		s.broken.Store(true)
		g.put("later", 0, 1)
		g.elect(1)
		time.Sleep(5 * time.Second)
		g.wantPlaced("later", "[0] [1]")
		s.wantCatchingUp("in a later session", false)
	})
}

// The two that are needed are far apart, among more than one tick looks at.
func TestAServerIsNeededUntilTheLastOfManyReplicasCanBeSpared(t *testing.T) {
	run(t, 3, func(_ *testing.T, g *rig) {
		s := g.servers[1]
		s.kill()
		time.Sleep(2 * deadAfter)
		const last = 2*needsPerTick + 10
		for i := range last + 1 {
			servers := []placement.ServerID{0, 1, 2}
			if i == 3 || i == last {
				servers = servers[:2]
			}
			g.put(fmt.Sprint(i), servers...)
		}
		s.delay.Store(int64(time.Hour))
		s.start()
		time.Sleep(2 * time.Minute)
		g.put("3", 0, 1, 2)
		for range 20 {
			time.Sleep(tick / 2)
			s.wantCatchingUp("with one left", true)
		}
		g.put(fmt.Sprint(last), 0, 1, 2)
		time.Sleep(2 * time.Second)
		s.wantCatchingUp("with none", false)
	})
}
