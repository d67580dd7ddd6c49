package store_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAJobThatChangesNothingReportsItsOwnVersion(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"))
	file := many("t", 2, "x")
	f.load(file)
	mistake := f.apply(add(segment("other", "mistake", 1, "x")))
	f.revertVersions(mistake, mistake)
	for name, repeat := range map[string]func() uint64{
		"import": func() uint64 { return f.load(file) },
		"revert": func() uint64 { return f.revertVersions(mistake, mistake).Version },
	} {
		f.apply(add(segment("other", name, 1, "x")))
		before := f.head()
		version := repeat()
		f.revertVersions(version, version)
		f.same("after a revert of the repeated "+name, f.head(), before)
	}
}
