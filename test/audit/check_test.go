package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

func seconds(from, to float64) span {
	return span{time.Duration(from * float64(time.Second)), time.Duration(to * float64(time.Second))}
}

func held(name string, rows int64, replicas ...string) line {
	return line{key: key{"t", name}, Rows: rows, Replicas: replicas}
}

// The checksums are the first 8 bytes of the published SHA-256 of "a", and that plus the one of "b".
const sumA, sumAB = "ca978112ca1bbdca", "08bb6928ca551714"

// sound is a small record with no violation. Version 2 adds b, and version 3 moves a from x to y.
// Router r is cut off from 20 s to 35 s, and killed from 50 s to 52 s.
func sound() *record {
	ask := func(at float64, version int64, age int64) *exchange {
		x := &exchange{span: seconds(at, at+0.01), Router: "r", Query: query{Table: "t"}, HTTP: 200,
			Answer: answer{Status: "complete", Version: &version, Age: age, Stale: age > 10_000, Segments: 2, Rows: 3, Checksum: sumAB}}
		if version == 1 {
			x.Answer.Segments, x.Answer.Rows, x.Answer.Checksum = 1, 1, sumA
		}
		return x
	}
	made := func(id string, at float64, version int64, o op) *write {
		return &write{Change: change{ID: id, Ops: []op{o}}, Attempts: []attempt{{span: seconds(at, at+0.1), HTTP: 200, Version: version}}}
	}
	return &record{
		Base: 1, Placement: []line{held("a", 1, "x")}, Routers: []string{"r"}, Healed: 70 * time.Second, Watched: 70 * time.Second,
		Writes: []*write{
			made("add", 1, 2, op{Op: "add", line: held("b", 2, "x", "y")}),
			made("move", 22, 3, op{Op: "move", line: line{key: key{"t", "a"}}, From: "x", To: "y"}),
		},
		Log: []logLine{
			{Version: 2, ID: "add", Put: []line{held("b", 2, "x", "y")}},
			{Version: 3, ID: "move", Put: []line{held("a", 1, "y")}},
		},
		Answers: []*exchange{ask(0.5, 1, 100), ask(1.5, 2, 100), ask(4, 2, 100), ask(32, 2, 12_000), ask(53, 3, 100), ask(71, 3, 100)},
		Reads:   []*read{{span: seconds(5, 5.1), Table: "t", Version: 2, Lines: []line{held("a", 1, "x"), held("b", 2, "x", "y")}}},
		Faults: []*fault{
			{span: seconds(20, 35.1), Kind: "cut", Nodes: []string{"r"}, For: 15 * time.Second, Ready: 36 * time.Second},
			{span: seconds(50, 52.1), Kind: "kill", Nodes: []string{"r"}, For: 2 * time.Second, Ready: 53 * time.Second},
		},
	}
}

// reply replaces an answer.
func reply(x *exchange, status int, text string) {
	x.HTTP, x.Answer = status, answer{}
	if err := json.Unmarshal([]byte(text), &x.Answer); err != nil {
		panic(err)
	}
}

func refusal(reason, missing string) string {
	return fmt.Sprintf(`{"status":"refused","reason":%q,"version":2,"missing":{%s}}`, reason, missing)
}

// corruptions are named "rule: damage".
var corruptions = map[string]func(r *record){
	"covers: a segment is dropped": func(r *record) { r.Answers[2].Answer, r.Answers[2].Answer.Version = r.Answers[0].Answer, new(int64(2)) },
	"covers: other rows":           func(r *record) { r.Answers[2].Answer.Rows++ },
	"covers: another checksum":     func(r *record) { r.Answers[2].Answer.Checksum = sumA },
	"covers: a range's end is taken as closed": func(r *record) {
		r.Placement[0].End, r.Answers[0].Query.Start = new(int64(5)), new(int64(5))
	},
	"covers: a known table is unknown": func(r *record) { reply(r.Answers[2], 404, refusal("unknown_table", "")) },
	"covers: a route lacks a segment": func(r *record) {
		r.Answers[2].Route, r.Answers[2].Answer.Plan, r.Answers[2].Answer.Addresses = true, map[string][]string{"x": {"a"}}, map[string]string{"x": "h:1"}
	},
	"form: partial was not allowed": func(r *record) {
		reply(r.Answers[2], 200, `{"status":"partial","version":2,"missing":{"count":1,"segments":[{"segment":"b"}]}}`)
	},
	"form: no version":                  func(r *record) { r.Answers[2].Answer.Version = nil },
	"replica: the old server is asked":  func(r *record) { r.Answers[4].Answer.Plan = map[string][]string{"x": {"a", "b"}} },
	"replica: a down server is counted": func(r *record) { r.Log[0].Servers = map[string]string{"x": "down"} },
	"forward: an older version":         func(r *record) { r.Answers[0].span = seconds(1.6, 1.7) },
	"lag: a change is 3 s late":         func(r *record) { r.Answers[2].Answer = r.Answers[0].Answer },
	"age: younger than it is":           func(r *record) { r.Answers[3].Answer.Age = 5000 },
	"age: a pause is not counted": func(r *record) {
		r.Faults[0].Kind, r.Answers[3].span, r.Answers[3].Answer = "pause", seconds(21, 35.1), r.Answers[2].Answer
	},
	"stale: old but unmarked":     func(r *record) { r.Answers[2].Answer.Age = 10_001 },
	"stale: cut off but unmarked": func(r *record) { r.Answers[3].Answer.Stale, r.Answers[3].Answer.Age = false, 9950 },
	"stale: a due change is hidden by a cut": func(r *record) {
		r.Answers[3].span, r.Answers[3].Answer.Stale, r.Answers[3].Answer.Age = seconds(25, 25.01), false, 5100
	},
	"barrier: old after a restart":      func(r *record) { r.Answers[4].Answer = r.Answers[3].Answer },
	"barrier: ready while cut off":      func(r *record) { r.Faults[1].span, r.Writes[1].Attempts[0].span = seconds(24, 26.1), seconds(40, 41) },
	"bounds: below min_version":         func(r *record) { r.Answers[2].Query.MinVersion = 3 },
	"bounds: above max_age_ms":          func(r *record) { r.Answers[2].Query.MaxAge = 50 },
	"bounds: behind for no reason":      func(r *record) { reply(r.Answers[2], 503, refusal("behind", "")) },
	"durable: a change is lost":         func(r *record) { r.Log[1] = logLine{Version: 3} },
	"durable: a version is skipped":     func(r *record) { r.Log[1].Version = 4 },
	"durable: a served version is gone": func(r *record) { r.Answers[5].Answer.Version = new(int64(4)) },
	"atomic: the log has other rows":    func(r *record) { r.Log[0].Put[0].Rows = 9 },
	"atomic: a segment goes unasked":    func(r *record) { r.Log[1].Remove = []key{{"t", "b"}} },
	"atomic: an invalid op is made":     func(r *record) { r.Writes[1].Change.Ops[0].From = "z" },
	"atomic: a declared state is ignored": func(r *record) {
		r.Writes[1].Change.Ops = append(r.Writes[1].Change.Ops, op{Op: "server", Server: "x", State: "down"})
	},
	"once: logged twice": func(r *record) { r.Log = append(r.Log, logLine{Version: 4, ID: "add"}) },
	"once: a repeat gets another version": func(r *record) {
		r.Writes[0].Attempts = append(r.Writes[0].Attempts, attempt{span: seconds(23, 24), HTTP: 200, Version: 3})
	},
	"once: an id takes other ops":     func(r *record) { r.Writes[1].Impostor = true },
	"refusal: refused but made":       func(r *record) { r.Writes[1].Attempts[0].HTTP = 503 },
	"refusal: valid but refused":      func(r *record) { refuse(r, 400, "invalid") },
	"refusal: unchanged but refused":  func(r *record) { refuse(r, 409, "changed") },
	"refusal: healthy but not loaded": func(r *record) { refuse(r, 503, "unconfirmed") },
	"order: made before it was sent":  func(r *record) { r.Writes[0].Attempts[0].span = seconds(2, 2.1) },
	"refusal: a late attempt is made after its retry was refused": func(r *record) {
		r.Writes[1].Attempts[0].HTTP = 0
		r.Writes[1].Attempts = append(r.Writes[1].Attempts, attempt{span: r.Writes[1].Attempts[0].span, HTTP: 409, Code: "busy"})
	},
	"refusal: barred with no refusal": func(r *record) { refuse(r, 409, "refused_before") },
	"atomic: a put overwrites another of its change": func(r *record) {
		other := r.Writes[0].Change.Ops[0]
		other.Rows++
		r.Writes[0].Change.Ops[0].Op = "put"
		r.Writes[0].Change.Ops = append([]op{other}, r.Writes[0].Change.Ops...)
	},
	"guards: if_version is ignored": func(r *record) {
		r.Writes[1].Change = change{ID: "move", IfVersion: 1, Ops: []op{{Op: "drop", line: line{key: key{"t", "b"}}}}}
	},
	"guards: a move strands a segment": func(r *record) { r.Log[0].Servers = map[string]string{"y": "down"} },
	"guards: force is not needed": func(r *record) {
		for n := range 1001 {
			r.Placement = append(r.Placement, held(fmt.Sprint(n), 0, "x"))
		}
		r.Writes[1].Change.Ops = []op{{Op: "drop_table", line: line{key: key{Table: "t"}}}}
	},
	"confirmed: a move's target is offline": func(r *record) { r.Log[1].Put[0].Replicas, r.Log[1].Put[0].Offline = nil, []string{"y"} },
	"confirmed: a new segment is offline":   func(r *record) { r.Log[0].Put[0].Replicas, r.Log[0].Put[0].Offline = nil, []string{"x", "y"} },
	"reads: an old head":                    func(r *record) { r.Reads[0].span = seconds(40, 41) },
	"reads: other content":                  func(r *record) { r.Reads[0].Lines[0].Rows = 9 },
	"reads: an extra segment":               func(r *record) { r.Reads[0].Lines = append(r.Reads[0].Lines, held("c", 0, "x")) },
	"excuse: missing without a fault": func(r *record) {
		reply(r.Answers[2], 503, refusal("incomplete", `"count":1,"segments":[{"segment":"b","reason":"timeout"}]`))
	},
	"excuse: not ready without a fault": func(r *record) { reply(r.Answers[2], 503, refusal("not_ready", "")) },
	"excuse: stale without a fault":     func(r *record) { r.Answers[2].Answer.Stale = true },
	"excuse: no store without a fault":  func(r *record) { refuse(r, 503, "unavailable") },
	"excuse: down without a fault":      func(r *record) { r.Log[1].Servers = map[string]string{"x": "down"} },
	"heals: stale at the end":           func(r *record) { r.Answers[5].Answer.Stale = true },
	"heals: a node never returns":       func(r *record) { r.Faults[1].Ready = 0 },
	"heals: a replica never returns":    func(r *record) { r.Log[0].Put[0].Replicas, r.Log[0].Put[0].Offline = []string{"x"}, []string{"y"} },
	"progress: everything is refused": func(r *record) {
		for _, x := range r.Answers {
			x.HTTP, x.Answer.Status, x.Answer.Reason = 429, "refused", "overloaded"
		}
	},
}

// refuse adds a valid change that got this reply.
func refuse(r *record, status int, code string) {
	r.Writes = append(r.Writes, &write{Change: change{ID: "put", IfVersion: 2, Ops: []op{{Op: "put", line: held("b", 5, "x")}}},
		Attempts: []attempt{{span: seconds(6, 7), HTTP: status, Code: code}}})
}

func TestSoundRecordPasses(t *testing.T) {
	if v := check(sound()); len(v.violations) > 0 {
		t.Fatal(v.violations)
	}
}

func TestEveryRuleCanFail(t *testing.T) {
	untried := slices.Clone(rules)
	all := maps.Clone(corruptions)
	maps.Copy(all, choreCorruptions)
	maps.Copy(all, analystCorruptions)
	maps.Copy(all, strainCorruptions)
	maps.Copy(all, dashboardCorruptions)
	maps.Copy(all, custodyCorruptions)
	for name, corrupt := range all {
		rule, _, _ := strings.Cut(name, ":")
		untried = slices.DeleteFunc(untried, func(s string) bool { return s == rule })
		r := sound()
		corrupt(r)
		if got := check(r).violations; !slices.ContainsFunc(got, func(v violation) bool { return v.rule == rule }) {
			t.Errorf("%s: not caught by that rule; got %v", name, got)
		}
	}
	if len(untried) > 0 {
		t.Errorf("no corruption for %v", untried)
	}
}
