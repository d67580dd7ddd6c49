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

func TestARevertThatGivesAFunctionToACountAllowsForLaterSegments(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"), add(segment("t", "a", 1, "x")), settings("t", scheme("4", "")))
	unset := f.apply(settings("t", map[string]string{"partition_function": ""}))
	f.clearFormer("t")
	cleared := f.apply(add(segment("other", "a", 1, "x")))
	f.apply(add(segment("t", "by-a-plugin", 1, "x")))
	f.revertVersions(unset, cleared)
	f.expectSettings("t", scheme("4", "/4"))
}

func TestARevertThatBringsBackAColumnAllowsForLaterSegments(t *testing.T) {
	const column = "x_pinot_partition_column"
	f := start(t, clustertest.Options{})
	want := scheme("4", "/4")
	want[column] = "customer"
	f.apply(declare("x"), add(segment("t", "a", 1, "x")), settings("t", scheme("4", "")))
	f.apply(settings("t", map[string]string{column: "customer"}))
	changed := f.apply(settings("t", map[string]string{column: "region"}))
	f.apply(add(segment("t", "by-region", 1, "x")))
	f.revertVersions(changed, changed)
	f.expectSettings("t", want)
}

func TestARevertOfAColumnAloneKeepsPruning(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	f.apply(declare("x"), add(segment("t", "a", 1, "x")), settings("t", scheme("4", "")))
	named := f.apply(settings("t", map[string]string{"x_pinot_partition_column": "customer"}))
	f.apply(add(segment("other", "a", 1, "x")))
	f.revertVersions(named, named)
	f.expectSettings("t", scheme("4", ""))
}
