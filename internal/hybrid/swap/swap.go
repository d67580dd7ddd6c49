// Package swap builds the changes by which a hybrid table's rows are read from other segments, in one version.
//
// No range shows that two segments have the same rows. So a segment that gives way is never dropped:
// it moves to a side table, which has no retention, until the operator drops that.
//
//	history  ██████          ──swap──▶  history  ██████▓▓▓▓
//	live           ████████             live               ████
//	built apart    ▓▓▓▓                 side           ████
package swap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/plan"
)

// Swap replaces all that a hybrid table has of a period by history that was built apart.
type Swap struct {
	Terms
	Period Period
	// The new history is all of the table From, which goes, or else Lines.
	From  string
	Lines []client.Segment
	// FewerRows says that queries may lose the rows of the period that the new history lacks.
	FewerRows bool
}

// Change reads the store, and returns the change that makes the swap, or says what is in its way.
func (s Swap) Change(ctx context.Context, store *client.Store) (*Draft, error) {
	return afresh(ctx, store, s.draft)
}

func (s Swap) draft(ctx context.Context, store *client.Store) (*Draft, error) {
	if s.Period.Start >= s.Period.End {
		return nil, errors.New("the period must start before it ends")
	}
	d, err := s.begin(ctx, store)
	if err != nil {
		return nil, err
	}
	if plan.IsUnconverted(d.whole) {
		return nil, fmt.Errorf("hybrid table %q has a boundary: run `tidemark table convert` first", s.Table)
	}
	if err := cmp.Or(d.history.checkNotSynced(), d.live.checkNotSynced(), d.keep(d.live)); err != nil {
		return nil, err
	}
	built, err := s.built(ctx, d)
	if err != nil {
		return nil, err
	}
	live, old := d.take(d.live, s.Period), d.take(d.history, s.Period)
	d.checkTimesOf(live, built)
	if err := d.checkStreams(ctx, false); err != nil {
		return nil, err
	}
	if err := d.obstacles("If a segment of the live half shares no row with the new history"); err != nil {
		return nil, err
	}
	if err := checkCounts(slices.Concat(live, old), built); err != nil && !s.FewerRows {
		return nil, err
	}

	d.setAside(d.history, old)
	d.setAside(d.live, live)
	d.drop(live)
	d.historyGains.Settings[hybrid.SettingSwapped] = d.swapped(s.Period)
	d.bring(built, old)
	if s.From != "" {
		d.add(client.Op{Op: client.OpDropTable, Segment: client.Segment{Table: s.From}})
	}
	return d, d.end(ctx)
}

// built returns the new history, and gives the history what it needs of the settings of the table that has it.
func (s Swap) built(ctx context.Context, d *Draft) (lines []client.Segment, err error) {
	if lines = s.Lines; s.From != "" {
		if lines, err = d.readSource(ctx, s.From); err != nil {
			return nil, err
		}
	}
	if len(lines) == 0 {
		return nil, errors.New("the new history has no segment")
	}
	for _, line := range lines {
		switch {
		case s.From == "" && line.Table != d.history.name:
			return nil, fmt.Errorf("new segment %q is of table %q, and the history is %q", line.Name, line.Table, d.history.name)
		case line.Growing:
			return nil, fmt.Errorf("new segment %q is growing: commit it first", line.Name)
		case !s.Period.has(periodOf(line)):
			return nil, fmt.Errorf("new segment %q, %v, is not within the period: leave it out, give it a range, or widen the period", line.Name, periodOf(line))
		}
	}
	return lines, nil
}

// bring replaces the history's old segments by new ones. One whose name another has gets the version after it.
func (d *Draft) bring(lines, old []client.Segment) {
	replace := client.Op{Op: client.OpReplace, Segment: client.Segment{Table: d.history.name}, UnchangedSince: &d.version}
	taken := map[string]bool{}
	for _, s := range d.history.segments {
		taken[s.Name] = true
	}
	for _, s := range old {
		replace.Drop = append(replace.Drop, s.Name)
		delete(taken, s.Name)
	}
	for _, line := range lines {
		if taken[line.Name] && line.Table != d.history.name { // A writer's own line keeps its name, and the store refuses it.
			line.Name = fmt.Sprint(line.Name, "@", d.version)
		}
		line.Table = ""
		replace.Add = append(replace.Add, line)
	}
	d.Added = len(lines)
	d.add(replace, d.historyGains)
}
