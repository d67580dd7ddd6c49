package history_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func wayBack(h *history.History, version uint64, tables []string) *bytes.Buffer {
	entries, head, err := h.Since(version)
	testkit.Check(err)
	past := testkit.Must(history.SortTables(context.Background(), entries, tables, ""))
	defer past.Close()
	sent := new(bytes.Buffer)
	testkit.Check(past.Back(head, func(d *placement.Delta) error { return feedwire.WriteBack(sent, d.Only(tables)) }))
	testkit.Check(feedwire.WriteBack(sent, nil))
	return sent
}

func goBack(s *placement.Snapshot, way io.Reader) (*placement.Snapshot, error) {
	for {
		d, err := feedwire.ReadBack(way)
		if d == nil || err != nil {
			return s, err
		}
		s = testkit.Must(s.ApplyExcerpt(d))
	}
}

func TestTheWayBackTakesAFollowerToAnyVersionOrFails(t *testing.T) {
	history.Shrink(t, 2)
	rapid.Check(t, func(t *rapid.T) {
		h, snapshots := randomHistory(t)
		then, head := snapshots[rapid.IntRange(0, len(snapshots)-1).Draw(t, "then")], snapshots[len(snapshots)-1]
		tables := rapid.SampledFrom([][]string{{"t"}, {"u", "t"}}).Draw(t, "tables")
		from, way := head.WithoutOrigins().Narrowed(tables), wayBack(h, then.Version(), tables).Bytes()
		if got := testkit.Must(goBack(from, bytes.NewReader(way))); got.DigestOf(tables) != then.DigestOf(tables) {
			t.Fatalf("the servers or tables differ from those of version %d", then.Version())
		}
		if _, err := goBack(from, bytes.NewReader(way[:rapid.IntRange(0, len(way)-1).Draw(t, "cut")])); err == nil {
			t.Fatal("a way that was cut short passed for a whole one")
		}
	})
}

func TestTheWayBackCostsNothingForAnotherTablesImport(t *testing.T) {
	const imported = 5000
	staged := placement.TableDelta{Name: placement.StagedName("large")}
	for id := range placement.SegmentID(imported) {
		staged.Put = append(staged.Put, placement.Segment{ID: id + 1, Name: fmt.Sprint("s", id), End: 1})
	}
	var entries []logentry.Entry
	head := placement.Empty(0)
	for _, tables := range [][]placement.TableDelta{{{Name: staged.Name, Take: true}}, {staged}, {{Name: "large", Take: true}, {Name: "t"}}} {
		d := &placement.Delta{Tables: tables}
		next := testkit.Must(head.Seal(d))
		entries, head = append(entries, history.WithSwitches(logentry.Entry{Delta: testkit.Must(d.AppendBinary(nil))}, head, d, next)), next
	}
	cost := func(table string) float64 {
		return testing.AllocsPerRun(1, func() { testkit.Must(history.SortTables(t.Context(), entries, []string{table}, "")).Close() })
	}
	if own, other := cost("large"), cost("t"); own < imported || other > imported/10 {
		t.Errorf("it made %v allocations for the imported table, and %v for another", own, other)
	}
}

// reportWaysBack measures what a router asks for to serve a named version of the largest table, beside that table's checkpoint.
func reportWaysBack(b *testing.B, h *history.History) {
	_, head := h.Head()
	tables := []string{slices.MaxFunc(slices.Collect(head.Tables()), func(a, b *placement.Table) int { return a.Len() - b.Len() }).Name()}
	from := head.WithoutOrigins().Only(tables)
	b.ReportMetric(float64(testkit.Must(from.WriteTo(io.Discard)))/1e6, "table-checkpoint-MB")
	for _, minutes := range []uint64{1, 5, 59} {
		report := func(n float64, unit string) { b.ReportMetric(n, fmt.Sprintf("back-%dm-%s", minutes, unit)) }
		began := time.Now()
		way := wayBack(h, head.Version()-minutes*3600, tables)
		report(time.Since(began).Seconds(), "member-s")
		report(float64(way.Len())/1e6, "sent-MB")
		before := liveMB()
		began = time.Now()
		then := testkit.Must(goBack(from, way))
		report(time.Since(began).Seconds(), "router-s")
		report(liveMB()-before, "router-MB")
		runtime.KeepAlive([]any{then, way})
	}
}
