package bulk

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// declaration is what an import's caller says of the hybrid tables that have a half in its file.
type declaration struct {
	halves      []string // The file's tables.
	wholeBefore *int64
	backfill    bool
}

// ops returns the ops that say so, which go in the version that has the import's data.
func (d declaration) ops(head *placement.Snapshot) (said []client.Op) {
	var names []string
	for _, half := range d.halves {
		names = append(names, hybrid.Over(head, half)...)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		switch bySegments := plan.HandoverOf(head.Table(name).Settings()) == plan.BySegments; {
		case bySegments && d.backfill:
			said = append(said, client.Op{Op: client.OpBackfill, Segment: client.Segment{Table: name}})
		case !bySegments && d.wholeBefore != nil:
			// That the history is whole before one time does not deny that it is whole before a later one.
			from := hybrid.Boundary(head, name)
			op := client.Cover(name, from, max(from, *d.wholeBefore))
			if from == placement.NoStart {
				op.From = ""
			}
			said = append(said, op)
		}
	}
	return said
}

func (d declaration) encoded(head *placement.Snapshot) (said [][]byte) {
	for _, op := range d.ops(head) {
		said = append(said, encode(op))
	}
	return said
}

// declareAlone moves the boundaries of an import that has no data to take its declaration along.
func (r *importRun) declareAlone(ctx context.Context) error {
	if r.data.lines > 0 || r.declared.wholeBefore == nil {
		return nil
	}
	version, err := r.job.prevail(ctx, func() int { return 0 }, func(head *placement.Snapshot) (uint64, error) {
		p := part{preparedOn: head.Version(), force: r.force}
		for _, op := range r.declared.ops(head) {
			if op.From != op.To {
				p.ops = append(p.ops, encode(op))
			}
		}
		if len(p.ops) == 0 {
			return 0, nil
		}
		return r.job.send(ctx, p)
	})
	if err == nil {
		r.countData(version, 0, 0)
	}
	return err
}
