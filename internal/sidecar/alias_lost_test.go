package sidecar

import (
	"fmt"
	"maps"
	"path/filepath"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// leaveUnloadOpen has an unload fail, with the engine still at work on a copy that it no longer lists.
func (r *rig) leaveUnloadOpen(t *testing.T, e *enginetest.Engine, id uint64) (engineID string) {
	engineID = fmt.Sprint(r.engine.aliases.engineID(id))
	r.intercept(t, e, "/unload", hangUp)
	if r.Unload([]uint64{id}) == nil {
		t.Fatal("the unload succeeded")
	}
	r.engine.http = engineAt(t, e.URL).http
	e.Lose(engineID)
	r.watcher.check(t.Context())
	return engineID
}

func TestACopyUnderAnAliasIsFoundAfterALostFolder(t *testing.T) {
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	must(t, r.load(t.Context(), 1, "a"))
	var running []string
	for range 3 {
		running = append(running, r.leaveUnloadOpen(t, e, 1))
		must(t, r.load(t.Context(), 1, "a"))
	}

	r = start(t, e, t.TempDir())
	r.expect(t, "resume")
	must(t, r.load(t.Context(), 1, "a"))
	e.Lose(running...)
	r.expect(t, "")
	must(t, r.Unload([]uint64{1}))
	if len(e.Held()) > 0 {
		t.Errorf("the engine is left with %v", e.Held())
	}
}

func TestNoLaggardStandsInForAGrowingCopyUnderALostAlias(t *testing.T) {
	f := &lostFolder{e: enginetest.Start(t, "s1"), growing: segment(1, "a")}
	f.growing.Growing = true
	f.rig = start(t, f.e, t.TempDir())
	must(t, f.reload(t))
	own := f.leaveUnloadOpen(t, f.e, 1)
	must(t, f.reload(t))
	f.e.Stall(fmt.Sprint(f.engine.aliases.get(1)), 1000)
	f.e.Stall(fmt.Sprint(f.spareID(f.growing)), 1)
	f.e.Stall(own, 1)

	f.rig = start(t, f.e, t.TempDir())
	f.expect(t, "resume")
	err := f.reload(t)
	f.watcher.check(t.Context())
	if err == nil || f.Progress()[1] != 1000 {
		t.Errorf("a load that is behind gave %v, and the progress is %v", err, f.Progress())
	}
}

func TestACopyThatTheLastReleaseLoadedIsNotHiddenByAnAlias(t *testing.T) {
	e, dir := enginetest.Start(t, "s1"), t.TempDir()
	r := start(t, e, dir)
	must(t, r.load(t.Context(), 1, "a"))
	r.leaveUnloadOpen(t, e, 1)

	// The server goes back a release, and is given the segment again.
	e.Gain("1", "a")
	must(t, r.catalog.db.Update(func(tx *bbolt.Tx) error { return putRecord(tx, segment(1, "a")) }))
	for range 2 {
		r = r.restart(t, e, dir)
		r.expect(t, "resume")
		if got := outcome(r.query(t.Context(), request(1))); !r.vouches(1) || got != `[{"n":1,"segment":"a"}] []` {
			t.Fatalf("a query gave %s, and the engine has %v", got, e.Held())
		}
		must(t, r.save([]uint64{1}))
	}
}

// outliveFolder has the last of some failed unloads act after the folder has gone, and the
// segment has been confirmed again. It reports whether that copy survives.
func outliveFolder(t *testing.T, failures int, olderCopy, stillListed, restored bool) bool {
	e, dir := enginetest.Start(t, "s1"), t.TempDir()
	r := start(t, e, t.TempDir())
	var running []string
	for i := range failures {
		must(t, r.load(t.Context(), 1, "a"))
		if olderCopy && i == 0 {
			must(t, r.catalog.db.View(func(tx *bbolt.Tx) error { return tx.CopyFile(filepath.Join(dir, catalogFile), 0o600) }))
		}
		running = append(running, r.leaveUnloadOpen(t, e, 1))
	}
	if stillListed {
		e.Gain(running[failures-1], "a")
	}

	stored := r.stored
	if !maps.Equal(stored, r.OpenUnloads()) {
		t.Errorf("the store has %v, and the folder %v", stored, r.OpenUnloads())
	}
	r = start(t, e, dir)
	r.watcher.check(t.Context())
	if !restored {
		r.LearnUnloads(stored)
	}
	must(t, r.load(t.Context(), 1, "a"))
	e.Lose(running...)
	return outcome(r.query(t.Context(), request(1))) == `[{"n":1,"segment":"a"}] []`
}

func TestAnUnloadThatOutlivesTheSidecarsFolderTakesNoConfirmedCopy(t *testing.T) {
	for _, failures := range []int{1, 3} {
		for _, olderCopy := range []bool{false, true} {
			for _, stillListed := range []bool{false, true} {
				if !outliveFolder(t, failures, olderCopy, stillListed, false) {
					t.Errorf("the copy is lost after %d failures; an older folder: %v; still listed: %v", failures, olderCopy, stillListed)
				}
			}
		}
	}
}

func TestAnUnloadThatBothTheFolderAndTheStoreForgetTakesNoConfirmedCopy(t *testing.T) {
	testkit.KnownBug(t, "an unload whose two records are both lost deletes the next copy", !outliveFolder(t, 1, true, true, true))
}
