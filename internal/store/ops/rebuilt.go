package ops

import (
	"iter"
	"slices"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Rebuilt data may have the rows of a file that is not listed yet. So each version after which a query reads such data
// records its time as rebuilt, in every table that is read with it. An add then needs to look only at its own table's record.

// noteRebuilds starts the draft's record afresh, with the rebuilds and guarded backfills among its ops.
func (d *Draft) noteRebuilds(head *placement.Snapshot) {
	d.rebuilt = premise.Rebuilds{Version: head.Version() + 1}
	for _, claim := range d.change.sourcedRebuilds(head) {
		d.rebuilt.Add(claim.Start, claim.End, hybrid.ReadWhole(head, claim.Table)...)
	}
}

// noteJoin records when two tables become halves, and gives each the rebuilt times of the other.
func (d *Draft) noteJoin(step hybrid.Step) {
	settings := step.After.Table(step.Table).Settings()
	switch {
	case !hybrid.Joins(step.Before.Table(step.Table).Settings(), settings):
	case plan.HandoverOf(settings) == plan.BySegments:
		history, live, _ := plan.HalvesOf(settings)
		d.rebuilt.Share(step.Before, history, live)
		d.records = append(d.records, premise.JoinFact(step.Table, d.rebuilt.Version))
	case premise.LastJoin(step.Before, step.Table) != 0:
		d.records = append(d.records, premise.JoinFact(step.Table, 0))
	}
}

// noteRevert records the sealed segments that a revert brings back to a rebuilt time, since they may be that rebuild's.
func (p *Premises) noteRevert(d *Draft, tip *placement.Snapshot) error {
	if !p.job.IsRevert() || d.change.fills() {
		return nil
	}
	for _, t := range d.tables {
		returning := d.returning(t)
		if returning == nil {
			continue
		}
		if err := p.readEndedRecords(); err != nil {
			return refusal.From(err, refusal.Unavailable)
		}
		rebuilt := premise.RebuiltIn(tip, t.name)
		if p.endedRecords[premise.RebuiltKey(t.name)] { // The table's drop took the record of which times those were.
			rebuilt = premise.RebuiltThroughout
		}
		if start, end := rebuilt.Within(sealedOf(returning)); start < end {
			d.rebuilt.Add(start, end, hybrid.ReadWhole(tip, t.name)...)
		}
	}
	return nil
}

func sealedOf(segments iter.Seq[placement.Segment]) iter.Seq[placement.Segment] {
	return func(yield func(placement.Segment) bool) {
		for s := range segments {
			if !s.Growing && !yield(s) {
				return
			}
		}
	}
}

// handedOver returns the times at which what the change adds to a table takes the place of segments of its other half.
func (d *Draft) handedOver(table string) hybrid.Times {
	if slices.ContainsFunc(hybrid.Over(d.head, table), d.change.declares) { // A backfill has none of their rows.
		return nil
	}
	return d.droppedBeside(table)
}

// droppedBeside returns the times of the segments that the change drops from a table's other half.
func (d *Draft) droppedBeside(table string) hybrid.Times {
	var spans hybrid.Spans
	for _, half := range hybrid.ReadWhole(d.head, table) {
		if other := d.byName[half]; other != nil && half != table {
			for _, s := range other.slots {
				if s.existed && !s.exists {
					spans = spans.With(&s.before)
				}
			}
		}
	}
	return spans.Times()
}
