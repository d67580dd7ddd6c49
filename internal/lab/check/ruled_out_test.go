package check_test

import (
	"math"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/stub/timed"
)

func TestAnAnswerMustAccountForWhatItRulesOut(t *testing.T) {
	segments := map[string]timed.Segment{"a": {Name: "a", End: 10, Rows: 1}, "b": {Name: "b", Start: 10, End: 20, Rows: 20}, "c": {Name: "c", Start: 20, End: 30, Rows: 300}}
	least, most := segments["b"].Values()
	newest, many, oldest := timed.Ask{Limit: 5}, timed.Ask{Limit: 310}, timed.Ask{Limit: 1, Oldest: true}
	onlyB := timed.Ask{Limit: 5, Values: &[2]int64{least, most}}
	from := func(start int64, count int) client.RuledOut { return client.RuledOut{ByOrder: count, Start: &start} }
	for name, c := range map[string]struct {
		right bool
		asked timed.Ask
		read  []string
		out   client.RuledOut
	}{
		"nothing is ruled out":           {true, newest, []string{"a", "b", "c"}, client.RuledOut{}},
		"the newest":                     {true, newest, []string{"c"}, from(20, 2)},
		"the oldest":                     {true, oldest, []string{"a"}, client.RuledOut{ByOrder: 2, End: new(int64(10))}},
		"by bounds":                      {true, onlyB, []string{"b"}, client.RuledOut{ByBounds: 2}},
		"only some have been measured":   {true, onlyB, []string{"a", "b"}, client.RuledOut{ByBounds: 1}},
		"it stops in silence":            {false, newest, []string{"c"}, client.RuledOut{}},
		"it miscounts":                   {false, newest, []string{"c"}, from(20, 1)},
		"it stops with too few rows":     {false, many, []string{"c"}, from(20, 2)},
		"it skips one in its range":      {false, newest, []string{"c"}, from(19, 1)},
		"its last row is out of range":   {false, timed.Ask{Limit: 200}, []string{"c"}, from(29, 2)},
		"it stops at the wrong end":      {false, oldest, []string{"c"}, from(20, 2)},
		"it rules out a match":           {false, onlyB, nil, client.RuledOut{ByBounds: 3}},
		"it reads the wrong one":         {false, onlyB, []string{"a"}, client.RuledOut{ByBounds: 2}},
		"one is neither read nor ruled":  {false, onlyB, []string{"b"}, client.RuledOut{ByBounds: 1}},
		"it has no condition to rule by": {false, newest, []string{"b", "c"}, client.RuledOut{ByBounds: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			var read []timed.Segment
			for _, name := range c.read {
				read = append(read, segments[name])
			}
			x := answer(5, 11, c.read...)
			x.Query, x.Answer.RuledOut = c.asked.Query("t"), c.out
			x.Answer.Result = timed.JSON(c.asked.Rows(read, math.MinInt64, math.MaxInt64))
			s := sound()
			s.ask(x)
			if report := s.check(t); c.right != (report.ByRule[check.Covers]+report.ByRule[check.Needless] == 0) {
				t.Errorf("violations: %v", report.Examples)
			}
		})
	}
}

func TestARefusalThatRulesSegmentsOutMustAccountForTheRest(t *testing.T) {
	least, most := timed.Segment{Name: "b", Start: 10, End: 20, Rows: 20}.Values()
	for ruledOut, right := range map[int]bool{1: false, 2: true} {
		x := lacking(answer(5, 11), "b")
		x.Query = timed.Ask{Limit: 5, Values: &[2]int64{least, most}}.Query("t")
		x.HTTP, x.Answer.Status, x.Answer.RuledOut.ByBounds = 503, client.Refused, ruledOut
		s := sound()
		s.ask(x)
		if report := s.check(t); right != (report.ByRule[check.Needless] == 0) {
			t.Errorf("with %d ruled out, the violations are %v", ruledOut, report.Examples)
		}
	}
}

// Neither a nor c can meet the condition, and only c has been measured.
func TestAnAnswerOnAPartlyMeasuredTableIsHeldToEveryRule(t *testing.T) {
	b := timed.Segment{Name: "b", Start: 10, End: 20, Rows: 20}
	least, most := b.Values()
	asked := timed.Ask{Limit: 5, Values: &[2]int64{least, most}}
	pruned := func(plan map[string][]string, read ...string) recording.Exchange {
		x := answer(5, 11, read...)
		x.Query, x.Answer.RuledOut.ByBounds, x.Answer.Plan = asked.Query("t"), 1, plan
		x.Query.AllowPartial = true
		x.Answer.Result = timed.JSON(asked.Rows([]timed.Segment{b}, math.MinInt64, math.MaxInt64))
		return x
	}
	edited := func(x recording.Exchange, edit func(*client.Answer)) recording.Exchange {
		edit(&x.Answer)
		return x
	}
	plan := map[string][]string{"y": {"a", "b"}}
	for name, c := range map[string]struct {
		right bool
		recording.Exchange
	}{
		"complete":                     {true, pruned(plan, "a", "b")},
		"partial":                      {true, lacking(pruned(plan, "b"), "a")},
		"partial, with no plan":        {true, lacking(pruned(nil, "b"), "c")},
		"a route":                      {true, routed(pruned(nil), plan)},
		"a route leaves out the match": {false, routed(pruned(nil), map[string][]string{"y": {"a"}})},
		"one is counted twice":         {false, pruned(plan, "b", "b")},
		"it asks no replica":           {false, pruned(map[string][]string{"nobody": {"a", "b"}}, "a", "b")},
		"it lacks a stranger":          {false, lacking(pruned(nil, "b"), "z")},
		"complete, yet it lacks one":   {false, edited(lacking(pruned(nil, "b"), "a"), func(a *client.Answer) { a.Status = client.Complete })},
		"partial, and it loses rows":   {false, edited(lacking(pruned(plan, "b"), "a"), func(a *client.Answer) { a.Result = timed.JSON(nil) })},
		"its rows cannot be read":      {false, edited(pruned(plan, "a", "b"), func(a *client.Answer) { a.Result = nil })},
	} {
		t.Run(name, func(t *testing.T) {
			s := sound()
			s.ask(c.Exchange)
			if report := s.check(t); c.right != (report.ByRule[check.Covers]+report.ByRule[check.Needless]+report.ByRule[check.Replica] == 0) {
				t.Errorf("violations: %v", report.Examples)
			}
		})
	}
}
