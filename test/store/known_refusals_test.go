package store_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestARevertOfAColumnAloneKeepsPruning(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	f.apply(declare("x"), add(segment("t", "a", 1, "x")), settings("t", scheme("4", "")))
	named := f.apply(settings("t", map[string]string{"x_pinot_partition_column": "customer"}))
	f.revertVersions(named, named)
	cluster, err := f.Store().CurrentCluster(f.ctx)
	f.must(err)
	f.same("the count", cluster.Tables[0].Settings["partition_count"], "4")
	testkit.KnownBug(t, "a revert of a column allows for later segments where there are none", cluster.Tables[0].Settings["partition_former"] != "")
}
