package main

import (
	"encoding/json"
	"slices"
	"testing"
	"time"
)

// board is sound answers to dashboards, as part of the sound record.
type board struct {
	*record
	stream, mate       *exchange // mate shares the run
	read               []stretch // by both: a sealed segment, and then the growing one
	top, oneRow, whole *exchange
	spent              []*exchange // the last is over its quota
}

// dashboards adds them. Partition 0 of the stream is sealed up to offset 100, and x has read it up to 200.
func dashboards(damage func(*board)) func(*record) {
	return func(r *record) {
		b := &board{record: r}
		sealed := line{key: key{clicks, "a"}, Partition: new(int64(0)), Rows: 1, Replicas: []string{"x"}}
		growing := line{key: key{clicks, "b"}, Partition: new(int64(0)), Rows: 2, Growing: true, Replicas: []string{"x", "y"}}
		sold := line{key: key{metered, "a"}, Start: new(int64(0)), End: new(int64(10)), Rows: 1, Replicas: []string{"x"}}
		r.Placement, r.Engines = append(r.Placement, sealed, growing, sold), true
		ask := func(q query, a answer) *exchange {
			a.Status, a.Version, a.Age = "complete", new(int64(2)), 100
			x := &exchange{span: seconds(10, 10.1), Router: "r", Query: q, HTTP: 200, Answer: a, Crowd: 1}
			r.Answers = append(r.Answers, x)
			return x
		}
		q, a := query{Table: clicks, Partitions: []int64{0}, Payload: encoded(order{Serial: 1})}, answer{Segments: 2, Rows: 3, Checksum: sumAB, Progress: 200}
		b.stream, b.mate = ask(q, a), ask(q, a)
		b.mate.Answer.Shared, b.mate.Query.Client = true, "other"
		b.read = []stretch{{To: 100, Server: "x", Segment: "a"}, {From: 100, To: 201, Progress: 200, Server: "x", Segment: "b", At: seconds(10.05, 0).From}}

		events := eventsOf(newSegment(sold), nil, nil) // They are at 0, 9 and between, each in a group of its own.
		slices.SortFunc(events, func(a, b event) int { return int(b.First - a.First) })
		merged := func(m merge, result any) *exchange {
			return ask(query{Table: metered, Payload: encoded(order{Serial: 2}), Merge: &m}, answer{Segments: 1, Rows: 1, Checksum: sumA, Result: encoded(result)})
		}
		top, one := *merging, *merging
		top.Order, top.Limit, one.By = []string{"-first"}, 2, nil
		b.top, b.whole = merged(top, spell(events[:2], 0)), merged(merge{Order: []string{"events"}, Limit: 1}, spell(events[2:], 0))
		sum := spell([]event{{total: total{Tenths: 3 * events[0].Tenths}}}, 0)[0].Tenths
		b.oneRow = merged(one, []map[string]any{{"events": 3, "value": 3 * events[0].Value, "tenths": sum, "first": 0, "last": 9}})
		for range clientQuota + 1 {
			b.spent = append(b.spent, ask(query{Table: metered, Client: "greedy"}, answer{Segments: 1, Rows: 1, Checksum: sumA}))
		}
		reply(b.spent[clientQuota], 429, refusal("over_quota", ""))
		b.spent[clientQuota].Answer.Error = "too many"
		damage(b)
		b.stream.Answer.Results = []json.RawMessage{encoded(b.read)}
		b.mate.Answer.Results = b.stream.Answer.Results
	}
}

// lag has version 3 take the growing segment offline on some servers, which stalled for so long.
func (b *board) lag(lasts float64, online []string, offline ...string) {
	b.Log[1].Put = append(b.Log[1].Put, line{key: key{clicks, "b"}, Partition: new(int64(0)), Rows: 2, Growing: true, Replicas: online, Offline: offline})
	for _, server := range offline {
		b.Stalls = append(b.Stalls, stall{seconds(22-lasts, 22), server})
	}
}

// failOver has x fail a query as ordered, and the growing segment go missing after 100 ms although y has it too.
func (b *board) failOver(timeout int64) {
	x := &exchange{span: b.stream.span, Router: "r", Query: query{Table: clicks, Timeout: timeout, Payload: encoded(order{Serial: 3, Fails: "x"})}}
	b.Answers = append(b.Answers, x)
	reply(x, 503, refusal("incomplete", `"count":1,"segments":[{"segment":"b","reason":"server_failed","server":"x"}]`))
	x.Answer.Error = "some are missing"
}

var dashboardCorruptions = map[string]func(*record){
	"excuse: no retry, with time left":     dashboards(func(b *board) { b.failOver(200) }),
	"streams: a commit loses a row":        dashboards(func(b *board) { b.read[1].From++ }),
	"streams: a commit has a row twice":    dashboards(func(b *board) { b.read[1].From-- }),
	"streams: the first rows are lost":     dashboards(func(b *board) { b.read = b.read[1:] }),
	"streams: rows end before progress":    dashboards(func(b *board) { b.read[1].To-- }),
	"streams: progress is not the least":   dashboards(func(b *board) { b.read[1].Progress-- }),
	"streams: no progress":                 dashboards(func(b *board) { b.stream.Answer.Progress = 0 }),
	"streams: the growing one is not read": dashboards(func(b *board) { b.read, b.stream.Answer.Progress, b.mate.Answer.Progress = b.read[:1], 0, 0 }),
	"laggard: it is read":                  dashboards(func(b *board) { b.Stalls = []stall{{seconds(4, 11), "x"}} }),
	"laggard: a short stall takes it out":  dashboards(func(b *board) { b.lag(0.5, []string{"y"}, "x") }),
	"laggard: the last replica is taken":   dashboards(func(b *board) { b.lag(4, nil, "x", "y") }),
	"shared: rows from before the query":   dashboards(func(b *board) { b.mate.From += 60 * time.Millisecond }),
	"shared: with another query":           dashboards(func(b *board) { b.mate.Query.AllowPartial = true }),
	"ordered: upward":                      dashboards(func(b *board) { b.top.Query.Merge.Order = []string{"first"} }),
	"ordered: past the limit":              dashboards(func(b *board) { b.top.Query.Merge.Limit = 1 }),
	"ordered: short of the limit":          dashboards(func(b *board) { b.top.Query.Merge.Limit = 3 }),
	"ordered: a tie goes the other way":    dashboards(func(b *board) { b.whole.Query.Merge.Limit, b.whole.Answer.Result = 2, b.top.Answer.Result }),
	"ordered: no row":                      dashboards(func(b *board) { b.oneRow.Answer.Result = encoded([]row{}) }),
	"ordered: a row from no input":         dashboards(func(b *board) { b.oneRow.Query.Start, b.oneRow.Query.End = new(int64(20)), nil }),
	"quota: a client gets too much":        dashboards(func(b *board) { *b.spent[clientQuota] = *b.spent[0] }),
	"quota: a client pays for another":     dashboards(func(b *board) { b.spent[clientQuota].Query.Client = "modest" }),
	"quota: it is not refilled":            dashboards(func(b *board) { b.spent[clientQuota].span = seconds(11, 11.1) }),
	"excuse: one hang-up ends another's":   dashboards(func(b *board) { b.stream.HTTP, b.stream.HangUp, b.mate.HTTP = 0, time.Millisecond, 0 }),
	"forward: an older run is joined":      dashboards(func(b *board) { b.mate.Answer.Version = new(int64(1)) }),
	"shared: another's timeout ends it": dashboards(func(b *board) {
		reply(b.top, 503, refusal("incomplete", `"count":1,"segments":[{"segment":"a","reason":"timeout"}]`))
	}),
	"laggard: it is the only successor": dashboards(func(b *board) {
		b.Writes[1].Change.Ops[0] = op{Op: "replace", line: line{key: key{Table: clicks}}, Drop: []string{"b"}, Add: []line{{key: key{Segment: "c"}, Growing: true, Replicas: []string{"z"}}}}
		b.Stalls = []stall{{seconds(19, 23), "z"}}
	}),
	"laggard: it stands in": dashboards(func(b *board) {
		b.Writes[1].Change.Ops[0] = op{Op: "move", line: line{key: key{clicks, "b"}}, From: "x", To: "z"}
		b.Stalls = []stall{{seconds(19, 23), "z"}}
	}),
}

func TestSoundDashboardsPass(t *testing.T) {
	r := sound()
	dashboards(func(b *board) { b.failOver(90) })(r)
	if v := check(r); len(v.violations) > 0 {
		t.Fatal(v.violations)
	}
}
