package roster

import (
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// editsAHold is about how many segments' edits are applied in one hold of the lock, which is then about 8 ms.
// While links and changes take turns, each hold must first wait a millisecond, until the lock goes by order of arrival.
// With a hold for each version, a busy leader could not publish 1,000 a second. See journal/twenty-million.md.
const editsAHold = 1024

// Step is a committed version: a delta, and the snapshots on either side of it.
type Step struct {
	Before, After *placement.Snapshot
	Delta         *placement.Delta
}

// Applied tells the roster of committed versions. Every member calls it for
// every version, in order, before it releases the version's [Ticket].
func (r *Roster) Applied(steps ...Step) {
	for len(steps) > 0 {
		n := stepsInAHold(steps)
		r.mu.Lock()
		for _, step := range steps[:n] {
			r.apply(step.Before, step.After, step.Delta)
		}
		r.mu.Unlock()
		steps = steps[n:]
	}
}

// stepsInAHold returns at least one.
func stepsInAHold(steps []Step) (n int) {
	for edits := 0; n < len(steps) && edits < editsAHold; n++ {
		d := steps[n].Delta
		edits += 1 + len(d.Servers) + len(d.Retire)
		for i := range d.Tables {
			t := &d.Tables[i]
			if edits += len(t.Put) + len(t.Remove); t.Drop || t.Take {
				edits += editsAHold
			}
		}
	}
	return n
}

func (r *Roster) apply(before, after *placement.Snapshot, d *placement.Delta) {
	r.snapshot = after
	r.finder = nil
	for _, id := range d.Retire {
		if s := r.numbered(id); s != nil {
			r.byID[id] = nil
			s.listed = false
			r.hangUp(s) // If it still runs, it registers afresh.
		}
	}
	for _, record := range d.Servers {
		r.bind(record)
	}
	if slices.Contains(d.Facts, hadEngine) {
		r.dismissStubs()
	}
	r.tablesChanged(before, after, d)
	r.sendOrders()
}
