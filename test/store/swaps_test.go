package store_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// justStaged is the fewest of a generation's lines, about, that make a job large.
const justStaged = 600

func (f fleet) expectOutOfDate(err error, segment string) {
	f.t.Helper()
	if err == nil || !strings.Contains(err.Error(), "out of date") || !strings.Contains(err.Error(), segment) || strings.Contains(err.Error(), "resumes") {
		f.t.Fatalf("the import ended with %v, want it out of date for %q", err, segment)
	}
}

// interrupt leaves an import staged but for its last line, which is on server 1.
func (f fleet) interrupt(file []client.Segment, held int, meanwhile func()) {
	f.t.Helper()
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	ended := f.stall(ctx, f.Nodes(cluster.Store)[0], file, held)
	meanwhile()
	cancel()
	if err := <-ended; err == nil {
		f.t.Fatal("the import ended though its last server loads nothing")
	}
	f.unstall()
}

func TestAnImportThatLosesToACompactionChangesNoData(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 1, StoreFlags: slowly})
	f.apply(declare("x"), add(segment("t", "day-1", 1, "x")), add(segment("t", "day-2", 1, "x")))
	var done client.ImportProgress
	var err error
	f.whileLoading(func() error {
		done, err = f.Store().Import(f.ctx, jsonLines([]client.Segment{segment("t", "month", 2, server(0))}), f.asOfNow(prune))
		return nil
	}, func() { f.apply(replaceOp("t", []string{"day-1", "day-2"}, segment("", "merged", 2, "x"))) })
	f.same("placement", f.head(), listingOf(segment("t", "merged", 2, "x")))
	f.expectOutOfDate(err, "day-1")
	f.same("committed and kept", []int{done.Committed, done.Kept}, []int{0, 3})
}

func TestAStagedImportThatLosesToACompactionChangesNoData(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 2})
	old, next := generation(1, server(0))[:justStaged], generation(3, server(0))[:justStaged]
	f.load(old)
	first := f.asOfNow(prune)
	ended := f.stall(f.ctx, f.Nodes(cluster.Store)[0], next, 2*justStaged-1)
	f.apply(replaceOp("t", []string{old[0].Name, old[1].Name}, segment("", "merged", 2, server(0))))
	f.unstall()
	want := listingOf(append(old[2:], segment("t", "merged", 2, server(0)), segment("probe", "p", 1, server(1)))...)
	f.expectOutOfDate(<-ended, old[0].Name)
	f.same("placement", f.head(), want)

	f.expectStale(jsonLines(next).Bytes(), first, "would undo")
}

func TestAResumedImportKeepsWhatWritersDidSinceItFirstBegan(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 2, StoreFlags: []string{"--grace=3s"}})
	same := []client.Segment{segment("t", "a", 1, server(0)), segment("t", "b", 1, server(0))}
	old, next := generation(1, server(0))[:justStaged], generation(3, server(0))[:justStaged]
	f.load(slices.Concat(same, old))
	file := slices.Concat(same, next)
	ingested, first := segment("t", "ingested", 5, server(0)), f.asOfNow(prune)
	f.interrupt(file, 2*justStaged+1, func() { f.apply(add(ingested)) })
	f.importAsIs(jsonLines(file).Bytes(), first)
	f.same("placement", f.head(), listingOf(append(file, ingested, segment("probe", "p", 1, server(1)))...))

	file, first = slices.Concat(same, generation(5, server(0))[:justStaged]), f.asOfNow(prune)
	f.awaitStub(0, justStaged+2, 0)
	f.interrupt(file, 2*justStaged+1, func() { f.apply(replaceOp("t", []string{"a", "b"}, segment("", "merged", 2, server(0)))) })
	f.expectStale(jsonLines(file).Bytes(), first, `segment "a"`)
}

func TestAnImportKeepsARangeThatAWriterCorrectsWhileItRuns(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 1, StoreFlags: slowly})
	a := segment("t", "a", 1, "x")
	a.Content, a.End = "c", new(int64(10))
	f.apply(declare("x"), add(a))
	moved, corrected := a, a
	moved.Replicas, corrected.End = []string{server(0)}, new(int64(20))
	var done client.ImportProgress
	f.whileLoading(func() (err error) {
		done, err = f.Store().Import(f.ctx, jsonLines([]client.Segment{moved}), f.asOfNow(client.ImportOptions{}))
		return err
	}, func() { f.apply(put(corrected)) })
	f.same("placement", f.head(), listingOf(corrected))
	f.same("kept", done.Kept, 1)
}

func TestStagedLinesThatNameNoServersKeepThoseOfTheSwitch(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 3})
	old := generation(1, server(0))[:justStaged]
	old[1].Replicas = []string{server(0), server(2)}
	f.load(old)
	file := slices.Clone(old)
	for i := range file {
		file[i].Rows, file[i].Replicas = 3, nil
	}
	file[2].Replicas = []string{server(0)}
	ended := f.stall(f.ctx, f.Nodes(cluster.Store)[0], file, 2*justStaged-1)
	f.apply(
		move("t", old[0].Name, server(0), server(2)), move("t", old[2].Name, server(0), server(2)),
		client.Op{Op: client.OpReplica, Segment: client.Segment{Table: "t", Name: old[1].Name}, Server: server(2), State: "offline"},
	)
	f.unstall()
	f.must(<-ended)
	file[0].Replicas = []string{server(2)}
	file[1].Replicas, file[1].Offline = []string{server(0)}, []string{server(2)}
	now := f.head()
	for _, want := range file[:3] {
		f.same(want.Name, now["t/"+want.Name], want)
	}
}
