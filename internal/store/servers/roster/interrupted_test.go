package roster

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestATicketIsInterruptedOnlyWhileItsServerMayComeBack(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		c := g.begin("s", 0).wait()
		defer c.Release()
		want := func(when string, interrupted bool) {
			t.Helper()
			synctest.Wait()
			if got := c.Interrupted(); got != interrupted {
				t.Errorf("%s: interrupted is %v", when, got)
			}
		}
		want("once it has confirmed", false)
		g.servers[0].kill()
		want("once its link has closed", true)
		time.Sleep(5 * time.Second)
		want("once it is marked down", false)
	})
}
