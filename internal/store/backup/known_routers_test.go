package backup

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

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
