package narrow

// This file is the last step: it merges the servers' groups, and applies HAVING, ORDER BY and LIMIT.

import (
	"cmp"
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// threshold is one condition of a HAVING.
type threshold struct {
	output
	relation relation
	value    syntax.Node
}

// Rows gives the answer, as [split.Plan.Rows] does, unless the query [Query.NeedsFinish]. It may decline.
func (m Merger) Rows(ctx context.Context) (rows duck.Rows, _ error) {
	q := m.Query
	var shares []*share
	err := m.plan.Merge(ctx, m.types, m.results, func() scan.Taker {
		s := q.newShare()
		if shares = append(shares, s); len(q.shape.order) == 0 && q.offset == 0 && q.limit == noLimit {
			return q.declineFailures(s.writeLot)
		}
		return q.declineFailures(s.choose)
	})
	best := make([][]ranked, len(shares))
	for i, s := range shares {
		best[i] = s.best
		err = cmp.Or(err, rows.Append(&s.rows))
	}
	if err != nil {
		return rows, err
	}
	all := slices.Concat(best...)
	if q.sort(all, nil); q.shape.first != nil {
		all = repeated(all, q.offset+q.limit)
	}
	err = shares[0].writeAll(all[min(len(all), q.offset):min(len(all), q.offset+q.limit)])
	err = cmp.Or(err, rows.Append(&shares[0].rows))
	return rows, err
}

// repeated gives each group once for each row that it stands for, up to so many in all.
func repeated(groups []ranked, most int) (rows []ranked) {
	for _, r := range groups {
		for left := r.lot.Totals(r.group)[0].Count; left > 0 && len(rows) < most; left-- {
			rows = append(rows, r)
		}
	}
	return rows
}

// share is what one goroutine has of the answer.
type share struct {
	*Query
	best    []ranked
	trimmed bool // best begins with all the rows that are wanted so far, in order

	rows    duck.Rows
	row     [][]byte
	room    [][40]byte
	touched uint64 // only so that the reads are not compiled away
}

func (q *Query) newShare() *share {
	return &share{Query: q, row: make([][]byte, len(q.shape.items)), room: make([][40]byte, len(q.shape.items))}
}

func (s *share) writeLot(lot *scan.Groups) (kept bool, err error) {
	for group := 0; group < lot.Len() && err == nil; group++ {
		if s.passes(lot, group) {
			err = s.write(lot, group)
		}
	}
	return false, err
}

// writeAll takes groups that may lie all over memory.
func (s *share) writeAll(groups []ranked) error {
	for some := range slices.Chunk(groups, 64) {
		for _, r := range some {
			s.touched += r.lot.Touch(r.group)
		}
		for _, r := range some {
			if err := s.write(r.lot, r.group); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *share) write(lot *scan.Groups, group int) error {
	for i := range s.row {
		var value cell
		s.shape.items[i].read(&value, lot, group)
		var sure bool
		if s.row[i], sure = s.shape.items[i].format(s.room[i][:0], &value, s.shape.zone); !sure {
			return scan.ErrDeclined
		}
	}
	return s.rows.Add(s.row...)
}

// choose keeps the groups that could be among the first. Whenever it has twice too many, it drops the worse half.
func (s *share) choose(lot *scan.Groups) (kept bool, _ error) {
	wanted := s.offset + s.limit
	for group := 0; group < lot.Len() && wanted > 0; group++ {
		r := ranked{lot: lot, group: group}
		if len(s.shape.order) > 0 {
			r.rank = s.shape.order[0].rank(lot, group)
		}
		if s.trimmed && s.compare(r, s.best[wanted-1]) >= 0 || !s.passes(lot, group) {
			continue
		}
		if kept = true; len(s.best) == cap(s.best) {
			s.best = slices.Grow(s.best, max(64, len(s.best)))
		}
		if s.best = append(s.best, r); len(s.best) == 2*wanted+64 {
			s.sort(s.best, nil)
			s.best, s.trimmed = s.best[:wanted], true
		}
	}
	return kept, nil
}

func (q *Query) passes(groups *scan.Groups, group int) bool {
	for i := range q.having {
		t, p := &q.shape.having[i], &q.having[i]
		value, stands := cell{}, less
		t.read(&value, groups, group)
		if order := value.compare(&p.cell); order > 0 {
			stands = greater
		} else if order == 0 && p.exact {
			stands = equal
		}
		if value.isNull || t.relation&stands == 0 && !value.fails {
			return false
		}
	}
	return true
}
