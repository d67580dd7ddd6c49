package store_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestARevertThatBringsBackAFunctionAllowsForSegmentsWithoutIt(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"), add(segment("t", "a", 1, "x")), settings("t", scheme("4", "")))
	unset := f.apply(settings("t", map[string]string{"partition_function": ""}))
	f.apply(add(segment("t", "by-a-plugin", 1, "x")))
	f.revertVersions(unset, unset)
	f.expectSettings("t", scheme("4", "/4"))
}
