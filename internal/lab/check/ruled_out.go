package check

import (
	"encoding/json"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/model"
	"github.com/tidemark/tidemark/internal/lab/stub/timed"
)

// An answer may rule out segments that match its query. This file checks that it counts them
// rightly and that none could have mattered. The other rules then hold it to the rest.

// checkOrder checks what an answer ruled out by order, and leaves the exchange with the narrower query that it answers.
func (j *judge) checkOrder() {
	q, a := j.x.Query, &j.x.Answer
	var payload timed.Payload
	if j.s.outcome < partial || q.TimeColumn == "" && len(q.Where) == 0 && a.RuledOut == (client.RuledOut{}) {
		return
	}
	var rows []timed.Row
	understood := !j.x.Route && q.Merge != nil && json.Unmarshal(q.Payload, &payload) == nil && payload.Timed != nil
	if understood && json.Unmarshal(a.Result, &rows) != nil {
		j.complain(Needless, "its result %.100q is not timed rows", a.Result)
	}
	all := j.matchesOf(q)
	if understood && len(a.Halves) == 0 {
		j.checkTimedRows(*payload.Timed, all, rows)
	}
	out := a.RuledOut
	j.judged[Needless] += min(out.Count(), 1)
	if out.ByOrder == 0 && out.Start == nil && out.End == nil {
		return
	}
	switch {
	case q.TimeColumn == "" || !understood || len(rows) == 0 || len(rows) != payload.Timed.Limit:
		j.complain(Needless, "it stopped early with %d rows, for %s", len(rows), describe(q))
	case payload.Timed.Oldest && out.Start == nil && out.End != nil && rows[len(rows)-1].Time < *out.End:
		q.End = out.End
	case !payload.Timed.Oldest && out.End == nil && out.Start != nil && rows[len(rows)-1].Time >= *out.Start:
		q.Start = out.Start
	default:
		j.complain(Needless, "its last row is at %d, which an unread segment could reach", rows[len(rows)-1].Time)
	}
	if unread := len(all) - len(j.matchesOf(q)); unread != out.ByOrder {
		j.complain(Needless, "%d segments are ruled out by order, but %d are outside %s", out.ByOrder, unread, describe(q))
	}
	narrowed := *j.x
	narrowed.Query = q
	j.x = &narrowed
}

func (j *judge) matchesOf(q client.Query) (matches []*model.Match) {
	parts, _, _ := j.model.Resolve(q, j.s.version) // selectMatches reports the error.
	for _, part := range parts {
		matches = j.model.Select(matches, part, j.s.version)
	}
	return matches
}

func timedOf(m *model.Match) timed.Segment {
	return timed.Segment{Name: m.Segment.Name, Start: m.Start, End: m.End, Rows: m.Rows}
}

// checkTimedRows compares an answer's rows with those of every match that it does not lack, ruled out or not.
func (j *judge) checkTimedRows(asked timed.Ask, all []*model.Match, got []timed.Row) {
	lacking, unnamed := j.namedMissing()
	if unnamed > 0 {
		return
	}
	var segments []timed.Segment
	for _, m := range all {
		if !lacking[m.Segment] {
			segments = append(segments, timedOf(m))
		}
	}
	within := rangeOf(j.x.Query.Start, j.x.Query.End)
	if want := asked.Rows(segments, int64(within.from), int64(within.to)+1); !slices.Equal(got, want) {
		j.complain(Needless, "its %d rows are not the %d that all the matches give, for %s", len(got), len(want), describe(j.x.Query))
	}
}

// namedMissing returns the segments that the answer names as missing, and counts the others that it lacks.
func (j *judge) namedMissing() (named map[*model.Segment]bool, unnamed int) {
	named = map[*model.Segment]bool{}
	missing := j.x.Answer.Missing
	if missing == nil {
		return named, 0
	}
	for _, s := range missing.Segments {
		named[j.missingSegment(s)] = true
	}
	return named, missing.Count - len(missing.Segments)
}

// checkBounds takes from the matches as many as were ruled out by their bounds. Each must be unable to meet a condition, and
// be neither planned nor missing. While a table is partly measured there can be more of those. It then cannot tell which, and returns false.
func (j *judge) checkBounds() (certain bool) {
	left := j.x.Answer.RuledOut.ByBounds
	if left == 0 {
		return true
	}
	kept, unnamed := j.namedMissing()
	// checkContent adds up only the answers that were served.
	if accounted := j.x.Answer.Segments + left + len(kept) + unnamed; j.s.outcome < partial && !j.x.Route && accounted != len(j.matches) {
		j.complain(Needless, "the refusal accounts for %d of %d matches, for %s", accounted, len(j.matches), describe(j.x.Query))
	}
	for p := range j.plan() {
		kept[p.segment] = true
	}
	j.matches = slices.DeleteFunc(j.matches, func(m *model.Match) bool {
		if kept[m.Segment] || mayMeet(m, j.x.Query.Where) {
			return false
		}
		left--
		return left >= 0
	})
	if left > 0 {
		j.complain(Needless, "it rules out %d segments too many by their bounds, for %s", left, describe(j.x.Query))
	}
	return left >= 0
}

func mayMeet(m *model.Match, where []client.Condition) bool {
	least, most := timedOf(m).Values()
	return m.Growing || !slices.ContainsFunc(where, func(c client.Condition) bool {
		from, hasFrom := c.Min.(float64)
		to, hasTo := c.Max.(float64)
		return c.Column == timed.Column && (hasFrom && float64(most) < from || hasTo && float64(least) > to)
	})
}
