package roster

import (
	"testing"
	"time"
)

// A writer's retry orders the same loads while its first attempt still waits.
func TestALaterChangeDoesNotMoveAnEarlierOnesGoal(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.put(growing, 0)
		g.servers[1].trail(time.Second)
		time.Sleep(time.Second)
		first := g.begin(growing, 1)
		time.Sleep(3 * time.Second)
		retry := g.begin(growing, 1)
		defer retry.Release()
		if retry.Confirmed(1, retry.segment.ID) {
			t.Error("the retry took the first attempt's goal for its own")
		}
		if err := first.commit(); err != nil {
			t.Fatal(err)
		}
	})
}
