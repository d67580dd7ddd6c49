package traffic

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/test/sim/model"
)

const (
	rowEvery    = 700 * time.Millisecond
	streamLasts = 10 * time.Minute
)

// NewStream returns the growing data of a stream that starts now.
func (w *Writer) NewStream(table, name string) *model.Data {
	return w.model.Grow(table, name, w.streamRows(table))
}

func (w *Writer) streamRows(table string) (rows []*model.Row) {
	for age := rowEvery; age < streamLasts; age += rowEvery {
		at := time.Now().Add(age)
		rows = append(rows, w.model.NewStreamRow(table, at.UnixMilli(), at))
	}
	return rows
}

// Cut splits growing data into a file of the rows that entered before a time, and a successor.
func (w *Writer) Cut(old *model.Data, at time.Time) (sealed, next *model.Data) {
	n := slices.IndexFunc(old.Rows, func(row *model.Row) bool { return !row.Entered.Before(at) })
	return w.model.Seal(old.Table, w.newName(), old.Rows[:n]), w.model.Grow(old.Table, w.newName(), old.Rows[n:])
}

// Commit prepares a change whose first op replaces growing data, and has the model check that the successor has read as far.
func (w *Writer) Commit(old *model.Data, change client.Change) Request {
	sent, send := time.Now(), w.Change(model.Intent{}, change)
	checked := false
	return func() (uint64, error) {
		version, err := send()
		if err == nil && !checked {
			for _, line := range change.Ops[0].Add {
				if line.Growing {
					w.model.Succeed(old, w.model.Open(line.URI), sent)
				}
			}
		}
		checked = true // By the time of a repeat, the successor may rightly have gone.
		return version, err
	}
}
