package ops

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
)

// restoreKeptNames has a revert bring back, with each growing segment, the record that its name was kept.
func (p *Premises) restoreKeptNames(d *Draft) error {
	d.keptAgain = nil
	if !p.job.IsRevert() {
		return nil
	}
	for _, key := range d.returningStreams() {
		if err := p.readEndedRecords(); err != nil {
			return refusal.From(err, refusal.Unavailable)
		}
		if p.endedRecords[key] {
			d.keptAgain = append(d.keptAgain, placement.Fact{Key: key, Value: nameIsKept})
		}
	}
	return nil
}

// returningStreams returns, in order, the [factKeptName] of each name that the draft makes a growing segment's.
func (d *Draft) returningStreams() (keys []string) {
	note := func(table string, s *placement.Segment) {
		if !s.Growing {
			return
		}
		if old, _ := d.head.Table(table).Lookup(s.Name); !old.Growing {
			keys = append(keys, factKeptName(table, s.Name))
		}
	}
	for _, s := range d.slots {
		if s.exists && d.change.Stage == nil {
			note(s.table.name, &s.now)
		}
	}
	for _, t := range d.tables {
		if t.switches {
			for s := range t.base.Select(openEnded) {
				note(t.name, &s)
			}
		}
	}
	slices.Sort(keys)
	return keys
}

// readEndedRecords reads, once, which records of kept names and of rebuilds the reverted versions ended.
func (p *Premises) readEndedRecords() error {
	if p.endedRecords != nil {
		return nil
	}
	from, to := p.job.Run()
	entries, _ := p.history.All() // A revert may outlast its range in the log.
	ended := map[string]bool{}
	for _, e := range entries {
		if e.Version < from || e.Version > to {
			continue
		}
		delta, _, err := placement.ScanDelta(e.Delta)
		if err != nil {
			return err
		}
		for _, fact := range delta.Facts {
			// Only the first word on each says how it was before the range.
			if _, seen := ended[fact.Key]; !seen && (strings.HasPrefix(fact.Key, keptNamePrefix) || strings.HasPrefix(fact.Key, premise.RebuiltKey(""))) {
				ended[fact.Key] = fact.Value == ""
			}
		}
	}
	p.endedRecords = ended
	return nil
}
