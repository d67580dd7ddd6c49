package store_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// expectNeedsForce runs a job, which must be refused for a reason and leave the placement as it was.
func (f fleet) expectNeedsForce(why string, job func() error) {
	f.t.Helper()
	before := f.head()
	if err := job(); err == nil || !strings.Contains(err.Error(), why) || !strings.Contains(err.Error(), "set force") {
		f.t.Errorf("the job ended with %v, want it to need force for %q", err, why)
	}
	f.same("placement after the refusal", f.head(), before)
}

// importing returns an import of a file, in which each offline replica is said to be switched off.
func (f fleet) importing(store *client.Store, file []client.Segment, o client.ImportOptions) func() error {
	return func() error {
		stated := strings.ReplaceAll(jsonLines(file).String(), `"offline":`, `"switched_off":true,"offline":`)
		_, err := store.Import(f.ctx, strings.NewReader(stated), f.asOfNow(o))
		return err
	}
}

func (f fleet) reverting(r client.Revert) func() error {
	return func() error {
		_, err := f.Store().Revert(f.ctx, r)
		return err
	}
}

func TestASmallImportsSwapIsHeldToTheLastCopyRule(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 1})
	north := declare("north")
	north.Zone = new("north")
	f.apply(declare("x"), north, declareAs("gone", client.Down))
	for table, c := range map[string]struct {
		old, file []client.Segment
		zone, why string
	}{
		"pruned": {old: []client.Segment{segment("", "a", 1, server(0))}, file: []client.Segment{segment("", "b", 1, "x")}, why: "confirmed copies"},
		"merged": {
			old:  []client.Segment{segment("", "a", 1, server(0)), segment("", "b", 1, "x")},
			file: []client.Segment{segment("", "b", 2, "x")}, why: "confirmed copies",
		},
		"split": {
			old:  []client.Segment{segment("", "a", 2, server(0))},
			file: []client.Segment{segment("", "a", 1, server(0)), segment("", "b", 1, "x")}, why: "confirmed copies",
		},
		"offline": {old: []client.Segment{segment("", "a", 1, server(0))}, file: []client.Segment{{Name: "b", Offline: []string{"x"}}}, why: "confirmed copies"},
		"offline_beside_online": {
			old:  []client.Segment{segment("", "a", 2, server(0))},
			file: []client.Segment{{Name: "b", Offline: []string{"x"}}, segment("", "c", 1, server(0))}, why: "confirmed copies",
		},
		"down":  {old: []client.Segment{segment("", "a", 1, "x")}, file: []client.Segment{segment("", "b", 1, "gone")}, why: "no usable replica"},
		"zoned": {old: []client.Segment{segment("", "a", 1, "north")}, file: []client.Segment{segment("", "b", 1, "x")}, zone: "north", why: "zone or tier"},
	} {
		t.Run(table, func(t *testing.T) {
			f := f.in(t)
			f.apply(append(each(inTable(table, c.old), add), settings(table, map[string]string{"require_zone": c.zone}))...)
			file := inTable(table, c.file)
			for _, n := range f.Nodes(cluster.Store) { // Those that do not lead forward the change.
				f.expectNeedsForce(c.why, f.importing(f.member(n), file, prune))
			}
			f.expectNeedsForce(c.why, f.importing(f.Store(), file, client.ImportOptions{Prune: true, DryRun: true}))
			f.must(f.importing(f.Store(), file, client.ImportOptions{Prune: true, Force: true})())
		})
	}
}

func TestOrdinarySmallImportsAndTheirRevertsNeedNoForce(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1, Servers: 2})
	f.apply(declare("x"), declare("y"))
	unloaded := segment("ext", "c", 1)
	unloaded.Replicas, unloaded.Offline = []string{}, []string{"x"}
	f.load([]client.Segment{
		segment("own", "a", 1, server(0)), segment("ext", "a", 1, "x"),
		segment("mixed", "hot", 1, server(0)), segment("mixed", "cold", 1, "x"),
	})
	var file []client.Segment
	// What goes to external servers comes in a version of its own.
	for _, part := range [][]client.Segment{
		{segment("own", "b", 1, server(1)), segment("ext", "a", 1, "x"), segment("mixed", "hot", 2, server(0)), segment("mixed", "cold", 1, "x")},
		{segment("own", "a", 1, server(0)), segment("ext", "b", 1, "y"), segment("mixed", "hot", 1, server(0)), segment("mixed", "cold", 2, "x")},
	} {
		file = part
		before := f.head()
		swapped := f.load(file)
		f.revertVersions(swapped, swapped)
		f.same("reverted", f.head(), before)
	}
	file = append(file, unloaded)
	f.load(file)
	f.same("imported", f.head(), listingOf(file...))
}

func TestAnImportThatRefreshesAHotSegmentAndAddsAColdOneIsMadeInTwo(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1, Servers: 1})
	hot := segment("t", "hot", 1, server(0))
	f.apply(declare("x"), add(hot))
	hot.Content = "refreshed"
	file := []client.Segment{hot, segment("t", "cold", 1, "x")}
	f.expectNeedsForce(`such as those of "hot"`, f.importing(f.Store(), file, client.ImportOptions{}))
	f.must(f.importing(f.Store(), file[:1], client.ImportOptions{})())
	f.must(f.importing(f.Store(), file, client.ImportOptions{})())
	f.same("imported", f.head(), listingOf(file...))
}

func TestASmallSwapForAnOfflineLineKeepsTheOldCopy(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1, Servers: 1})
	for rows, old := range []string{"a", "z"} {
		f.apply(add(segment("t", old, 2, server(0))))
		file := []client.Segment{{Table: "t", Name: old + "1", Rows: int64(rows), Offline: []string{server(0)}}, segment("t", old+"2", 1, server(0))}
		f.must(f.importing(f.Store(), file, prune)())
		f.wantKeptFor(old, old+"1")
	}
}

// wantKeptFor checks that a segment of table t has leaving copies, which wait for another.
func (f fleet) wantKeptFor(name, successor string) {
	f.t.Helper()
	found, err := f.Store().Locate(f.t.Context(), "t", name, nil)
	if err != nil || len(found.Leaving) == 0 || found.Leaving[0].AwaitsSegment != successor {
		f.t.Fatalf("%s has the leaving copies %+v: %v", name, found.Leaving, err)
	}
}

func TestASmallSplitThatStatesNoRowsNeedsForce(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1, Servers: 1})
	kept := segment("t", "a", 0, server(0))
	kept.Content = "whole"
	f.apply(declare("x"), add(kept))
	kept.Content = "half"
	err := f.importing(f.Store(), []client.Segment{kept, segment("t", "b", 0, "x")}, prune)()
	if err == nil || !strings.Contains(err.Error(), "would replace confirmed copies") {
		t.Fatalf("got %v", err)
	}
}

// One version cannot say that the two are unrelated.
func TestARevertOfUnrelatedVersionsInATieredTableIsMadeOneAtATime(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1, Servers: 1})
	f.apply(declare("x"), add(segment("t", "cold-1", 1, "x")), add(segment("t", "cold-2", 1, "x")))
	expired := f.apply(drop("t", "cold-1"))
	added := f.apply(add(segment("t", "hot", 1, server(0))))
	f.expectNeedsForce("would replace confirmed copies", f.reverting(client.Revert{From: expired, To: added}))
	f.revertVersions(added, added)
	f.revertVersions(expired, expired)
}

func TestARevertOfASwapIsHeldToTheLastCopyRule(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1, Servers: 2})
	f.apply(declare("x"))
	refused := func(t *testing.T, why string, version uint64) {
		f := f.in(t)
		f.expectNeedsForce(why, f.reverting(client.Revert{From: version, To: version, DryRun: true}))
		f.expectNeedsForce(why, f.reverting(client.Revert{From: version, To: version}))
		f.must(f.reverting(client.Revert{From: version, To: version, Force: true})())
	}
	compact := func(table, other string) uint64 {
		f.apply(add(segment(table, "a", 1, server(0))), add(segment(table, "b", 1, other)))
		return f.apply(replaceOp(table, []string{"a", "b"}, segment("", "a", 2, server(0))))
	}
	reused, down := compact("reused", "x"), compact("down", server(1))
	f.apply(declareAs(server(1), client.Down))
	t.Run("a name used again", func(t *testing.T) { refused(t, "confirmed copies", reused) })
	f.apply(add(segment("uncounted", "a", 0, server(0))), add(segment("uncounted", "b", 0, "x")))
	merged := segment("", "a", 0, server(0))
	merged.Content = "a+b"
	uncounted := f.apply(replaceOp("uncounted", []string{"a", "b"}, merged))
	t.Run("a name used again, with no row counts", func(t *testing.T) { refused(t, "confirmed copies", uncounted) })
	t.Run("onto a server that is down", func(t *testing.T) { refused(t, "no usable replica", down) })

	f.apply(add(segment("live", "a", 1, "x")))
	moved := f.apply(drop("live", "a"), add(segment("history", "a", 1, server(0))))
	t.Run("between tables", func(t *testing.T) { refused(t, `confirmed copies in table "history"`, moved) })

	kept := segment("from", "kept", 1, "x")
	f.apply(add(kept), add(segment("from", "a", 1, "x")))
	switched := f.load(slices.Concat([]client.Segment{kept}, inTable("to", generation(1, server(0))[:justStaged])))
	t.Run("between tables, by a switch", func(t *testing.T) { refused(t, `confirmed copies in table "to"`, switched) })
}

func TestAPruneBesideAnUnrelatedOfflineSegmentNeedsNoForce(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1, Servers: 1})
	hourly := func(name string, n int64) client.Segment {
		s := segment("t", name, 1, server(0))
		s.Start, s.End = new(n*hour), new((n+1)*hour)
		return s
	}
	f.apply(add(hourly("expired", 0)))
	offline := hourly("offline", 2)
	offline.Replicas, offline.Offline = nil, offline.Replicas
	clustertest.Must(t, f.importing(f.Store(), []client.Segment{hourly("online", 1), offline}, prune)())
	f.wantKeptFor("expired", "offline")
}
