package roster

import (
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/ledger"
)

// Otherwise a sequencer that failed in between would leave the next one no sign of the first copy.
func TestAnAbsentCopyIsNotLoadedAgainBeforeItsHeirsAreOnRecord(t *testing.T) {
	for name, moves := range map[string]bool{"by a repair": false, "by a change": true} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(t *testing.T, g *rig) {
				s, m := g.servers[0], g.members[0]
				var writing sync.WaitGroup
				defer writing.Wait()
				if g.put("a", 0); moves {
					g.put("a", 1)
				}
				if s.restartWith(nil); moves {
					writing.Go(func() { g.put("a", 0) })
				}
				for began := time.Now(); len(s.copyDisk()) == 0; time.Sleep(time.Millisecond) {
					if time.Since(began) > ample {
						t.Fatal("it was never loaded")
					}
				}
				m.mu.Lock()
				defer m.mu.Unlock()
				if len(maps.Collect(m.snapshot.Facts(ledger.Prefix+"heirs/"))) == 0 {
					t.Error("it was loaded first")
				}
			})
		})
	}
}
