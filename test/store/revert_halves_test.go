package store_test

import (
	"net/http"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestALargeRevertBringsBackNoPartOfWhatAnotherHas(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	f.apply(declare("x"))
	whole, parts := generation(2, "x")[:justStaged], generation(1, "x")[:2*justStaged]
	f.load(whole)
	split := f.load(parts)
	pruned := f.load(parts[:justStaged])
	f.revertVersions(split, pruned)
	f.same("kept", f.revertVersions(pruned, pruned).Kept, justStaged)
	f.same("placement", f.head(), listingOf(whole...))
}

func TestALargeRevertUndoesNoHalfOfAReload(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	f.apply(declare("x"), declare("y"), add(segment("t", "old", justStaged, "x")))
	dropped, next := f.apply(drop("t", "old")), generation(1, "y")[:justStaged]
	reloaded := f.load(next)
	f.apply(client.Op{Op: client.OpRetireServer, Server: "x"})
	for _, dryRun := range []bool{true, false} {
		_, err := f.Store().Revert(f.ctx, client.Revert{From: dropped, To: reloaded, Force: true, DryRun: dryRun})
		f.expectError(err, http.StatusConflict, "t/old", "one at a time")
	}
	f.same("placement", f.head(), listingOf(next...))
}
