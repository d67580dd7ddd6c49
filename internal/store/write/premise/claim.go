package premise

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/placement"
)

// Claim is something that a change needs of a time range of a table, from a version up to its own.
type Claim struct {
	Need       Need
	Table      string
	Start, End int64
	Since      uint64
	// OfRebuild says that Since is an unchanged_since, and not an if_version.
	OfRebuild bool
	// Growing names the growing segments that count. No other does: they have no range, and each commit of a stream changes two.
	Growing []string
	// Resembles is for [NotReloaded]. It reports whether a segment may have rows that the change brings back.
	Resembles func(*placement.Segment) bool
	// Shares, if set, narrows [NotRebuilt]. It reports whether a segment may share rows with one that the change brings.
	Shares func(*placement.Segment) bool
	// ReturnsTo is the table that gets those rows. Each half of a hybrid table has its own claim on both.
	ReturnsTo string
}

// Need is what a [Claim] asks for.
type Need uint8

// The needs, each with the write that has it.
const (
	// Unchanged is a guarded rebuild's: no data has come, gone or changed.
	Unchanged Need = iota
	// NotRebuilt is a new segment's: no guarded rebuild has committed, which may have read its rows.
	NotRebuilt
	// NotReloaded is that of a drop's revert: nothing like the dropped data has come.
	NotReloaded
	// NoneGained is a guarded backfill's, of the live half: no data has come.
	NoneGained
)

func (c *Claim) holds(segment *placement.Segment) bool {
	switch {
	case segment == nil:
		return false
	case segment.Growing:
		return slices.Contains(c.Growing, segment.Name)
	}
	return segment.Start < c.End && c.Start < segment.End && (c.Shares == nil || c.Shares(segment))
}

func (c *Claim) brokenBy(e Edit) bool {
	if e.Table != c.Table || e.SameData() && e.Before.Start == e.After.Start && e.Before.End == e.After.End && e.Before.Partition == e.After.Partition {
		return false
	}
	switch c.Need {
	case NoneGained:
		return c.holds(e.After)
	case NotReloaded:
		return e.After != nil && c.Resembles(e.After)
	}
	return c.holds(e.Before) || c.holds(e.After)
}

// check says how a version breaks the claim, if it does.
func (c *Claim) check(step history.Step) error {
	if c.Need == NotRebuilt {
		if rebuilds(step, c) {
			return fmt.Errorf("version %d, which is after %s, rebuilt that time of table %q, and may have these rows already", step.Delta.Version, c.since(), c.Table)
		}
		return nil
	}
	step.Switches = slices.DeleteFunc(slices.Clone(step.Switches), func(w placement.Switch) bool { return w.Table != c.Table })
	for edit := range Edits(step) {
		if c.brokenBy(edit) {
			return fmt.Errorf("%v, which is in its time range, changed in version %d, after %s", Segment(edit.Table, edit.Name), step.Delta.Version, c.since())
		}
	}
	return nil
}

// since names the claim's version as the writer gave it.
func (c *Claim) since() string {
	if c.OfRebuild {
		return fmt.Sprint("unchanged_since ", c.Since)
	}
	return fmt.Sprint("if_version ", c.Since)
}

// lastThreat returns the last version that may break the claim.
func (c *Claim) lastThreat(tip *placement.Snapshot) uint64 {
	if c.Need == NotRebuilt {
		return max(LastRebuild(tip, c.Table), LastPrune(tip, c.Table), LastDropped(tip, c.Table)) // A drop ends the record of rebuilds.
	}
	return DataOf(tip, c.Table).Changed()
}

// ClaimGuard checks a [Claim] against the log. Like a [Guard], it remembers how far it has read.
type ClaimGuard struct {
	Job   Job // That makes the claim, if any.
	claim Claim
	read  uint64
}

// Check says why the claim may not hold at tip, which the history reaches with the recent entries.
func (g *ClaimGuard) Check(c Claim, h *history.History, recent []logentry.Entry, tip *placement.Snapshot) error {
	if c.Since > tip.Version() {
		return fmt.Errorf("%s is ahead of the head, %d", c.since(), tip.Version())
	}
	if g.read < c.Since || c.Start != g.claim.Start || c.End != g.claim.End || !slices.Equal(c.Growing, g.claim.Growing) {
		g.read = c.Since
	}
	if g.claim.Resembles != nil { // Every draft of a change brings back the same data, and the first has read it already.
		c.Resembles = g.claim.Resembles
	}
	g.claim = c
	if c.lastThreat(tip) <= g.read {
		g.read = max(g.read, min(tip.Version(), h.Extent().Head))
		return nil
	}
	entries, head, err := h.Since(g.read)
	if errors.Is(err, history.ErrTrimmed) {
		return fmt.Errorf("%s is older than the log, and table %q has changed since; read its placement again, "+
			"and give that version if the range has the same segments", c.since(), c.Table)
	}
	if err := g.checkEach(entries); err != nil {
		return err
	}
	g.read = max(g.read, head.Version()) // Recent entries may never commit.
	return g.checkEach(recent)
}

func (g *ClaimGuard) checkEach(entries []logentry.Entry) error {
	for _, e := range entries {
		if e.Version <= g.read || !g.Job.Heeds(e) {
			continue
		}
		step, err := history.Decode(e)
		if err == nil {
			err = g.claim.check(step)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
