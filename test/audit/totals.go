package main

import (
	"encoding/json"
	"fmt"
	"math/big"
	"reflect"
	"slices"
)

// groups are the values that the engine groups by, in the order that a merge must give, each in two spellings.
var groups = [...][2]string{{`null`, `null`}, {`false`, `false`}, {`true`, `true`}, {`-1`, `-1.0`}, {`2`, `2.0`}, {`10`, `1e1`},
	{`"10"`, `"10"`}, {`"2"`, `"\u0032"`}, {`"é"`, `"\u00e9"`}, {`"ｚ"`, `"\uff5a"`}, {`"😀"`, `"\ud83d\ude00"`}}

// merging is how the engine's rows are to be merged.
var merging = &merge{By: []string{"group"}, Sum: []string{"events", "value", "tenths"}, Min: []string{"first"}, Max: []string{"last"}}

// row is one group in a result. Value passes 2^53 and Tenths is a decimal, so floating point would show.
type row struct {
	Group  json.RawMessage `json:"group"`
	Events int64           `json:"events"`
	Value  int64           `json:"value"`
	Tenths json.Number     `json:"tenths"`
	First  int64           `json:"first"`
	Last   int64           `json:"last"`

	Padding string `json:"padding,omitempty"`
}

type total struct{ Events, Value, Tenths, First, Last int64 }

// totals is the answer to the engine's one query, by group.
type totals [len(groups)]total

func (t *total) add(other total) {
	if t.Events == 0 {
		*t = other
		return
	}
	*t = total{t.Events + other.Events, t.Value + other.Value, t.Tenths + other.Tenths, min(t.First, other.First), max(t.Last, other.Last)}
}

// event is one row of a segment, or the sum of a group.
type event struct {
	group int
	total
}

// eventsOf returns a segment's events that lie in a range. It has one at each end, and one between.
func eventsOf(s *segment, start, end *int64) (events []event) {
	if s.Start == nil || s.End == nil {
		return nil
	}
	seed := s.hash + uint64(s.Rows)
	for i, at := range []int64{*s.Start, *s.End - 1, *s.Start + int64(seed%uint64(*s.End-*s.Start))} {
		if (start == nil || *start <= at) && (end == nil || at < *end) {
			events = append(events, event{int((seed/7 + uint64(i)) % uint64(len(groups))), total{1, int64(seed >> 18), int64(seed % 1000), at, at}})
		}
	}
	return events
}

func (t *totals) scan(s *segment, start, end *int64) {
	for _, e := range eventsOf(s, start, end) {
		t[e.group].add(e.total)
	}
}

// events gives the groups in reverse, so that a merge has to sort them.
func (t *totals) events() (events []event) {
	for g, sum := range slices.Backward(t[:]) {
		if sum.Events > 0 {
			events = append(events, event{g, sum})
		}
	}
	return events
}

func (t *totals) rows(spelling int) []row { return spell(t.events(), spelling) }

func spell(events []event, spelling int) []row {
	rows := []row{}
	for _, e := range events {
		tenths := json.Number(fmt.Sprintf("%d.%d", e.Tenths/10, e.Tenths%10))
		rows = append(rows, row{json.RawMessage(groups[e.group][spelling]), e.Events, e.Value, tenths, e.First, e.Last, ""})
	}
	return rows
}

// parseRows puts rows that are not grouped in the first group.
func parseRows(result json.RawMessage, grouped bool) (events []event, err error) {
	var rows []row
	if err := json.Unmarshal(result, &rows); err != nil {
		return nil, err
	}
	for _, r := range rows {
		g := slices.IndexFunc(groups[:], func(spellings [2]string) bool { return !grouped || sameValue([]byte(spellings[0]), r.Group) })
		tenths, ok := new(big.Rat).SetString(string(r.Tenths))
		if g < 0 || !ok || !tenths.Mul(tenths, big.NewRat(10, 1)).IsInt() {
			return nil, fmt.Errorf("no sum of the engine's rows gives %s", brief(r))
		}
		events = append(events, event{g, total{r.Events, r.Value, tenths.Num().Int64(), r.First, r.Last}})
	}
	return events, nil
}

// gather adds one result, and returns its groups in the order given.
func (t *totals) gather(result json.RawMessage) (order []int, err error) {
	events, err := parseRows(result, true)
	for _, e := range events {
		t[e.group].add(e.total)
		order = append(order, e.group)
	}
	return order, err
}

func sameValue(a, b []byte) bool {
	var x, y any
	return json.Unmarshal(a, &x) == nil && json.Unmarshal(b, &y) == nil && reflect.DeepEqual(x, y)
}
