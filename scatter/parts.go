package scatter

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// part is what some of a query's requests have in common: all of them, unless the table
// is hybrid. A call belongs to one part, and so do the retries and hedges under it.
type part struct {
	plan.Half
	table      *placement.Table
	strict     bool
	unplaced   []plan.Missing
	needs      plan.Needs
	partitions []int32 // that are read, if the table has growing segments; none means all
	ruledOut   int     // by their bounds
}

// addPart keeps the first plan of one part, and queues its requests if send is set.
func (r *Run[R]) addPart(half plan.Half, send bool) {
	table := r.snapshot.Table(half.Table)
	r.parts = append(r.parts, part{Half: half, table: table, strict: half.Plan.Strict, unplaced: slices.Clone(half.Plan.Missing), ruledOut: half.Plan.RuledOut})
	if !send {
		return
	}
	part := &r.parts[len(r.parts)-1]
	part.needs = half.Plan.Needs(table)
	if table.HasGrowing() {
		part.partitions = half.Plan.Partitions()
	}
	added := r.assign(none, First, half.Plan)
	for i := len(r.tree.calls) - added; i < len(r.tree.calls); i++ {
		r.tree.calls[i].part = uint8(len(r.parts) - 1)
	}
}

// Halves returns what a query on a hybrid table was planned as, history first, and nil
// for any other table. Their Plans are part of the Scratch.
func (r *Run[R]) Halves() (halves []plan.Half) {
	for _, part := range r.parts {
		if part.Table != r.query.Table {
			halves = append(halves, part.Half)
		}
	}
	return halves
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
