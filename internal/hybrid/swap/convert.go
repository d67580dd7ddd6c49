package swap

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/bounds"
	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Conversion has a table that an earlier release parted by time read whole. It sets aside what
// queries did not read: the live half before the boundary, and the history from it on.
type Conversion struct {
	Terms
	// At, if set, takes the boundary's place. It says that the history has every row before then.
	At *int64
	// TimelessApart says that no row with no time is in both halves.
	TimelessApart bool
}

// Change reads the store, and returns the change that converts the table, or says what is in its way.
func (c Conversion) Change(ctx context.Context, store *client.Store) (*Draft, error) {
	return afresh(ctx, store, c.draft)
}

func (c Conversion) draft(ctx context.Context, store *client.Store) (*Draft, error) {
	d, err := c.begin(ctx, store)
	if err != nil {
		return nil, err
	}
	if !plan.IsUnconverted(d.whole) {
		return nil, fmt.Errorf("hybrid table %q has no boundary, so it needs no conversion", c.Table)
	}
	boundary := plan.Boundary(d.whole)
	cut := boundary
	if c.At != nil {
		cut = *c.At
	}
	if cut < boundary {
		return nil, fmt.Errorf("%q may have dropped rows before the boundary, %s: give no earlier time", d.live.name, date(boundary))
	}

	if err := d.keep(d.history, d.live); err != nil {
		return nil, err
	}

	live, unread := d.take(d.live, Period{placement.NoStart, cut}), d.take(d.history, Period{cut, placement.NoEnd})
	read := slices.DeleteFunc(slices.Clone(live), func(s client.Segment) bool { return periodOf(s).End <= boundary })
	d.checkTimesOf(read, d.history.segments)
	if err := d.history.checkNotSynced(); err != nil && len(unread) > 0 {
		return nil, err
	}
	if err := d.live.checkNotSynced(); err != nil && len(live) > 0 {
		return nil, err
	}
	if err := d.checkStreams(ctx, true); err != nil { // See checkTimeless.
		return nil, err
	}
	if err := d.obstacles("If a segment shares no row with the other half"); err != nil {
		return nil, err
	}
	if err := c.checkTimeless(d); err != nil && len(unread) < len(d.history.segments) && len(live) < len(d.live.segments) {
		return nil, err
	}

	d.setAside(d.history, unread)
	d.setAside(d.live, live)
	d.drop(slices.Concat(unread, live))
	if d.live.settings[plan.SettingRetention] != "" {
		d.add(setting(d.live.name, map[string]string{plan.SettingRetention: ""}))
	}
	if len(unread) < len(d.history.segments) && cut != placement.NoStart {
		d.add(setting(d.history.name, map[string]string{hybrid.SettingSwapped: d.swapped(Period{placement.NoStart, cut})}))
	}
	d.add(setting(c.Table, map[string]string{plan.SettingHandover: string(plan.BySegments), plan.SettingBoundary: ""}))
	return d, d.end(ctx)
}

// checkTimeless asks for what no range shows. In SQL a row with no time may be in any segment. While there is
// a boundary, servers refuse a statement that depends on such rows of both halves. Afterwards they count both.
func (c Conversion) checkTimeless(d *Draft) error {
	column := bounds.OfTable(d.live.settings).Time
	if column == "" || c.TimelessApart {
		return nil
	}
	return fmt.Errorf("nothing was changed, since a row with no time would count twice if both halves have it: look for rows of %q and of %q whose %q IS NULL, "+
		"take any that they share out of one, and then give --timeless-apart", d.history.name, d.live.name, column)
}
