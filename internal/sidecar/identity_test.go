package sidecar

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
	"github.com/tidemark/tidemark/placement"
)

// withDisk starts an engine that has id 1 for a segment, and names a store unless that is empty.
func withDisk(t *testing.T, store, segment string) *enginetest.Engine {
	e := enginetest.Start(t, "s1")
	e.SetStore(store)
	e.Gain("1", segment)
	return e
}

func TestAnotherClustersDiskIsNotReadThoughItsEngineKeepsNoIdentity(t *testing.T) {
	for name, c := range map[string]struct {
		store string
		flaws enginetest.Flaws
	}{
		"it names another store": {store: "another"},
		"it keeps no identity":   {flaws: enginetest.Flaws{NoIdentity: true}},
		"it has had none yet":    {},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			r := start(t, enginetest.Start(t, "s1"), dir)
			must(t, r.load(t.Context(), 1, "ours"))
			theirs := withDisk(t, c.store, "theirs")
			theirs.SetFlaws(c.flaws)
			r = r.restart(t, theirs, dir)
			if r.expect(t, "suspend"); theirs.Store() != c.store {
				t.Errorf("it now belongs to %q", theirs.Store())
			}
		})
	}
}

func TestDataThatNamesNoStoreIsAdoptedOnlyDuringTheUpgradeOrOnOrder(t *testing.T) {
	for name, c := range map[string]struct {
		upgrading, ordered, losesFolder, keepsNone bool
		storeError                                 error
		refusal                                    string
	}{
		"after the finish":               {refusal: "--adopt"},
		"before it":                      {upgrading: true},
		"before it, with a new folder":   {upgrading: true, losesFolder: true, refusal: "--adopt"},
		"the store does not answer":      {storeError: errors.New("no quorum"), refusal: "no quorum"},
		"on order":                       {ordered: true},
		"on order, with a new folder":    {ordered: true, losesFolder: true},
		"on order, but it keeps no word": {ordered: true, keepsNone: true, refusal: "that it was sent"},
	} {
		t.Run(name, func(t *testing.T) {
			e, dir := enginetest.Start(t, "s1"), t.TempDir()
			r := start(t, e, dir)
			must(t, r.load(t.Context(), 1, "a"))
			e.SetStore("")
			e.SetFlaws(enginetest.Flaws{NoIdentity: c.keepsNone})
			if c.losesFolder {
				dir = t.TempDir()
			}
			r = r.restart(t, e, dir)
			r.adoption = adoption{ordered: c.ordered, upgrading: func(context.Context) (bool, error) { return c.upgrading, c.storeError }}
			r.check(t)
			adopted := c.refusal == ""
			if r.watcher.up != adopted || (e.Store() == "store") != adopted || !strings.Contains(r.watcher.logged, c.refusal) || len(e.Held()) != 1 {
				t.Errorf("the holder was told %q, because %q; the engine names %q and has %v", r.told, r.watcher.logged, e.Store(), e.Held())
			}
		})
	}
}

func TestADiskThatIsSwappedInBehindARunningSidecarIsNeverAdopted(t *testing.T) {
	for name, first := range map[string]func(*rig) error{
		"a listing": func(r *rig) error { _, err := r.compare(t.Context()); return err },
		"a load":    func(r *rig) error { return r.load(t.Context(), 2, "b") },
		"an unload": func(r *rig) error { return r.Unload([]uint64{1}) },
	} {
		t.Run(name+" meets it first", func(t *testing.T) {
			r := start(t, enginetest.Start(t, "s1"), t.TempDir())
			r.adoption = adoption{ordered: true, upgrading: func(context.Context) (bool, error) { return true, nil }}
			r.expect(t, "resume")
			must(t, r.load(t.Context(), 1, "ours"))
			r.lister.rest()

			theirs := withDisk(t, "", "theirs")
			r.engine.http = engineAt(t, theirs.URL).http
			if err := first(r); !errors.Is(err, errUnbound) {
				t.Errorf("got %v", err)
			}
			r.expect(t, "")
			r.expect(t, "suspend")
			if r.expect(t, "suspend"); theirs.Store() != "" || len(theirs.Held()) != 1 {
				t.Errorf("it now belongs to %q, and has %v", theirs.Store(), theirs.Held())
			}
		})
	}
}

func TestAnEmptyEngineThatKeepsNoIdentityIsGivenNoData(t *testing.T) {
	e := enginetest.Start(t, "s1")
	e.SetFlaws(enginetest.Flaws{NoIdentity: true})
	r := start(t, e, t.TempDir())
	r.expect(t, "resume")
	if err := r.load(t.Context(), 1, "a"); err == nil || len(e.Held()) > 0 {
		t.Fatalf("a load gave %v, and left %v", err, e.Held())
	}
	r.expect(t, "")
	if r.expect(t, "suspend"); !strings.Contains(r.watcher.logged, identityRule) {
		t.Errorf("the reason is %q", r.watcher.logged)
	}
	e.SetFlaws(enginetest.Flaws{})
	r.expect(t, "resume")
	must(t, r.load(t.Context(), 1, "a"))
}

func TestAQueryReadsNoOtherClustersDiskBeforeTheWatcherHasSeenIt(t *testing.T) {
	for name, store := range map[string]string{"it names another store": "another", "it names none": ""} {
		t.Run(name, func(t *testing.T) {
			r := start(t, enginetest.Start(t, "s1"), t.TempDir())
			r.expect(t, "resume")
			must(t, r.load(t.Context(), 1, "ours"))
			if got := outcome(r.queryWhole(t.Context(), nil, request(1))); got != `[{"n":1,"segment":"ours"}] []` {
				t.Errorf("before the swap, a query gave %s", got)
			}
			r.engine.http = engineAt(t, withDisk(t, store, "theirs").URL).http
			if got, err := r.queryWhole(t.Context(), nil, request(1)); err == nil {
				t.Errorf("after it, a query gave %s", outcome(got, err))
			}
		})
	}
}

func TestAQueryOfIDsThatNoOtherClusterHasWaitsForNoListing(t *testing.T) {
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	must(t, r.load(t.Context(), placement.FirstUniqueID, "a"))
	r.intercept(t, e, "/segments", hangUp)
	if got := outcome(r.queryWhole(t.Context(), nil, request(placement.FirstUniqueID))); got != `[{"n":1,"segment":"a"}] []` {
		t.Errorf("a query gave %s", got)
	}
}
