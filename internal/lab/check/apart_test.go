package check_test

import (
	"fmt"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/check/model"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/jsonl"
	"github.com/tidemark/tidemark/internal/lab/stub/receipt"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
)

func onX(name string, start, rows int64) client.Segment {
	return client.Segment{Table: "t", Name: name, Start: &start, End: new(start + 10), Rows: rows, Replicas: []string{"x"}}
}

// Version 10 has the first three. Version 11, acknowledged at 1 s, replaces going by coming.
var kept, going, tooLate, coming = onX("kept", 0, 1), onX("going", 5, 20), onX("late", 100, 300), onX("coming", 5, 4000)

func linesIn[T any](t *testing.T, values ...T) string {
	path := filepath.Join(t.TempDir(), "lines.jsonl")
	testkit.Check(jsonl.WriteFile(path, slices.Values(values)))
	return path
}

func apart(t *testing.T) check.Apart {
	line := client.LogLine{Version: 11, ID: "w", Remove: []client.SegmentRef{{Table: "t", Name: "going"}}, Put: []client.Segment{coming}}
	return check.Apart{Base: 10, Log: linesIn(t, line), Tables: []iter.Seq[client.Segment]{slices.Values([]client.Segment{kept, going, tooLate})}}
}

func wantOnly(t *testing.T, found check.Found, rule check.Rule) {
	t.Helper()
	if got, want := slices.Collect(maps.Keys(found.ByRule)), slices.DeleteFunc([]check.Rule{rule}, func(r check.Rule) bool { return r == "" }); !slices.Equal(got, want) {
		t.Errorf("found %+v, want %q", found, rule)
	}
}

func merged(sent float64, version uint64, covered ...client.Segment) recording.Exchange {
	a := client.Answer{Status: client.Complete, Version: &version, Segments: len(covered)}
	var checksum uint64
	for _, s := range covered {
		a.Rows += s.Rows
		checksum += model.Checksum(s.Name)
	}
	a.Checksum, a.Result = fmt.Sprintf("%016x", checksum), fmt.Appendf(nil, `[{"bucket":0,"segments":%d,"rows":%d}]`, a.Segments, a.Rows)
	q := client.Query{Table: "t", Start: new(int64(9)), End: new(int64(100)), Payload: []byte(`{"buckets":1}`), AllowPartial: true}
	return recording.Exchange{Router: "r", Sent: at(sent), Done: at(sent + 0.01), HTTP: 200, Query: q, Answer: a}
}

func TestAShareOfAnswersIsHeldToThePromises(t *testing.T) {
	with := func(x recording.Exchange, edit func(*client.Answer)) recording.Exchange { edit(&x.Answer); return x }
	lacks := func(name string) func(*client.Answer) {
		return func(a *client.Answer) {
			a.Status, a.Missing = client.Partial, &client.Missing{Count: 1, Segments: []client.MissingSegment{{Name: name}}}
		}
	}
	right := merged(2, 11, kept, coming)
	type all = []recording.Exchange
	for name, test := range map[string]struct {
		exchanges all
		rule      check.Rule
		overdue   bool
	}{
		"right":                {exchanges: all{merged(0.5, 10, kept, going), right, with(merged(2, 11, kept), lacks("coming"))}},
		"a segment is skipped": {exchanges: all{merged(2, 11, coming)}, rule: check.Covers},
		"another version's":    {exchanges: all{merged(2, 11, kept, going)}, rule: check.Covers},
		"past the range":       {exchanges: all{merged(2, 11, kept, coming, tooLate)}, rule: check.Covers},
		"the wrong one named":  {exchanges: all{with(merged(2, 11, kept), lacks("kept"))}, rule: check.Covers},
		"a wrong merge":        {exchanges: all{with(right, func(a *client.Answer) { a.Result = []byte(`[{"bucket":0,"segments":2,"rows":1}]`) })}, rule: check.Covers},
		"an unknown version":   {exchanges: all{merged(2, 12, kept, coming)}, rule: check.Covers},
		"backwards":            {exchanges: all{merged(0.5, 11, kept, coming), merged(0.6, 10, kept, going)}, rule: check.Forward},
		"a false age":          {exchanges: all{merged(2, 10, kept, going)}, rule: check.Freshness},
		"old and unmarked":     {exchanges: all{with(right, func(a *client.Answer) { a.AgeMS = 10_001 })}, rule: check.Freshness},
		"late":                 {exchanges: all{with(merged(3.1, 10, kept, going), func(a *client.Answer) { a.AgeMS, a.Stale = 3000, true })}, overdue: true},
		"late and unmarked":    {exchanges: all{with(merged(3.1, 10, kept, going), func(a *client.Answer) { a.AgeMS = 3000 })}, overdue: true, rule: check.Freshness},
	} {
		t.Run(name, func(t *testing.T) {
			anyOverdue := false
			see := func(_ *recording.Exchange, overdue bool) { anyOverdue = anyOverdue || overdue }
			wantOnly(t, testkit.Must(apart(t).Answers([]string{linesIn(t, test.exchanges...)}, []check.Ack{{At: at(1), Version: 11}}, 0, see)), test.rule)
			if anyOverdue != test.overdue {
				t.Errorf("overdue is %v", anyOverdue)
			}
		})
	}
}

func TestAShareOfReceiptsIsHeldToItsVersions(t *testing.T) {
	for _, test := range []struct {
		server, segment string
		version         uint64
		rule            check.Rule
	}{{"x", "kept", 11, ""}, {"x", "going", 10, ""}, {"y", "kept", 11, check.Replica}, {"x", "going", 11, check.Replica}, {"x", "coming", 10, check.Replica}} {
		dir := recording.Dir(t.TempDir())
		streams := string(dir.Sub(recording.StubReceipts))
		testkit.Check(os.Mkdir(streams, 0o755))
		stream := receipt.AppendBatch([]byte(receipt.Magic), receipt.Append(nil, test.version, []uint64{1}), []holdings.Segment{{ID: 1, Table: "t", Name: test.segment}}, 0)
		testkit.Check(os.WriteFile(filepath.Join(streams, test.server+"#0"), stream, 0o644))
		found, _, _, err := apart(t).Receipts([]recording.Dir{dir}, 0)
		testkit.Check(err)
		wantOnly(t, found, test.rule)
	}
}

func TestTheWritersShareFindsALostChange(t *testing.T) {
	replace := func(by client.Segment) []client.Op {
		return []client.Op{{Op: client.OpReplace, Segment: client.Segment{Table: "t"}, Drop: []string{"going"}, Add: []client.Segment{by}}}
	}
	write, after, moved := recording.Write{ID: "w", Version: 11, Ops: replace(coming)}, []client.Segment{coming, tooLate, kept}, kept
	moved.Replicas = []string{"y"}
	for name, test := range map[string]struct {
		write recording.Write
		final []client.Segment
		rule  check.Rule
	}{
		"kept":               {write, after, ""},
		"lost by the store":  {write, []client.Segment{kept, going, tooLate}, check.Durable},
		"a replica differs":  {write, []client.Segment{coming, tooLate, moved}, check.Durable},
		"past the log":       {recording.Write{ID: "v", Version: 12}, after, check.Durable},
		"its version reused": {recording.Write{ID: "v", Version: 11}, after, check.Durable},
		"other data":         {recording.Write{ID: "w", Version: 11, Ops: replace(onX("coming", 5, 1))}, after, check.Durable},
		"refused, yet made":  {recording.Write{ID: "w", Rejected: true}, after, check.Durable},
	} {
		t.Run(name, func(t *testing.T) {
			sum := check.TableSum{Version: 11}
			for _, s := range test.final {
				sum.Add(s)
			}
			wantOnly(t, testkit.Must(apart(t).Store([]recording.Write{test.write}, map[string]check.TableSum{"t": sum})), test.rule)
		})
	}
}
