package store_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func inTable(table string, segments []client.Segment) []client.Segment {
	segments = slices.Clone(segments)
	for i := range segments {
		segments[i].Table = table
	}
	return segments
}

func (f fleet) expectKeptWhole(version uint64) {
	f.t.Helper()
	before := f.head()
	done := f.revertVersions(version, version)
	f.same("placement", f.head(), before)
	if done.Kept == 0 {
		f.t.Fatalf("nothing is said to be kept: %+v", done)
	}
}

func TestASplitIsRevertedWholeOrKeptWholeWhoeverMadeIt(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"))
	for table, split := range map[string]func(fleet, []client.Segment) uint64{
		"import": fleet.load,
		"staged": func(f fleet, parts []client.Segment) uint64 {
			return f.load(append(inTable("staged", generation(1, "x")[:justStaged]), parts...))
		},
		"id": func(f fleet, parts []client.Segment) uint64 {
			version, err := f.Store().Apply(f.ctx, client.Change{ID: "bulk-split", Ops: each(parts, put)})
			f.must(err)
			return version
		},
	} {
		t.Run(table, func(t *testing.T) {
			f := f.in(t)
			f.apply(add(segment(table, "day", 100, "x")))
			version := split(f, []client.Segment{segment(table, "day", 60, "x"), segment(table, "day-b", 40, "x")})
			f.apply(replaceOp(table, []string{"day-b"}, segment("", "compacted", 40, "x")))
			f.expectKeptWhole(version)
		})
	}
}

func TestASwapAcrossTablesIsRevertedWholeOrKeptWhole(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"))
	for name, size := range map[string]int{"small": 1, "staged": justStaged} {
		t.Run(name, func(t *testing.T) {
			f := f.in(t)
			live, history, stays := name+"-live", name+"-history", segment(name+"-live", "stays", 1, "x")
			rows := generation(1, "x")[:size]
			f.load(append(inTable(live, rows), stays))
			before := f.head()
			handOver := func() uint64 { return f.load(append(inTable(history, rows), stays)) }

			version := handOver()
			f.revertVersions(version, version)
			f.same("placement", f.head(), before)

			version = handOver()
			f.apply(replaceOp(history, []string{rows[0].Name}, segment("", "compacted", 1, "x")))
			f.expectKeptWhole(version)
		})
	}
}

func TestAReplaceInEachOfTwoTablesIsRevertedInItsOwn(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"), add(segment("t", "a", 1, "x")), add(segment("u", "b", 2, "x")))
	before := f.head()
	version := f.apply(replaceOp("t", []string{"a"}, segment("", "c", 1, "x")), replaceOp("u", []string{"b"}, segment("", "d", 2, "x")))
	f.revertVersions(version, version)
	f.same("placement", f.head(), before)
}

func TestAWriterCannotPassForARevertByItsID(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"))
	version := f.apply(add(segment("t", "a", 1, "x")))
	_, err := f.Store().Apply(f.ctx, client.Change{ID: fmt.Sprintf("revert-%d-%d-mine", version, version), Ops: []client.Op{put(segment("t", "a", 2, "x"))}})
	f.must(err)
	f.expectKeptWhole(version)
}
