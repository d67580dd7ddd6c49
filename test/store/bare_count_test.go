package store_test

import (
	"net/http"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestSegmentsThatComeBackBringASchemeWithNoFunction(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"))
	f.load(generation(1, "x")[:4])
	f.apply(settings("t", map[string]string{"partition_count": "4"}))
	export := f.export()
	rewrite := f.load(generation(3, "x")[:4])
	f.apply(settings("t", scheme("4", "")))
	f.expectSettings("t", scheme("4", "")) // A writer's word for the segments that are there.

	f.revertVersions(rewrite, rewrite)
	f.expectSettings("t", scheme("4", "/4"))
	_, err := f.Store().Apply(f.ctx, client.Change{Ops: []client.Op{settings("t", map[string]string{"partition_former": ""})}})
	f.expectError(err, http.StatusConflict, "force")

	f.load(generation(3, "x")[:4])
	f.clearFormer("t")
	f.must(f.tryImport(export, prune))
	f.expectSettings("t", scheme("4", "/4"))
}
