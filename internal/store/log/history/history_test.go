package history_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/go-faster/jx"
	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/log/lines"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

type failer interface{ Fatal(...any) }

func newHistory() *history.History {
	return history.New(logentry.Genesis("test", 0), placement.Empty(0))
}

func commit(t failer, h *history.History, meta history.Meta, d *placement.Delta) logentry.Entry {
	head, before := h.Head()
	after := testkit.Must(before.Seal(d))
	meta.Undo = testkit.Must(history.Undo(before, d))
	e := logentry.New(head, meta.Encode(), testkit.Must(d.AppendBinary(nil)))
	if err := h.Publish([]logentry.Entry{e}, after); err != nil {
		t.Fatal(err)
	}
	return e
}

// randomOp draws from so few names that ops keep meeting each other's work.
func randomOp(t *rapid.T) client.Op {
	pick := func(choices ...string) string { return rapid.SampledFrom(choices).Draw(t, "") }
	server := func() string { return pick("a", "b", "c") }
	named := client.Segment{Table: pick("t", "u"), Name: pick("p", "q", "r\"\n")}
	table, whole := client.Segment{Table: named.Table}, named
	whole.Rows, whole.Replicas = rapid.Int64Range(0, 1).Draw(t, ""), []string{server()}
	whole.Start = rapid.Ptr(rapid.Int64Range(-1, 1), true).Draw(t, "")
	added := whole
	added.Table = ""
	return rapid.SampledFrom([]client.Op{
		{Op: client.OpServer, Server: server(), State: client.State(pick("up", "down")), Address: pick("", "x:1")},
		{Op: client.OpServer, Server: server(), State: client.Up},
		{Op: client.OpPut, Segment: whole},
		{Op: client.OpAdd, Segment: whole},
		{Op: client.OpDrop, Segment: named},
		{Op: client.OpMove, Segment: named, From: server(), To: server()},
		{Op: client.OpReplica, Segment: named, Server: server(), State: client.Offline},
		{Op: client.OpReplace, Segment: table, Drop: []string{named.Name}, Add: []client.Segment{added}},
		{Op: client.OpTable, Segment: table, Settings: map[string]string{"x_a": pick("", "1", "2")}},
		{Op: client.OpDropTable, Segment: table},
		{Op: client.OpRetireServer, Server: server()},
	}).Draw(t, "op")
}

// randomHistory returns a history, and every snapshot that it has had.
func randomHistory(t *rapid.T) (*history.History, []*placement.Snapshot) {
	h, snapshots := newHistory(), []*placement.Snapshot{placement.Empty(0)}
	for i := range uint64(80) {
		body := testkit.Must(json.Marshal(client.Change{Force: true, Ops: rapid.SliceOfN(rapid.Custom(randomOp), 1, 2).Draw(t, "ops")}))
		change, err := ops.Parse(body)
		if err != nil {
			continue
		}
		if draft, err := change.Evaluate(snapshots[len(snapshots)-1], 1+10*i); err == nil {
			commit(t, h, history.Meta{}, testkit.Must(draft.Delta(nil)))
			_, head := h.Head()
			snapshots = append(snapshots, head)
		}
	}
	return h, snapshots
}

func snapshotAt(h *history.History, version uint64) (*placement.Snapshot, error) {
	entries, head, err := h.Since(version)
	if err != nil {
		return nil, err
	}
	at, err := history.Rewind(context.Background(), head, entries, func(history.Ref) bool { return true }, "")
	if err != nil {
		return nil, err
	}
	defer at.Close()
	whole := &placement.Delta{Servers: slices.Collect(at.Servers())}
	for table := range at.Snapshot.Tables() {
		td := placement.TableDelta{Name: table.Name(), Settings: table.Settings()}
		for s, err := range at.Segments(td.Name) {
			if err != nil {
				return nil, err
			}
			td.Put = append(td.Put, s)
		}
		whole.Tables = append(whole.Tables, td)
	}
	s, err := placement.Empty(0).Seal(whole) // It refuses a segment that comes twice.
	if err != nil {
		return nil, err
	}
	return s.WithVersion(version), nil
}

func TestUndoingEntriesGivesEveryEarlierSnapshot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, snapshots := randomHistory(t)
		for _, want := range snapshots {
			got, err := snapshotAt(h, want.Version())
			if err != nil || got.Version() != want.Version() || got.Digest() != want.Digest() {
				t.Fatalf("version %d differs (%v)", want.Version(), err)
			}
		}
	})
}

func TestReplayingLogLinesGivesEveryPlacement(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, snapshots := randomHistory(t)
		entries, head := h.All()
		name := lines.LogNames(head, entries)
		segments, servers := map[client.SegmentRef]client.Segment{}, map[string]client.State{}
		for i, e := range entries {
			var text jx.Writer
			var line client.LogLine
			if err := errors.Join(lines.WriteLog(&text, testkit.Must(history.Scan(e)), name, func() error { return nil }), json.Unmarshal(text.Buf, &line)); err != nil {
				t.Fatalf("%v in %s", err, text.Buf)
			}
			for _, ref := range line.Remove {
				delete(segments, ref)
			}
			for _, s := range line.Put {
				segments[client.SegmentRef{Table: s.Table, Name: s.Name}] = s
			}
			for _, retired := range line.RetiredServers {
				delete(servers, retired)
			}
			maps.Copy(servers, line.Servers)

			then := snapshots[i+1]
			wantSegments, wantServers := map[client.SegmentRef]client.Segment{}, map[string]client.State{}
			for table := range then.Tables() {
				for s := range table.All() {
					wantSegments[client.SegmentRef{Table: table.Name(), Name: s.Name}] = lines.Segment(table.Name(), &s, lines.NamesIn(then))
				}
			}
			for s := range then.Servers() {
				wantServers[s.Name] = lines.Server(s).State
			}
			if diff := cmp.Diff(wantSegments, segments) + cmp.Diff(wantServers, servers); diff != "" {
				t.Fatalf("after %s (-want +got):\n%s", text.Buf, diff)
			}
		}
	})
}

func TestADraftThatIsSparedIsWhatWorkingItOutAgainGives(t *testing.T) {
	spared := 0
	rapid.Check(t, func(t *rapid.T) {
		h, snapshots := randomHistory(t)
		entries, _ := h.All()
		recent := ops.NewRecent(0)
		for i, e := range entries {
			recent.Note(testkit.Must(placement.DecodeDelta(e.Delta)))
			then, now := snapshots[rapid.IntRange(max(0, i-3), i).Draw(t, "then")], snapshots[i+1]
			change, err := ops.Parse(testkit.Must(json.Marshal(client.Change{Force: rapid.Bool().Draw(t, "force"), Ops: []client.Op{randomOp(t)}})))
			if err != nil {
				continue
			}
			kept, err := change.Evaluate(then, 10_000)
			if err != nil || !recent.Spares(kept) {
				continue
			}
			spared++
			fresh, err := change.Evaluate(now, 10_000)
			outcome := func(d *ops.Draft) string {
				delta, err := d.Delta(nil)
				if err != nil {
					return err.Error()
				}
				return fmt.Sprint(testkit.Must(now.Seal(delta)).Digest())
			}
			if err != nil || outcome(kept) != outcome(fresh) {
				t.Fatalf("a draft from version %d is wrong for %d (%v)", then.Version(), now.Version(), err)
			}
		}
	})
	if spared == 0 {
		t.Fatal("no draft was ever spared")
	}
}

func TestTrimmingStopsAtAHoldAndForgetsTheKeysThatItPasses(t *testing.T) {
	h, entries := newHistory(), []logentry.Entry{{}}
	key := func(version int) history.Key { return (&history.Meta{ID: fmt.Sprint(version)}).Key() }
	for version := 1; version <= 10; version++ {
		entries = append(entries, commit(t, h, history.Meta{ID: fmt.Sprint(version)}, new(placement.Delta)))
	}
	expectOldest := func(oldest int) {
		t.Helper()
		_, tooOld := h.After(entries[oldest-1].Position(), 0)
		next, err := h.After(entries[oldest].Position(), 0)
		if !errors.Is(tooOld, history.ErrTrimmed) || err != nil || len(next) != 1 || next[0].Hash != entries[oldest+1].Hash {
			t.Fatalf("want the log to start after %d: %v, %v, %+v", oldest, tooOld, err, h.Extent())
		}
		_, forgotten := h.Find(key(oldest))
		if kept, found := h.Find(key(oldest + 1)); forgotten || !found || kept.Hash != next[0].Hash {
			t.Fatalf("want keys from %d on", oldest+1)
		}
	}
	release := h.Hold(4)
	h.Trim(3, math.MaxInt64)
	expectOldest(4)
	release()
	h.Trim(3, math.MaxInt64)
	expectOldest(7)
	h.Trim(3, history.Weight(entries[10]))
	expectOldest(9)
}

func TestAPositionFromAnotherLogIsRefused(t *testing.T) {
	h, other := newHistory(), newHistory()
	var theirs []logentry.Entry
	for range 2 {
		commit(t, h, history.Meta{ID: "ours"}, new(placement.Delta))
	}
	for range 3 {
		theirs = append(theirs, commit(t, other, history.Meta{ID: "theirs"}, new(placement.Delta)))
	}
	for i, want := range []error{history.ErrDiverged, history.ErrDiverged, history.ErrAhead} {
		if _, err := h.After(theirs[i].Position(), 0); !errors.Is(err, want) {
			t.Errorf("after their version %d: got %v, want %v", i+1, err, want)
		}
	}
	if err := h.Publish(theirs[2:], placement.Empty(3)); !errors.Is(err, history.ErrDiverged) {
		t.Errorf("publishing their entry: %v", err)
	}
}

func FuzzMetaSurvivesEncoding(f *testing.F) {
	f.Add((&history.Meta{Time: 1, OpsHash: 2, ID: "a", Token: "b", Writer: "c", RequestID: "d", Undo: []byte{5}}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if meta, err := history.DecodeMeta(data); err == nil {
			if again := testkit.Must(history.DecodeMeta(meta.Encode())); !bytes.Equal(again.Encode(), meta.Encode()) {
				t.Fatalf("%+v came back as %+v", meta, again)
			}
		}
	})
}
