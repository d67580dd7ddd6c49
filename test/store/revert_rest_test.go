package store_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestARevertNamesWhatLivesOnInALaterCompaction(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"))
	for table, size := range map[string]int{"small": 2, "staged": justStaged} {
		batch := inTable(table, generation(1, "x")[:size])
		bad := f.load(batch)
		f.apply(replaceOp(table, []string{batch[0].Name}, segment("", "compacted", 1, "x")))
		f.same(table, f.revert(client.Revert{From: bad, To: bad}), client.Reverted{Removed: size - 1, Kept: 1, KeptNames: []string{table + "/" + batch[0].Name}})
	}
}

func TestTheForceThatAShrinkNeedsSplitsNoSwap(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"), add(segment("t", "a", 1, "x")))
	first := f.apply(each(many("t", 1500, "x"), add)...)
	last := f.apply(replaceOp("t", []string{"a"}, segment("", "b", 1, "x")))
	f.apply(replaceOp("t", []string{"b"}, segment("", "c", 1, "x")))
	_, err := f.Store().Revert(f.ctx, client.Revert{From: first, To: last, Force: true})
	f.expectError(err, http.StatusConflict, "part of the range")
	f.revert(client.Revert{From: last, To: last, Force: true})
	_, err = f.Store().Revert(f.ctx, client.Revert{From: first, To: first})
	f.expectError(err, http.StatusConflict, "shrink")
	f.revert(client.Revert{From: first, To: first, Force: true})
	f.same("placement", f.head(), listingOf(segment("t", "c", 1, "x")))
}

func TestARevertBringsBackAnEmptyTable(t *testing.T) {
	f := start(t, clustertest.Options{Routers: 1})
	f.apply(declare("x"))
	for table, set := range map[string]map[string]string{"bare": nil, "set": {"quota_qps": "500"}} {
		f.apply(add(segment(table, "a", 1, "x")))
		f.apply(drop(table, "a"))
		if set != nil {
			f.apply(settings(table, set))
		}
		mistake := f.apply(dropTable(table))
		done := f.revertVersions(mistake, mistake)
		f.same("revert", done, client.Reverted{Version: mistake + 1, Tables: 1})
		f.expectRows(table, done.Version, 0, 0)
		f.expectSettings(table, set)
	}

	// Without its segments, a table would give complete answers that lack them.
	f.apply(declare("y"), add(segment("lost", "a", 1, "y")))
	mistake := f.apply(dropTable("lost"))
	f.apply(client.Op{Op: client.OpRetireServer, Server: "y"})
	f.same("tables brought back", f.revertVersions(mistake, mistake).Tables, 0)
}

func TestARevertForgetsNoSchemeThatLaterSegmentsMayFollow(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"), add(many("t", 1, "x")[0]), settings("t", scheme("8", "")))
	first := f.apply(settings("t", scheme("16", "")))
	last := f.apply(settings("t", scheme("32", "")))
	f.revert(client.Revert{From: first, To: last, Force: true})
	f.expectSettings("t", scheme("8", "murmur2/16 murmur2/32"))
}

func TestALargeMoveKeepsEachStrictPartitionWholeOnSomeServer(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"), declare("y"))
	onX, onY := generation(1, "x")[:justStaged], generation(1, "y")[:justStaged]
	f.load(onX)
	f.apply(settings("t", map[string]string{"policy": "strict_groups"}))

	moved := f.apply(each(onY, put)...)
	f.same("revert", f.revert(client.Revert{From: moved, To: moved}), client.Reverted{Restored: justStaged})
	f.same("reverted", f.head(), listingOf(onX...))

	onY[0].Rows++ // Other data, in a partition that moves.
	done, err := f.Store().Import(f.ctx, jsonLines(onY), f.asOfNow(prune))
	f.must(err)
	f.same("committed", done.Committed, justStaged)
	f.same("imported", f.head(), listingOf(onY...))

	onX = slices.Concat(onX, generation(3, "x")[:justStaged]) // Enough to be staged.
	f.load(onX)
	f.same("staged", f.head(), listingOf(onX...))
}

func TestAnExportBringsBackWhatBindsATablesQueries(t *testing.T) {
	f := start(t, clustertest.Options{})
	zoned := declare("x")
	zoned.Zone = new("north")
	bound := map[string]string{"policy": "strict_groups", "max_lag": "5s", "require_zone": "north"}
	f.apply(zoned, add(segment("t", "a", 1, "x")), settings("t", bound))
	file := f.export()
	f.apply(dropTable("t"))
	f.must(f.tryImport(file, client.ImportOptions{}))
	f.expectSettings("t", bound)

	// In a fleet with no such zone, nothing could be asked of the table.
	zoned.Zone = new("")
	f.apply(dropTable("t"), zoned)
	f.must(f.tryImport(file, client.ImportOptions{}))
	f.expectSettings("t", map[string]string{"policy": "strict_groups", "max_lag": "5s"})

	f.apply(dropTable("t"), add(segment("t", "new", 1, "x")))
	f.expectError(f.tryImport(file, client.ImportOptions{}), http.StatusConflict, "strict_groups")
}
