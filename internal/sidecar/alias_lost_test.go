package sidecar

import (
	"fmt"
	"maps"
	"path/filepath"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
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
	r.check(t)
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
	f.check(t)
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
		if got := outcome(r.query(t.Context(), nil, request(1))); !r.vouches(1) || got != `[{"n":1,"segment":"a"}] []` {
			t.Fatalf("a query gave %s, and the engine has %v", got, e.Held())
		}
		must(t, r.save([]uint64{1}))
	}
}

func TestACopyUnderAnAliasIsFoundFromAnOlderFolder(t *testing.T) {
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	must(t, r.load(t.Context(), 1, "a"))
	older := r.copyFolder(t)
	r.leaveUnloadOpen(t, e, 1)
	must(t, r.load(t.Context(), 1, "a"))
	aliased := e.Held()

	r = start(t, e, older)
	r.expect(t, "lost[1] resume")
	must(t, r.load(t.Context(), 1, "a"))
	if !r.vouches(1) || !maps.Equal(e.Held(), aliased) {
		t.Errorf("the engine had %v, and has %v", aliased, e.Held())
	}
}

func (r *rig) copyFolder(t *testing.T) (dir string) {
	dir = t.TempDir()
	must(t, r.catalog.db.View(func(tx *bbolt.Tx) error { return tx.CopyFile(filepath.Join(dir, catalogFile), 0o600) }))
	return dir
}
