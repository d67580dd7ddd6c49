package roster

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

func TestAWipedServerFirstLoadsWhatNoOtherServes(t *testing.T) {
	run(t, 3, func(t *testing.T, g *rig) {
		const shared = 3000
		var segments []placement.Segment
		for i := range shared {
			segments = append(segments, placement.Segment{ID: g.nextID.Add(1), Name: fmt.Sprint("a", i), End: 1, Online: []placement.ServerID{0, 1}})
		}
		g.write(func(*placement.Snapshot) *placement.Delta { return putDelta(segments...) })
		time.Sleep(time.Second)
		g.put("sole", 0)
		g.put("sole later", 0, 2)
		wiped := g.servers[0]
		wiped.delay.Store(int64(time.Second))
		wiped.restartWith(nil)
		time.Sleep(2500 * time.Millisecond)
		g.wantPlaced("sole", "[0] []")
		g.wantPlaced("sole later", "[2] [0]")

		g.servers[2].kill()
		time.Sleep(deadAfterHangUp + 2500*time.Millisecond)
		g.wantPlaced("sole later", "[0 2] []")
		if loaded := len(wiped.copyDisk()); loaded > shared/2 {
			t.Fatalf("it has loaded %d already, so the order did not matter", loaded)
		}

		time.Sleep(30 * time.Second)
		wiped.mu.Lock()
		defer wiped.mu.Unlock()
		if want := 2 * (shared + 2); wiped.loads != want {
			t.Errorf("%d loads, want %d", wiped.loads, want)
		}
	})
}
