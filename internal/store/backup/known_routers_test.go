package backup

import (
	"net/http"
	"strings"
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

func TestARestorePassesOverADeadRouterBehindAProxy(t *testing.T) {
	backup := backedUp()
	head := backup.put("x", "x1")
	router, proxy := head.router(t), serve(t, hangUp)
	restores(t, t.TempDir(), backup, head, true, router)

	_, _, err := restoreIn(t, t.TempDir(), backup, Options{Routers: []string{router, proxy}})
	if err != nil && !strings.Contains(err.Error(), proxy) {
		t.Fatal(err)
	}
	testkit.KnownBug(t, "a proxy that hangs up for a dead router gets a restore refused", err != nil)
}

func TestARestoreIsRefusedBesideAMemberThatOnlyRoutersKnowAndThatTurnsItAway(t *testing.T) {
	restoreBeside := func(member http.HandlerFunc) error {
		router := serve(t, says(`{"identity":"store","feed":{"members":[{"url":%q}]}}`, serve(t, member)))
		_, _, err := restoreIn(t, t.TempDir(), backedUp(), Options{Routers: []string{router}})
		return err
	}
	if err := restoreBeside(says(`{"identity":"store","ready":true}`)); err == nil || !strings.Contains(err.Error(), "quorum") {
		t.Fatalf("beside a member that says that it serves, the restore gave %v", err)
	}
	err := restoreBeside(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) })
	testkit.KnownBug(t, "a member that only routers know, and that gives no status, does not stop a restore", err == nil)
}
