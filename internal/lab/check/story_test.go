package check_test

import (
	"fmt"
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
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
)

// story is a small history that a test can edit before it is written and checked.
type story struct {
	options          check.Options
	placement, final []client.Segment
	log              []client.LogLine
	writes           []recording.Write
	answers          []recording.Exchange
	receipts         []recording.Receipt
	faults           []recording.Fault
	tasks            []recording.Task
	censuses         []recording.Census
	restores         []recording.Restored
	sourced          string
	settings         map[string]map[string]string
	// stub is the raw stream of server x.
	stub []byte
	// remote is the answers of a second shard, whose clock is an hour behind, give or take 5 ms.
	remote []recording.Exchange
}

const remoteBehind = 3600.0

func at(seconds float64) recording.Micros { return recording.Micros(seconds * 1e6) }

func segment(name string, start, rows int64, replicas ...string) client.Segment {
	return client.Segment{Table: "t", Name: name, Start: &start, End: new(start + 10), Partition: new(int32(0)), Rows: rows, Replicas: replicas}
}

// sound is a history with nothing wrong. Version 10 has a on x and y, and b on
// y. Version 11, acknowledged at 1 s, adds c. Version 12, at 20 s, moves a from x to z.
func sound() *story {
	a, b, c, moved := segment("a", 0, 1, "x", "y"), segment("b", 10, 20, "y"), segment("c", 20, 300, "z"), segment("a", 0, 1, "y", "z")
	return &story{
		placement: []client.Segment{a, b},
		final:     []client.Segment{moved, b, c},
		log:       []client.LogLine{{Version: 11, ID: "w1", Put: []client.Segment{c}}, {Version: 12, ID: "w2", Put: []client.Segment{moved}}},
		writes: []recording.Write{
			{ID: "w1", Ops: []client.Op{{Op: client.OpAdd, Segment: c}}, Sent: at(0.9), Done: at(1), Version: 11},
			{ID: "w2", Ops: []client.Op{{Op: client.OpMove, Segment: client.Segment{Table: "t", Name: "a"}, From: "x", To: "z"}}, Sent: at(19.9), Done: at(20), Version: 12},
		},
		answers:  []recording.Exchange{answer(0.5, 10, "a", "b"), answer(1.5, 11, "a", "b", "c"), answer(25, 12, "a", "b", "c")},
		receipts: []recording.Receipt{{Server: "y", Version: 10, Table: "t", Segments: []string{"a", "b"}}},
		stub:     stubStream(11, true),
	}
}

// stubStream is a request for segment a.
func stubStream(version uint64, named bool) []byte {
	var names []holdings.Segment
	if named {
		names = []holdings.Segment{{ID: 7, Table: "t", Name: "a"}}
	}
	return receipt.AppendBatch([]byte(receipt.Magic), receipt.Append(nil, version, []uint64{7}), names, 0)
}

// answer is router r's complete answer to a query of the whole table.
func answer(sent float64, version uint64, covered ...string) recording.Exchange {
	a := client.Answer{Status: client.Complete, Version: &version, Segments: len(covered), AgeMS: 100}
	var sum uint64
	for _, name := range covered {
		a.Rows, sum = a.Rows+map[string]int64{"a": 1, "b": 20, "c": 300}[name], sum+model.Checksum(name)
	}
	a.Checksum = fmt.Sprintf("%016x", sum)
	return recording.Exchange{Router: "r", Due: at(sent), Sent: at(sent), Done: at(sent + 0.001), Query: client.Query{Table: "t", AllowPartial: true}, HTTP: 200, Answer: a}
}

func aged(x recording.Exchange, seconds float64, stale bool) recording.Exchange {
	x.Answer.AgeMS, x.Answer.Stale = int64(seconds*1000), stale
	return x
}

func lacking(x recording.Exchange, name string) recording.Exchange {
	x.Answer.Status, x.Answer.Missing = client.Partial, &client.Missing{Count: 1, Segments: []client.MissingSegment{{Name: name, Reason: "server_failed"}}}
	return x
}

func routed(x recording.Exchange, plan map[string][]string) recording.Exchange {
	x.Route, x.Answer.Plan = true, plan
	return x
}

func refusal(sent float64, status int) recording.Exchange {
	x := answer(sent, 0)
	x.HTTP, x.Answer = status, client.Answer{Status: client.Refused, Reason: "no"}
	return x
}

func serverFull(sent float64, server string) recording.Exchange {
	x := refusal(sent, 429)
	x.Answer.Reason, x.Answer.Version, x.Answer.AgeMS = "overloaded", new(uint64(11)), 100
	x.Answer.Error = "server " + server + " is full, and no other replica could take its part of the query"
	return x
}

func (s *story) ask(x ...recording.Exchange) { s.answers = append(s.answers, x...) }

func (s *story) fault(kind trace.FaultKind, from, to float64, nodes ...string) {
	s.faults = append(s.faults, recording.Fault{Kind: kind, Nodes: nodes, Began: at(from), InForce: at(from), Undoing: at(to), Ended: at(to)})
}

func save[T any](dir recording.Dir, stream recording.Stream, lines []T) {
	testkit.Check(jsonl.WriteFile(filepath.Join(string(dir), string(stream)+".jsonl"), slices.Values(lines)))
}

func (s *story) write(t testing.TB) recording.Dir {
	dir := recording.Dir(t.TempDir())
	testkit.Check(dir.WriteHeader(recording.Header{Version: 10, FinalVersion: 12, Stores: []string{"m0", "m1", "m2"}, Routers: []string{"r"}, Servers: []string{"x", "y", "z"}, Shards: 2, Sourced: s.sourced, Settings: s.settings}))
	save(dir, recording.Servers, []client.Server{{Name: "x", State: client.Up, Zone: "east"}, {Name: "y", State: client.Up, Zone: "west", Tier: "hot"}, {Name: "z", State: client.Up}})
	save(dir, recording.Placement, s.placement)
	save(dir, recording.Final, s.final)
	save(dir, recording.Log, s.log)
	save(dir, recording.Writes, s.writes)
	save(dir, recording.Answers, s.answers)
	save(dir, recording.Receipts, s.receipts)
	save(dir, recording.Faults, s.faults)
	save(dir, recording.Tasks, s.tasks)
	save(dir, recording.Censuses, s.censuses)
	save(dir, recording.Restores, s.restores)
	stubs, shard := dir.Sub(recording.StubReceipts), dir.Sub("shard-1")
	testkit.Check(os.Mkdir(string(stubs), 0o755))
	testkit.Check(os.WriteFile(string(stubs.Sub("x#0")), s.stub, 0o600))
	testkit.Check(os.Mkdir(string(shard), 0o755))
	testkit.Check(shard.WriteHeader(recording.Header{Shard: 1, Shards: 2, Offset: [2]recording.Micros{at(remoteBehind - 0.005), at(remoteBehind + 0.005)}}))
	save(shard, recording.Answers, s.remote)
	return dir
}

func (s *story) check(t testing.TB) check.Report {
	report, err := check.Check(s.options, string(s.write(t)))
	testkit.Check(err)
	return report
}
