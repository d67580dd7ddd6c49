package gateway

// A segment's range of times counts rows that a token hides, and segments are skipped by their ranges. So nothing that such a client gets
// may depend on which segments are read. It is told no count of them, and servers show its SQL only the rows in the part's range.

import (
	"cmp"
	"errors"
	"sort"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// reach returns a query's range, widened by the least that makes it reach some segment.
// SQL can fail on a server with no row at all, as on a joined table. So whether any server runs it must not depend on the range.
func reach(s *placement.Snapshot, q plan.Query) (start, end int64) {
	const farthest = 1 << 62
	widened := func(margin int) plan.Query {
		wide := q
		if wide.Start, wide.End = placement.NoStart, placement.NoEnd; margin < farthest {
			wide.Start, wide.End = max(q.Start, placement.NoStart+int64(margin))-int64(margin), min(q.End, placement.NoEnd-int64(margin))+int64(margin)
		}
		return wide
	}
	var planner plan.Planner
	var found plan.Plan
	q.Limit = 1
	reaches := func(margin int) bool {
		err := planner.Plan(s, widened(margin), &found)
		return errors.Is(err, plan.ErrTooLarge) || err == nil && found.Matched > 0
	}
	if !reaches(0) && reaches(farthest) {
		q = widened(sort.Search(farthest, reaches))
	}
	return q.Start, q.End
}

// discreetRefusals stand in for a router's words, which can name or count segments. A name such as tenant=acme/1.parquet holds a value of its rows.
var discreetRefusals = map[string]string{
	Incomplete: "some of the table's segments could not be read",
	Overloaded: "the gateway or its servers have too much work; try again",
	Timeout:    "servers did not finish the statement within its timeout",
	TooLarge:   "the statement reads too much" + readLess,
}

// discreetRefusal is a refused part's, for a client that sees only some of its rows.
func discreetRefusal(answer client.Answer) *Refusal {
	if answer.Reason == Rejected || answer.Reason == OverQuota { // These speak only of its own statement, or of a table's setting.
		return &Refusal{Reason: answer.Reason, Message: answer.Error}
	}
	return &Refusal{Reason: answer.Reason, Message: cmp.Or(discreetRefusals[answer.Reason], "the statement was refused as "+answer.Reason)}
}
