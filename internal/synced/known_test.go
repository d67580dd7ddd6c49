package synced

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAVersionFromWhileItsWatcherWasDeadKeepsItsWarning(t *testing.T) {
	now := time.Now()
	leasedAt := func(from time.Time) map[string]string {
		lease := Lease{Watcher: "w", From: from.UnixMilli(), Until: from.Add(10 * time.Second).UnixMilli()}
		return map[string]string{SettingMark: Mark{Lease: lease}.String()}
	}
	named, noLease := leasedAt(now.Add(-time.Minute)), func(string) Lease { return Lease{} }
	if got := JudgeEarlier(named, named, now, noLease); got.State != Unwatched {
		t.Fatalf("while the watcher is dead: %+v", got)
	}
	testkit.KnownBug(t, "a named version is judged by its watcher's latest lease", JudgeEarlier(named, leasedAt(now), now, noLease).State == "")
}
