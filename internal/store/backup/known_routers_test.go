package backup

import (
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnInexactTableKeepsAURIFromBeforeARecoveryThatUndidNothing(t *testing.T) {
	backup := backedUp()
	corrected := backup.put("x", "x1")
	recovered := corrected.restoredTo(corrected).put("y", "y1")
	restores(t, t.TempDir(), backup, recovered, true, recovered.router(t))

	withGap := history{recovered.put("z", "unseen").Snapshot, recovered.steps}
	r, uris, err := restoreIn(t, t.TempDir(), backup, Options{Routers: []string{withGap.router(t)}})
	if err != nil || len(r.Inexact) != 1 || uris["y"] != "y1" {
		t.Fatalf("with a gap in the trail: %v, %+v, %v", uris, r, err)
	}
	testkit.KnownBug(t, "a table that is inexact loses the changes of uri from before an earlier recovery", uris["x"] != "x1")
}
