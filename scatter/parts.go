package scatter

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Half is the part of a query on a hybrid table that one of its two tables answers.
type Half struct {
	Table      string
	Start, End int64
}

// part is what some of a query's requests have in common: all of them, unless the table
// is hybrid. A call belongs to one part, and so do the retries and hedges under it.
type part struct {
	Half
	name     string // in a MissingSegment: its table, or empty unless the query's is hybrid
	strict   bool
	unplaced []plan.Missing
}

// addPart keeps the first plan of one part, and queues its requests if send is set.
func (r *Run[R]) addPart(half Half, name string, p *plan.Plan, send bool) {
	r.parts = append(r.parts, part{half, name, p.Strict, slices.Clone(p.Missing)})
	if !send {
		return
	}
	added := r.assign(none, First, p)
	for i := len(r.tree.calls) - added; i < len(r.tree.calls); i++ {
		r.tree.calls[i].part = uint8(len(r.parts) - 1)
	}
}

// Halves yields the tables and ranges that a query on a hybrid table was planned as,
// history first. It yields nothing for any other table.
func (r *Run[R]) Halves() iter.Seq[Half] {
	return func(yield func(Half) bool) {
		for _, part := range r.parts {
			if part.name == "" || !yield(part.Half) {
				return
			}
		}
	}
}

// refuseTable refuses a query whose table, or a half of it, the snapshot does not hold.
func (r *Run[R]) refuseTable(snapshot *placement.Snapshot, err error) {
	half, ofHalf := errors.AsType[*plan.HalfError](err)
	switch {
	case ofHalf && snapshot.Follows(half.Table):
		r.refusal, r.message = UnknownTable, half.Error()
	case ofHalf:
		r.refusal = NotFollowed
		r.message = fmt.Sprintf("this router does not follow table %q, which is a half of hybrid table %q", half.Table, half.Hybrid)
	case snapshot.Follows(r.query.Table):
		r.refusal = UnknownTable
	default:
		r.refusal = NotFollowed
	}
}

// retryView returns the version of a Retry, with every table that the query reads.
func (r *Run[R]) retryView() (View, Reason) {
	q := &r.query
	view, refusal := earlier(r.c.source, q.Retry.Version, r.limit > 0, q.Table)
	if refusal != "" {
		return nil, refusal
	}
	// Only that version can say which tables the name covered then.
	if history, live, hybrid := plan.HalvesOf(view.Snapshot().Table(q.Table).Settings()); hybrid {
		return earlier(r.c.source, q.Retry.Version, r.limit > 0, q.Table, history, live)
	}
	return view, ""
}
