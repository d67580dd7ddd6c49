package check_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
	"github.com/tidemark/tidemark/internal/testkit"
)

type edit struct {
	name string
	rule check.Rule
	do   func(s *story)
}

func observe(s *story, line client.LogLine) {
	line.Version = 13
	s.log = append(s.log, line)
}

var yIsDown = client.LogLine{Servers: map[string]client.State{"y": client.Down}}

var broken = []edit{
	{"a segment is dropped silently", check.Covers, func(s *story) { s.ask(answer(5, 11, "a", "b")) }},
	{"a segment is counted twice", check.Covers, func(s *story) { s.ask(answer(5, 11, "a", "b", "b")) }},
	{"the rows are wrong", check.Covers, func(s *story) { s.answers[1].Answer.Rows++ }},
	{"the checksum is wrong", check.Covers, func(s *story) { s.answers[1].Answer.Checksum = "0000000000000001" }},
	{"the content is of a later version", check.Covers, func(s *story) { s.answers[0] = answer(0.5, 10, "a", "b", "c") }},
	{"the range is taken as closed", check.Covers, func(s *story) { s.answers[0].Query.End = new(int64(10)) }},
	{"the partition is ignored", check.Covers, func(s *story) { s.answers[0].Query.Partitions = []int32{1} }},
	{"no version is named", check.Covers, func(s *story) { s.answers[0].Answer.Version = nil }},
	{"the version is not in the log", check.Covers, func(s *story) { s.ask(answer(30, 13, "a", "b", "c")) }},
	{"a refusal has status 200", check.Covers, func(s *story) { s.ask(refusal(5, 200)) }},
	{"a table is said not to exist", check.Covers, func(s *story) { s.answers[0].HTTP, s.answers[0].Answer.Status = 404, "" }},
	{"a partial answer was not allowed", check.Covers, func(s *story) {
		s.fault(trace.Kill, 4, 6, "y")
		s.ask(lacking(answer(5, 11, "a", "c"), "b"))
		s.answers[3].Query.AllowPartial = false
	}},
	{"the wrong segment is named as missing", check.Covers, func(s *story) {
		s.fault(trace.Kill, 4, 6, "y", "z")
		s.ask(lacking(answer(5, 11, "a", "c"), "c"))
	}},
	{"a route leaves a segment out", check.Covers, func(s *story) { s.ask(routed(answer(5, 11), map[string][]string{"y": {"a", "b"}})) }},
	{"a route has a segment twice", check.Covers, func(s *story) {
		s.ask(routed(answer(5, 11), map[string][]string{"x": {"a"}, "y": {"a", "b"}, "z": {"c"}}))
	}},

	{"a version goes back", check.Forward, func(s *story) { s.ask(aged(answer(1.6, 10, "a", "b"), 1, false)) }},
	{"a version goes back on another machine", check.Forward, func(s *story) {
		s.remote = []recording.Exchange{aged(answer(1.52-remoteBehind, 10, "a", "b"), 1, false)}
	}},
	{"a version goes back within the doubt about a clock", check.Forward, func(s *story) {
		s.remote = []recording.Exchange{answer(1.1-remoteBehind, 11, "a", "b", "c"), aged(answer(1.102-remoteBehind, 10, "a", "b"), 1, false)}
	}},
	{"min_version is ignored", check.Forward, func(s *story) { s.answers[0].Query.MinVersion = 11 }},

	{"a change takes over 2 s", check.Lag, func(s *story) { s.ask(aged(answer(22.1, 11, "a", "b", "c"), 3, false)) }},
	{"the loss of one member delays a change", check.Lag, func(s *story) {
		s.fault(trace.Kill, 20.01, 24, "m0")
		s.ask(aged(answer(22.1, 11, "a", "b", "c"), 3, false))
	}},

	{"a router cut off for 11 s is not stale", check.Freshness, func(s *story) {
		s.fault(trace.Cut, 2, 15, "r")
		s.ask(answer(13, 11, "a", "b", "c"))
	}},
	{"a router is not stale 11 s into an outage", check.Freshness, func(s *story) {
		s.fault(trace.Pause, 2, 15, "m0", "m2")
		s.ask(answer(13, 11, "a", "b", "c"))
	}},
	{"a router that is cut off lacks a due change, with no mark", check.Freshness, func(s *story) {
		s.fault(trace.Cut, 19, 24, "r")
		s.ask(aged(answer(23, 11, "a", "b", "c"), 4, false))
	}},
	{"an outage hides a due change, with no mark", check.Freshness, func(s *story) {
		s.fault(trace.Kill, 20.01, 24, "m0", "m1")
		s.ask(aged(answer(23, 11, "a", "b", "c"), 4, false))
	}},
	{"a router is stale for 11 s with one member down", check.Unexplained, func(s *story) {
		s.fault(trace.Kill, 2, 18, "m0")
		s.ask(aged(answer(14, 11, "a", "b", "c"), 11, true))
	}},
	{"a paused router wakes and claims to be fresh", check.Freshness, func(s *story) {
		s.fault(trace.Pause, 12, 24, "r")
		s.ask(answer(24.1, 11, "a", "b", "c"))
	}},
	{"a restarted router answers from its checkpoint", check.Barrier, func(s *story) {
		s.fault(trace.Kill, 19, 21, "r")
		s.ask(aged(answer(21.1, 11, "a", "b", "c"), 3, false))
	}},

	{"a server is asked for what it never held", check.Replica, func(s *story) { s.receipts[0].Server = "x" }},
	{"a stub is asked after its replica moved", check.Replica, func(s *story) { s.stub = stubStream(12, true) }},
	{"a stub is asked for an id that nobody knows", check.Replica, func(s *story) { s.stub = stubStream(11, false) }},
	{"a server that is down is asked", check.Replica, func(s *story) {
		s.fault(trace.Pause, 26, 30, "y")
		observe(s, yIsDown)
		s.receipts[0].Version = 13
	}},
	{"a segment with no online replica is covered", check.Replica, func(s *story) {
		s.fault(trace.Pause, 26, 30, "y")
		observe(s, yIsDown)
		s.ask(answer(28, 13, "a", "b", "c"))
	}},
	{"a route names the wrong server", check.Replica, func(s *story) { s.ask(routed(answer(5, 11), map[string][]string{"y": {"a", "b", "c"}})) }},

	{"an acknowledged change is lost", check.Durable, func(s *story) { s.log[1].ID = "another" }},
	{"a change is applied twice", check.Durable, func(s *story) { observe(s, s.log[0]) }},
	{"a rejected change is applied", check.Durable, func(s *story) { s.writes[1].Version, s.writes[1].Rejected = 0, true }},
	{"the log has a gap", check.Durable, func(s *story) { s.log = append(s.log, client.LogLine{Version: 14}) }},
	{"a change does something else", check.Durable, func(s *story) { s.writes[1].Ops[0].From = "y" }},
	{"a change does more than it says", check.Durable, func(s *story) { s.writes[1].Ops = nil }},
	{"an invalid change is applied", check.Durable, func(s *story) { s.writes[1].Ops[0].From = "z" }},
	{"a server op has no effect", check.Durable, func(s *story) {
		s.writes[1].Ops = append(s.writes[1].Ops, client.Op{Op: client.OpServer, Server: "x", State: client.Draining})
	}},
	{"a replica op has no effect", check.Durable, func(s *story) {
		s.writes[1].Ops = append(s.writes[1].Ops, client.Op{Op: client.OpReplica, Segment: client.Segment{Table: "t", Name: "a"}, Server: "y", State: client.Offline})
	}},
	{"a later change gets an earlier version", check.Durable, func(s *story) { s.writes[0].Sent, s.writes[0].Done = at(21), at(22) }},
	{"the store drops a segment unasked", check.Durable, func(s *story) { observe(s, client.LogLine{Remove: []client.SegmentRef{{Table: "t", Name: "b"}}}) }},
	{"the store alters a segment unasked", check.Durable, func(s *story) { observe(s, client.LogLine{Put: []client.Segment{segment("b", 10, 21, "y")}}) }},
	{"the final placement lacks a segment", check.Durable, func(s *story) { s.final = s.final[:2] }},
	{"the final placement differs", check.Durable, func(s *story) { s.final[0] = s.placement[0] }},

	{"a router refuses for no reason", check.Unexplained, func(s *story) { s.ask(refusal(5, 503)) }},
	{"a router refuses another client than the greedy one", check.Unexplained, func(s *story) { s.options.Greedy = "acme"; s.ask(refusal(5, 429)) }},
	{"a router refuses for load at a normal load", check.Unexplained, func(s *story) { s.ask(refusal(5, 429)) }},
	{"a router refuses for load though a replica is well", check.Unexplained, func(s *story) {
		s.fault(trace.Pause, 4, 6, "x")
		s.ask(serverFull(5, "x"))
	}},
	{"a server with no fault is full while another is paused", check.Unexplained, func(s *story) {
		s.fault(trace.Pause, 4, 6, "y")
		s.ask(serverFull(5, "x"))
	}},
	{"a router refuses for load long after a fault", check.Unexplained, func(s *story) {
		s.fault(trace.Pause, 2, 3, "y")
		s.ask(serverFull(9, "y"))
	}},
	{"a router's own queue is full while a server is paused", check.Unexplained, func(s *story) {
		s.fault(trace.Pause, 4, 6, "y")
		s.ask(refusal(5, 429))
	}},
	{"a router refuses long after its restart", check.Unexplained, func(s *story) {
		s.fault(trace.Kill, 2, 3, "r")
		s.ask(refusal(9, 503))
	}},
	{"a router refuses because the store is down", check.Unexplained, func(s *story) {
		s.fault(trace.Kill, 2, 9, "m0", "m1", "m2")
		s.ask(refusal(5, 503))
	}},
	{"a router is stale for no reason", check.Unexplained, func(s *story) { s.answers[1].Answer.Stale = true }},
	{"a segment is missing though a replica is well", check.Unexplained, func(s *story) {
		s.fault(trace.Kill, 4, 6, "x")
		s.ask(lacking(answer(5, 11, "b", "c"), "a"))
	}},
	{"a server stays down long after its fault", check.Unexplained, func(s *story) {
		s.fault(trace.Pause, 26, 30, "y")
		observe(s, yIsDown)
		s.ask(lacking(answer(40, 13, "a", "c"), "b"))
	}},
	{"a well server is marked down", check.Unexplained, func(s *story) { observe(s, yIsDown) }},
	{"a change is never acknowledged", check.Unexplained, func(s *story) { s.writes[1].Version = 0 }},
}

var excused = []edit{
	{name: "nothing is wrong", do: func(*story) {}},
	{name: "a change takes just under 2 s", do: func(s *story) { s.ask(aged(answer(21.9, 11, "a", "b", "c"), 3, false)) }},
	{name: "a router that is cut off lags, then goes stale", do: func(s *story) {
		s.fault(trace.Cut, 11, 24, "r")
		s.ask(aged(answer(20.5, 11, "a", "b", "c"), 9.6, false), aged(answer(23, 11, "a", "b", "c"), 12.1, true))
	}},
	{name: "the quorum is lost just after an acknowledgement", do: func(s *story) {
		s.fault(trace.Kill, 20.01, 24, "m0", "m1")
		s.ask(aged(answer(23, 11, "a", "b", "c"), 4, true))
	}},
	{name: "an election outlasts a lease", do: func(s *story) {
		s.fault(trace.Kill, 12, 18, "m0")
		s.ask(aged(answer(14.1, 11, "a", "b", "c"), 2.2, true))
	}},
	{name: "a restarted router refuses until the store is back", do: func(s *story) {
		s.fault(trace.Kill, 2, 3, "r")
		s.fault(trace.Pause, 2, 14, "m0", "m1")
		s.ask(refusal(15, 503))
	}},
	{name: "the only replica is dead", do: func(s *story) {
		s.fault(trace.Kill, 4, 6, "y")
		s.ask(lacking(answer(5, 11, "a", "c"), "b"))
	}},
	{name: "a writer takes the only replica down", do: func(s *story) {
		observe(s, client.LogLine{ID: "operator", Servers: yIsDown.Servers})
		s.ask(lacking(answer(40, 13, "a", "c"), "b"))
	}},
	{name: "a segment's only replica is paused, and so full", do: func(s *story) { s.fault(trace.Pause, 4, 6, "y"); s.ask(serverFull(5, "y")) }},
	{name: "the greedy client is refused", do: func(s *story) {
		x := refusal(5, 429)
		s.options.Greedy, x.Query.Client = "acme", "acme"
		s.ask(x)
	}},
	{name: "overload was meant", do: func(s *story) { s.options.Overload = true; s.ask(refusal(5, 429)) }},
	{name: "two machines' requests may have overlapped", do: func(s *story) {
		s.remote = []recording.Exchange{aged(answer(1.503-remoteBehind, 10, "a", "b"), 1, false)}
	}},
	{name: "a route is right", do: func(s *story) { s.ask(routed(answer(5, 11), map[string][]string{"y": {"a", "b"}, "z": {"c"}})) }},
}

func TestEachBrokenHistoryBreaksItsRuleAndNoOther(t *testing.T) {
	for _, e := range slices.Concat(broken, brokenByOperators, brokenByFeaturesTogether) {
		t.Run(e.name, func(t *testing.T) {
			s := sound()
			e.do(s)
			if r := s.check(t); !slices.Equal(slices.Collect(maps.Keys(r.ByRule)), []check.Rule{e.rule}) || r.Err() == nil {
				t.Errorf("want only %s, got %+v", e.rule, r.Examples)
			}
		})
	}
}

func TestWhatFaultsExplainIsNoViolation(t *testing.T) {
	for _, e := range slices.Concat(excused, excusedByOperators, excusedByFeaturesTogether) {
		t.Run(e.name, func(t *testing.T) {
			s := sound()
			e.do(s)
			testkit.Check(s.check(t).Err())
		})
	}
}

func TestAQueryIsUnservableOnlyIfEveryReplicaOfWhatItLacksHadAFault(t *testing.T) {
	for dead, want := range map[string]int{"y": 1, "x": 0, "r": 0} {
		s := sound()
		s.fault(trace.Kill, 4, 6, dead)
		s.ask(lacking(answer(5, 11, "a", "c"), "b"))
		if got := s.check(t).Unservable; got != want {
			t.Errorf("with %s dead, %d queries are unservable", dead, got)
		}
	}
}

func TestOutsideFaultsExcuseOnlyTheirNodesAndTimes(t *testing.T) {
	for description, violations := range map[string]int{
		`{"at_ms":5500,"fault":"isolate","target":"server:0-1","for_ms":1000}`:               0,
		`{"at_unix_ms":4000,"fault":"disturb","target":"m0, y","for_ms":2000}`:               0,
		`{"at_ms":5500,"fault":"isolate","target":"server:0-1","for_ms":1000,"slack_ms":10}`: 1,
		`{"at_ms":4000,"fault":"kill","target":"server:2","for_ms":2000}`:                    1,
	} {
		s := sound()
		s.ask(lacking(answer(5, 11, "a", "c"), "b"))
		s.options.OutsideFaults = filepath.Join(t.TempDir(), "outside.jsonl")
		testkit.Check(os.WriteFile(s.options.OutsideFaults, []byte(description), 0o600))
		if r := s.check(t); r.Violations != violations {
			t.Errorf("%s: want %d violations, got %+v", description, violations, r.Examples)
		}
	}
}

func TestMissesCountAsTheTimeoutAndWaitsRunFromDue(t *testing.T) {
	s := sound()
	s.answers[1].Due -= 40 * recording.Millisecond
	s.answers[2].Due -= 70 * recording.Millisecond
	s.fault(trace.Kill, 4, 6, "r")
	s.ask(refusal(5, 503))
	r := s.check(t)
	if r.Queries != 4 || r.Refused != 1 || r.P50MS < 40 || r.P50MS > 42 || r.P99MS != 10_000 || r.MaxLagMS < 5000 || r.MaxLagMS > 5002 {
		t.Errorf("%+v", r)
	}
}

func TestAHistoryThatIsNotWholeIsAnError(t *testing.T) {
	for want, damage := range map[string]func(dir string) error{
		"shard 1 of the history is missing": func(dir string) error { return os.RemoveAll(filepath.Join(dir, "shard-1")) },
		"format is 2": func(dir string) error {
			return os.WriteFile(filepath.Join(dir, recording.HeaderFile), []byte(`{"format":2}`), 0o600)
		},
		"answers.jsonl: line 2": func(dir string) error { return os.WriteFile(filepath.Join(dir, "answers.jsonl"), []byte("\n{"), 0o600) },
	} {
		dir := string(sound().write(t))
		testkit.Check(damage(dir))
		if _, err := check.Check(check.Options{}, dir); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error with %q, got %v", want, err)
		}
	}
}
