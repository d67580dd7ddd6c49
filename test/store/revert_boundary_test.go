package store_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func (f fleet) expectRevertRefused(version uint64, why string) {
	f.t.Helper()
	_, err := f.Store().Revert(f.ctx, client.Revert{From: version, To: version})
	f.expectError(err, http.StatusConflict, why)
}

func TestARevertTakesBackACoverAndItsSegmentsOrNeither(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	f.apply(declare("x"))
	run := func(name string, test func(f fleet, name, old, live string)) {
		t.Run(name, func(t *testing.T) {
			f, old, live := f.in(t), name+"-old", name+"-live"
			f.apply(add(hours(old, 0, 24)), add(hours(live, 24, 48)), add(hours(live, 48, 96)), joinAt(name, old, live, dawn+24*hour))
			test(f, name, old, live)
		})
	}
	run("earlier", func(f fleet, name, old, _ string) {
		monday := f.apply(add(hours(old, 24, 48)), cover(name, 24, 48))
		tuesday := f.apply(add(hours(old, 48, 72)), cover(name, 48, 72))
		f.expectRevertRefused(monday, "declared the history whole")
		f.same("kept", f.revertVersions(monday, tuesday).Kept, 0)
		f.expectBoundary(name, 24)
	})
	run("part", func(f fleet, name, old, _ string) {
		part := f.apply(add(hours(old, 24, 30)), cover(name, 24, 24))
		f.apply(add(hours(old, 24, 48)), cover(name, 24, 48))
		f.expectRevertRefused(part, "declared the history whole")
		f.apply(cover(name, 48, 24))
		f.same("removed", f.revertVersions(part, part).Removed, 1)
	})
	run("compaction", func(f fleet, name, old, _ string) {
		compacted := f.apply(dropOf(hours(old, 0, 24)), add(hours(old, 1, 24)))
		f.apply(add(hours(old, 24, 48)), cover(name, 24, 48))
		f.same("restored", f.revertVersions(compacted, compacted).Restored, 1)
		f.expectBoundary(name, 48)
	})
	run("expired", func(f fleet, name, old, live string) {
		pushed := f.apply(add(hours(old, 24, 48)), cover(name, 24, 48))
		dropped := f.apply(dropOf(hours(live, 24, 48)))
		f.expectRevertRefused(pushed, "cannot go back")
		f.revertVersions(dropped, dropped)
		f.revertVersions(pushed, pushed)
		f.expectBoundary(name, 24)
	})
	run("together", func(f fleet, name, old, live string) {
		pushed := f.apply(add(hours(old, 24, 48)), cover(name, 24, 48), dropOf(hours(live, 24, 48)))
		back := f.revertVersions(pushed, pushed).Version
		f.expectBoundary(name, 24)
		f.revertVersions(back, back)
		f.expectBoundary(name, 48)
	})
	run("again", func(f fleet, name, old, _ string) {
		f.apply(add(hours(old, 24, 30)), cover(name, 24, 24))
		pushed := f.apply(add(hours(old, 30, 48)), cover(name, 24, 48))
		back := f.revertVersions(pushed, pushed).Version
		f.apply(dropOf(hours(old, 24, 30)))
		f.expectRevertRefused(back, "may no longer hold")
	})
	run("rejoined", func(f fleet, name, _, live string) {
		left := f.apply(dropTable(name))
		f.revertVersions(left, left)
		f.expectBoundary(name, 24)
		left = f.apply(dropTable(name))
		f.apply(dropOf(hours(live, 24, 48)))
		f.expectRevertRefused(left, "may no longer hold")
	})
	run("switched", func(f fleet, name, old, _ string) {
		switched := f.apply(add(hours("second", 0, 96)), joinAt(name, old, "second", dawn+24*hour))
		f.apply(add(hours(old, 24, 48)), cover(name, 24, 48))
		f.expectRevertRefused(switched, "only some of those settings")
	})
}

func TestARevertRejoinsNoLiveTableThatChangesWhileItLoads(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 1, StoreFlags: slowly})
	oldest := hours("first", 24, 48)
	f.apply(declare("x"), add(segment("t", "a", 1, server(0))), add(hours("old", 0, 48)), add(oldest), add(hours("first", 48, 72)), add(hours("second", 0, 72)),
		joinAt("h", "old", "first", dawn+24*hour))
	switched := f.apply(drop("t", "a"), joinAt("h", "old", "second", dawn+24*hour))
	f.awaitStub(0, 0, 0)
	var refused error
	f.whileLoading(func() error {
		_, refused = f.Store().Revert(f.ctx, client.Revert{From: switched, To: switched})
		return nil
	}, func() { f.apply(dropOf(oldest)) })
	f.expectError(refused, http.StatusConflict, "may no longer hold")
}

func TestAStagedRevertRefillsTheLiveHalfThatItsVersionEmptied(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	// Long names take the revert past what one change holds.
	adds, drops := []client.Op{declare("x"), add(hours("old", 0, 48))}, []client.Op{}
	for i := range 900 {
		s := hours("new", 24, 48)
		s.Name, s.URI = fmt.Sprint(strings.Repeat("n", 200), i), "file:///"+strings.Repeat("u", 1000)
		adds, drops = append(adds, add(s)), append(drops, dropOf(s))
	}
	f.apply(append(adds, joinAt("both", "old", "new", dawn+24*hour))...)
	emptied := f.apply(append(drops, cover("both", 24, 48))...)
	f.same("restored", f.revertVersions(emptied, emptied).Restored, len(drops))
	f.expectBoundary("both", 24)
}
