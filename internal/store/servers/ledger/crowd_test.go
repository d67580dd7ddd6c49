package ledger

import (
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// A server that has crashed keeps its latest copies in doubt for a day, unless the ledger says that they were listed.
func TestADeadServersCopyOfACrowdedNameIsKnownToHaveBeenListed(t *testing.T) {
	w := newWorld(t)
	first := w.fresh("t", "s", 0)
	w.put("t", nil, first)
	w.seal(&placement.Delta{Servers: []placement.Server{{ID: 0, Name: "a"}}})
	wasListedAfter := func(refreshes int) bool {
		for range refreshes {
			w.put("t", nil, w.fresh("t", "s", 1))
		}
		w.reviseAtOnce(func(e *Entry) { e.Remove(1) })
		e, _ := w.scales().Find(0, RefOf("t", &first))
		return e.WasListed()
	}
	if !wasListedAfter(2) {
		t.Fatal("the copy is forgotten before its name is crowded")
	}
	testkit.KnownBug(t, "heirs do not say that a copy was listed, so a server that crashed keeps it in doubt for a day", !wasListedAfter(maxNamesakes))
}
