package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/tidemark/tidemark/placement"
)

// A revision's edits may take several versions, and its leader may die after any of them.
// A copy that was being written off then still has its entry, which alone decides on its unload.
func TestARevisionThatIsCutShortFreesNoCopy(t *testing.T) {
	defer func(was int) { maxNamed = was }(maxNamed)
	for seed := range uint64(*seeds) {
		maxNamed = []int{512, 2, 1}[seed%3]
		w, m, random := newWorld(t), model{}, rand.New(rand.NewPCG(seed, 2))
		for range 12 {
			before := w.listed()
			w.randomVersion(random, false)
			m.follow(before, w.listed())
		}
		listed := w.listed()
		for i, edit := range Revise(w.head, writeOffAll) {
			w.seal(&placement.Delta{Facts: []placement.Fact{edit(w.head)}})
			scales := w.scales()
			for c := range m {
				if e, _ := scales.Find(c.server, c.Ref); !m.mayGo(listed, c, true) && scales.Weakest(e).Safe() {
					t.Fatalf("with seed %d, %+v may go after edit %d", seed, c, i)
				}
			}
		}
	}
}

func writeOffAll(e *Entry) {
	for _, server := range e.Servers {
		e.WriteOff(server)
	}
}
