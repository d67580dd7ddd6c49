package fitness

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestALeaderThatIsOnlyBusyKeepsTheLead(t *testing.T) {
	simulate(t, func(w *world) {
		w.expect(0, 5*time.Second)
		w.burden = 400 * time.Millisecond
		// The first election might have helped. The later ones follow one that did not.
		testkit.KnownBug(w, "sound members take the lead in turn, though the load follows it", w.run(30*time.Second) > 1)
	})
}
