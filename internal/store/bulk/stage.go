package bulk

import (
	"context"
	"crypto/rand"
	"slices"

	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/stage"
	"github.com/tidemark/tidemark/placement"
)

var errStageLost = refusal.New(refusal.Busy, "what was staged has been given up: another import or revert took over a table, or one of its servers was retired")

// begin starts the next generations of some tables. It resumes those that were
// begun for the same work, and takes over any others.
func (j *Job) begin(ctx context.Context, tables []string, work string) error {
	j.order = stage.Order{Token: rand.Text(), Tables: tables, Job: string(j.name), Work: work, Whole: true}
	_, head := j.History.Head()
	_, err := j.send(ctx, part{preparedOn: head.Version(), stage: j.step(stage.Begin)})
	return err
}

// step returns the order for one step of the stage that was begun.
func (j *Job) step(step stage.Step) *stage.Order {
	order := j.order
	order.Step = step
	if step == stage.Fill {
		order.Tables = nil // Its ops name them.
	}
	return &order
}

// spoilt reports whether a writer has changed data in a stage that had to be whole.
func (j *Job) spoilt(head *placement.Snapshot) bool {
	return slices.ContainsFunc(j.order.Tables, func(table string) bool {
		staged := head.Staged(table)
		return j.order.Owns(staged) && j.order.Spoilt(staged)
	})
}

// lostStage reports whether the job can no longer switch to what it has staged.
func (j *Job) lostStage(ctx context.Context) bool {
	if j.Sync(ctx) != nil {
		return false
	}
	_, head := j.History.Head()
	return slices.ContainsFunc(j.order.Tables, func(table string) bool { return !j.order.Owns(head.Staged(table)) })
}
