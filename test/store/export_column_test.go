package store_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestSegmentsThatComeBackAreNotPrunedByAnotherColumn(t *testing.T) {
	by := func(column, former string) map[string]string {
		s := scheme("4", former)
		s["x_pinot_partition_column"] = column
		return s
	}
	f := start(t, clustertest.Options{})
	f.apply(declare("x"))
	f.load(generation(1, "x")[:4])
	f.apply(settings("t", by("customer", "")))
	export := f.export()
	f.load(generation(2, "x")[:4])
	f.must(f.tryImport(export, prune))
	f.expectSettings("t", by("customer", ""))

	rewrite := f.load(generation(3, "x")[:4])
	f.apply(settings("t", by("region", "")))
	f.revertVersions(rewrite, rewrite)
	f.expectSettings("t", by("region", "/4"))

	f.load(generation(3, "x")[:4])
	f.clearFormer("t")
	f.must(f.tryImport(export, prune))
	f.expectSettings("t", by("region", "/4"))

	f.apply(dropTable("t"))
	f.must(f.tryImport(export, prune))
	f.expectSettings("t", by("customer", ""))
}
