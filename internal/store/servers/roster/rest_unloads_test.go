package roster

import (
	"testing"
	"time"
)

func TestAnUnloadIsAwaitedFromWhenItIsAllowedUntilItsEntryEnds(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		awaits := func() bool {
			m := g.leader.Load()
			m.mu.Lock()
			l := m.lead
			m.mu.Unlock()
			return m.awaitsUnloads(l)
		}
		g.put("a", 0)
		g.put("a", 1)
		if time.Sleep(grace / 2); awaits() {
			t.Fatal("an unload is awaited within the grace period")
		}
		for began := time.Now(); !awaits(); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 2*grace {
				t.Fatal("the unload was never awaited")
			}
		}
		time.Sleep(grace)
		if g.wantLeaving(0, ""); awaits() {
			t.Error("the unload is still awaited, so revisions never rest for long")
		}
	})
}
