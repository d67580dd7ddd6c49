package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestTheLedgerIsBoundedWhileWritersNameADeadServer(t *testing.T) {
	const running, dead = 0, 1
	w := newWorld(t)
	w.seal(&placement.Delta{Servers: []placement.Server{{ID: dead, Name: "b"}}})
	var last []string
	factsAfter := func(compactions int) int {
		for range compactions {
			s := w.fresh("t", fmt.Sprint("s", w.nextID), running)
			s.Offline = []placement.ServerID{dead}
			w.commit(false, placement.TableDelta{Name: "t", Put: []placement.Segment{s}, Remove: last})
			last = []string{s.Name}
		}
		// Only a server's report ends its entries.
		w.revise(func(e *Entry) {
			if slices.Contains(e.Servers, running) {
				e.Remove(running)
			}
		})
		return len(w.facts())
	}
	first, second := factsAfter(2*maxNamed), factsAfter(2*maxNamed)
	testkit.KnownBug(t, "the ledger grows with each segment that leaves a dead server", second > first*3/2)
}
