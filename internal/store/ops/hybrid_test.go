package ops_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// In these tests, hybrid table h has the history old and the live half new. Times are in hours from dawn.

const hourMS = 3_600_000

// dawn is ten days ago, at midnight.
var dawn = (time.Now().UnixMilli()/hourMS/24 - 10) * 24 * hourMS

func atHour(n int64) int64 { return dawn + n*hourMS }

// hours adds a segment that is named for its start, with any more fields.
func hours(table string, from, to int64, more ...string) string {
	return fmt.Sprintf(`{"op":"add","table":%q,"segment":"%d%x","start":%d,"end":%d,%s}`,
		table, from, strings.Join(more, ""), atHour(from), atHour(to), cmp.Or(strings.Join(more, ","), `"replicas":["a"]`))
}

func dropHours(table string, from int64, more ...string) string {
	return fmt.Sprintf(`{"op":"drop","table":%q,"segment":"%d%x"}`, table, from, strings.Join(more, ""))
}

func consumer(name string) string {
	return `{"op":"add","table":"new","segment":"` + name + `","growing":true,"replicas":["a"]}`
}

func joined(settings string) string {
	return `{"op":"table","table":"h","settings":{"history_table":"old","live_table":"new"` + settings + `}}`
}

func joinedAt(hour int64) string {
	return joined(fmt.Sprintf(`,"handover":"time","boundary":%d`, atHour(hour)))
}

func cover(from, to int64) string {
	return fmt.Sprintf(`{"op":"cover","table":"h","from":%d,"to":%d}`, atHour(from), atHour(to))
}

// push adds a whole period to the history.
func push(from, to int64) string { return together(hours("old", from, to), cover(from, to)) }

func together(list ...string) string { return strings.Join(list, ",") }

func partitioned(table string) string {
	return `{"op":"table","table":"` + table + `","settings":{"partition_count":"2"}}`
}

const (
	dropConsumer = `{"op":"drop","table":"new","segment":"g"}`
	in0, in1     = `"partition":0,"replicas":["a"]`, `"partition":1,"replicas":["a"]`
)

// sequence commits ops as the sequencer does.
func (s *scenario) sequence(list string, edits ...func(*ops.Change)) error {
	change, err := ops.Parse([]byte(`{"ops":[` + list + `]}`))
	if err != nil {
		return err
	}
	for _, edit := range edits {
		edit(change)
	}
	draft, err := change.Evaluate(s.head, s.nextID)
	if err != nil {
		return err
	}
	delta, err := draft.Delta(func(placement.ServerID, placement.SegmentID) bool { return true })
	if err != nil {
		return err
	}
	draft.AddRecords(delta)
	s.head = testkit.Must(s.head.Seal(delta))
	s.nextID += uint64(change.Lines)
	return nil
}

func byForce(c *ops.Change) { c.Force = true }

// after returns a store that has committed each of some lists of ops, without force.
func after(t *testing.T, lists ...string) *scenario {
	t.Helper()
	s := newScenario()
	for _, list := range lists {
		if err := s.sequence(list); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

// expectRefusal wants no error if the code is empty.
func expectRefusal(t *testing.T, err error, code refusal.Code, why string) {
	t.Helper()
	if (err != nil) != (code != "") || err != nil && (!refusal.Is(err, code) || !strings.Contains(err.Error(), why)) {
		t.Errorf("got %v, want %s %q", err, code, why)
	}
}

// hybridCase is a change after some others, and its refusal if it has one.
type hybridCase struct {
	earlier []string
	change  string
	code    refusal.Code
	why     string
}

// runHybridCases also holds that force passes exactly the refusals that ask for it.
func runHybridCases(t *testing.T, start string, cases map[string]hybridCase) {
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			s := after(t, append([]string{start}, c.earlier...)...)
			expectRefusal(t, s.sequence(c.change), c.code, c.why)
			if c.code == refusal.NeedsForce {
				expectRefusal(t, s.sequence(c.change, byForce), "", "")
			} else if c.code != "" {
				expectRefusal(t, s.sequence(c.change, byForce), c.code, c.why)
			}
		})
	}
}

func TestAJoinSaysHowItsHalvesMeet(t *testing.T) {
	const bySegments = `,"handover":"segments"`
	runHybridCases(t, together(hours("old", 0, 48), hours("new", 24, 48), hours("new", 48, 72)), map[string]hybridCase{
		"by time":                   {change: joinedAt(48)},
		"of no kind":                {nil, joined(""), refusal.Invalid, "needs handover="},
		"of an unknown kind":        {nil, joined(`,"handover":"rows"`), refusal.Malformed, "neither"},
		"with no boundary":          {nil, joined(`,"handover":"time"`), refusal.Invalid, "needs boundary="},
		"with a lag":                {nil, joined(`,"boundary_lag":"0"`), refusal.Malformed, `"op":"cover"`},
		"past the history":          {nil, joinedAt(72), refusal.NeedsForce, "has nothing"},
		"where the stream began":    {change: joinedAt(24)},
		"before the stream began":   {nil, joinedAt(12), refusal.NeedsForce, "boundary=" + hybrid.Date(atHour(24))},
		"by segments, over a batch": {nil, joined(bySegments), refusal.NeedsForce, "count twice"},
		"by segments":               {change: together(dropHours("new", 24), joined(bySegments))},
		"by segments, but bounded":  {[]string{joinedAt(48)}, joined(bySegments), refusal.Invalid, "no boundary"},
		"to another live table":     {[]string{joinedAt(48)}, `{"op":"table","table":"h","settings":{"live_table":"other"}}`, refusal.Invalid, "needs boundary="},
	})
}

func TestATableWithNoHistoryYetNeedsNoBoundary(t *testing.T) {
	s := after(t, together(hours("new", 0, 48), joined(`,"handover":"time"`)))
	expectRefusal(t, s.sequence(hours("old", 0, 24)), refusal.Invalid, `{"op":"cover","table":"h","to":TIME}`)
	testkit.Check(s.sequence(together(hours("old", 1, 24), `{"op":"cover","table":"h"}`)))
	expectRefusal(t, s.sequence(`{"op":"cover","table":"h","from":1}`), refusal.Malformed, `"to" is missing`)
	testkit.Check(s.sequence(together(hours("old", 0, 24), `{"op":"cover","table":"h","to":"`+hybrid.Date(atHour(24))+`"}`)))
	s.expectBoundary(t, 24)
}

func (s *scenario) expectBoundary(t *testing.T, hour int64) {
	t.Helper()
	if got := hybrid.Boundary(s.head, "h"); got != atHour(hour) {
		t.Errorf("the boundary is at hour %d, want %d", (got-dawn)/hourMS, hour)
	}
}

// A check of each segment that goes against each that comes would not end within the test's time limit.
func TestALargeChangeToBothHalvesIsJudgedInOnePass(t *testing.T) {
	const segments = 30_000
	line := func(table string, i, rows int) string {
		return fmt.Sprintf(`{"op":"put","table":%q,"segment":"s%d","start":%d,"end":%d,"rows":%d,"replicas":["a"]}`, table, i, atHour(24)+int64(2*i), atHour(24)+int64(2*i+1), rows)
	}
	earlier, change := []string{joinedAt(24)}, []string{cover(24, 24)}
	for i := range segments {
		earlier = append(earlier, line("new", i, 1))
		change = append(change, line("old", i, 1), line("new", i, 2))
	}
	after(t, together(earlier...), together(change...)).expectBoundary(t, 24)
}
