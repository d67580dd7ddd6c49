package check

import (
	"slices"

	"github.com/tidemark/tidemark/test/sim/model"
)

// copies finds the partings that cost a row which was wanted.
func (j *judge) copies() {
	for _, p := range j.Partings {
		lost := slices.DeleteFunc(slices.Clone(p.Rows), func(row *model.Row) bool { return !j.wanted(row, p) || j.discarded(row, p) })
		if len(lost) == 0 {
			continue
		}
		kind := LastCopy
		if p.Elsewhere {
			kind = LastServedCopy
		}
		j.report(kind, lost[0].Table, "%s at %s gave up %v on %s, with %v", p.How, model.Clock(p.To), p.Copy.Data, p.Copy.Server, lost)
	}
}

// wanted reports whether a row was surely in its table for all the time in which the store decided.
func (j *judge) wanted(row *model.Row, p model.Parting) bool {
	effects := j.effects[row]
	mayBeDeletedAfter := func(version uint64) bool {
		return slices.ContainsFunc(effects, func(e *effect) bool { return !e.present && !e.Sent.After(p.To) && e.By > version })
	}
	if !row.Entered.IsZero() && !mayBeDeletedAfter(0) {
		return true
	}
	return slices.ContainsFunc(effects, func(e *effect) bool {
		return e.present && e.Outcome == model.Done && e.Heard.Before(p.From) && !mayBeDeletedAfter(e.After)
	})
}

// discarded reports whether a writer had told the copy's table to do without the row.
func (j *judge) discarded(row *model.Row, p model.Parting) bool {
	return slices.ContainsFunc(j.Writes, func(w *model.Write) bool {
		return w.Outcome != model.Refused && !w.Sent.After(p.To) && slices.ContainsFunc(w.Discards, func(d *model.Data) bool {
			return d.Table == p.Copy.Data.Table && slices.Contains(d.Rows, row)
		})
	})
}
