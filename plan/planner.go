package plan

import (
	"fmt"
	"runtime"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// Plan assigns every segment that matches q to a server, or lists it as missing.
func (p *Planner) Plan(s *placement.Snapshot, q Query, out *Plan) error {
	return p.Replan(s, q, nil, nil, out)
}

// Replan is for retries and hedges. It plans only ids, or every match if ids
// is nil, and uses none of the servers in exclude. ids may point into out.
func (p *Planner) Replan(s *placement.Snapshot, q Query, ids []placement.SegmentID, exclude []placement.ServerID, out *Plan) error {
	out.reset()
	table, err := q.resolve(s)
	if err != nil {
		return err
	}
	if _, _, hybrid := HalvesOf(table.Settings()); hybrid {
		return p.planHybrid(s, &q, table, ids, exclude, out)
	}
	return p.planTable(s, &q, table, ids, true, exclude, out)
}

// planTable plans a table that is not hybrid. Unless exact, it passes over the ids that do not match.
func (p *Planner) planTable(s *placement.Snapshot, q *Query, table *placement.Table, ids []placement.SegmentID, exact bool, exclude []placement.ServerID, out *Plan) error {
	filter, err := q.filter(table, &out.partitions)
	if err != nil {
		return err
	}
	filter.IDs = ids
	out.read = append(out.read[:0], filter.Partitions...)
	yield := p.Yield
	if yield == nil {
		yield = runtime.Gosched
	}
	w := &out.work
	w.begin(p, s, q, table, exclude)
	defer w.end()
	w.again, w.packs = ids != nil, ids == nil && p.Kept != nil && p.Kept.packs
	batches := 0
	choose := func(b *placement.Batch) bool {
		if q.Limit > 0 && b.Len()+b.RuledOut() > q.Limit {
			err = ErrTooLarge
			return false
		}
		if batches++; batches > 1 {
			yield()
		}
		w.choose(b)
		return ids == nil || b.Len() < len(ids)
	}
	if !w.retake(p.Kept, ids, choose) {
		table.Scan(filter, &w.batch, choose)
	}
	if err != nil {
		return err
	}
	w.closePartition()
	if q.LimitNeeds && q.Limit > 0 && w.bindsOver(q.Limit) {
		return ErrTooLarge
	}
	if exact && w.batch.Len() < len(ids) {
		if err := checkFound(ids, &w.batch); err != nil {
			return err
		}
	}
	w.gather(out, yield)
	return nil
}

// resolve checks q and finds its table.
func (q *Query) resolve(s *placement.Snapshot) (*placement.Table, error) {
	if q.Start >= q.End && (q.Start != 0 || q.End != 0) {
		return nil, fmt.Errorf("%w: start %d is not before end %d", ErrBadQuery, q.Start, q.End)
	}
	for _, partition := range q.Partitions {
		if partition < 0 {
			return nil, fmt.Errorf("%w: partition %d is negative", ErrBadQuery, partition)
		}
	}
	table := s.Table(q.Table)
	if table == nil {
		return nil, fmt.Errorf("%w %q", ErrUnknownTable, q.Table)
	}
	return table, nil
}

func (q *Query) filter(table *placement.Table, scratch *[]int32) (placement.Filter, error) {
	partitions, err := partitionsToRead(table.Settings(), q.Keys, q.Partitions, scratch)
	return placement.Filter{Start: q.Start, End: q.End, Partitions: partitions, Where: q.Where}, err
}

// checkFound tells an id that was not found from one that was listed twice.
func checkFound(ids []placement.SegmentID, batches ...*placement.Batch) error {
	var found []placement.SegmentID
	for _, b := range batches {
		own := make([]placement.SegmentID, b.Len())
		b.CopyIDs(own, 0)
		found = append(found, own...)
	}
	slices.Sort(found)
	for _, id := range ids {
		if _, ok := slices.BinarySearch(found, id); !ok {
			return fmt.Errorf("%w: id %d", ErrUnknownSegment, id)
		}
	}
	return nil
}
