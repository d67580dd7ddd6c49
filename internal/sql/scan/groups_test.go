package scan

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

var someTypes = []Type{TypeOf("BIGINT"), TypeOf("VARCHAR"), TypeOf("TIMESTAMP")}

func columnOf(kind Type, rows int, value func(row int) int) *Column {
	b := NewBuilder(kind, rows)
	for row := range rows {
		if kind.Class == Text {
			b.Add(fmt.Append(nil, "/p", value(row)))
		} else {
			b.Add(binary.LittleEndian.AppendUint64(nil, uint64(value(row))))
		}
	}
	return testkit.Must(b.Column())
}

func someColumns(rows int) (columns []*Column) {
	for _, kind := range someTypes {
		columns = append(columns, columnOf(kind, rows, func(row int) int { return row }))
	}
	return columns
}

func inTurn(take Taker) func() Taker {
	var mu sync.Mutex
	return func() Taker {
		return func(g *Groups) (bool, error) {
			mu.Lock()
			defer mu.Unlock()
			return take(g)
		}
	}
}

func TestAScanStopsAtItsMemoryOrWhenItIsCancelled(t *testing.T) {
	plan, columns := &Plan{Keys: []Key{{Column: 1}}}, someColumns(3000)
	if err := NewGroups(plan, someTypes, 10_000).Scan(t.Context(), columns, 3000); !errors.Is(err, ErrDeclined) {
		t.Errorf("with little memory: %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := NewGroups(plan, someTypes, MostBytes).Scan(ctx, columns, 3000); !errors.Is(err, context.Canceled) {
		t.Errorf("once cancelled: %v", err)
	}
}

// Any client of a router can send a plan, and any server a result.
func FuzzACheckedPlanRunsAndOnlyWholeResultsMerge(f *testing.F) {
	f.Add(`{"where":{"op":"like","column":1,"texts":["%1%"]},"keys":[{"column":1}],"measures":[{"of":"sum"},{"of":"min","column":2}]}`, []byte{1, 1, 0, 0, 0})
	f.Add(`{"where":{"op":"any","tests":[{"op":"in","not":true,"ranges":[[0,9]]}]},"keys":[{"column":2,"width":7,"origin":3,"form":"hour"}]}`, []byte{1, 2, 2, 7})
	f.Add(`{"keys":[{"width":1,"form":"quotient"}],"measures":[{"of":"rows","filter":{"op":"null","column":3}}]}`, []byte{})
	columns := someColumns(1100)
	f.Fuzz(func(t *testing.T, text string, result []byte) {
		plan := new(Plan)
		if json.Unmarshal([]byte(text), plan) != nil || plan.Check(someTypes) != nil {
			return
		}
		groups := NewGroups(plan, someTypes, MostBytes)
		testkit.Check(groups.Scan(t.Context(), columns, 1100))
		whole, again := groups.Append(nil), []byte(nil)
		merge := func(result []byte) error {
			return plan.Merge(t.Context(), someTypes, [][]byte{result}, inTurn(func(g *Groups) (bool, error) {
				again = g.Append(nil)
				return false, nil
			}))
		}
		if err := merge(whole); err != nil || string(again) != string(whole) {
			t.Errorf("the groups changed on their way: %v", err)
		}
		if merge(whole[:len(whole)-1]) == nil {
			t.Error("a result that was cut short was taken")
		}
		_ = merge(result)
	})
}

func TestEachOfManyGroupsIsMergedOnceThoughServersSpillAndRepeatThem(t *testing.T) {
	const rows = 3 * groupsInCache
	plan, columns := &Plan{Keys: []Key{{Column: 1}}, Measures: []Measure{{Function: Sum}}}, someColumns(rows)
	server := NewGroups(plan, someTypes, MostBytes)
	for range 2 {
		testkit.Check(server.Scan(t.Context(), columns, rows))
	}
	result, lots, seen := server.Append(nil), 0, 0
	check := func(g *Groups) (bool, error) {
		for group := range g.Len() {
			if total := g.Totals(group)[0]; total.Count != 4 || fmt.Sprint("/p", total.Low/4) != string(g.Key(group, 0)) {
				return false, fmt.Errorf("%s has %+v", g.Key(group, 0), total)
			}
		}
		lots, seen = lots+1, seen+g.Len()
		return lots%3 == 0, nil
	}
	if err := plan.Merge(t.Context(), someTypes, [][]byte{result, result}, inTurn(check)); err != nil || seen != rows || lots <= mostMergers || server.spiltGroups == 0 {
		t.Errorf("%d groups in %d lots, after %d were spilt: %v", seen, lots, server.spiltGroups, err)
	}
	if err := plan.Merge(t.Context(), someTypes, [][]byte{result, result[:len(result)-1]}, inTurn(check)); !errors.Is(err, ErrDamaged) {
		t.Errorf("a result that was cut short got %v", err)
	}
}

func TestAScanForAFewOfManyGroupsIsDeclinedEarly(t *testing.T) {
	const many = 400_000
	columns := someColumns(many)
	for _, c := range []struct {
		rows          int
		few, declined bool
	}{{many, true, true}, {many, false, false}, {many / 10, true, false}} {
		plan := &Plan{Keys: []Key{{Column: 1}}, WantsFew: c.few}
		if err := NewGroups(plan, someTypes, MostBytes).Scan(t.Context(), columns, c.rows); errors.Is(err, ErrDeclined) != c.declined {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
