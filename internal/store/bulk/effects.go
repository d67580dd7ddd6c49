package bulk

import (
	"cmp"
	"fmt"

	"github.com/tidemark/tidemark/internal/bounds"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// A later writer can bring a file's rows, or build on those that it takes, and touch none of its names.

// effect is what an import does to one table.
type effect struct {
	added reach // By new names.
	given reach // By sealed segments, under any names.
	taken reach // From the names that go, or get other data.
	// stream is the name of a growing one among those.
	stream string
	// takenExtent is those segments', and becomes sharesTaken once the file is read.
	takenExtent premise.Extent
	sharesTaken func(*placement.Segment) bool
	// addedExtent and sharesAdded are the same for the sealed segments that have new names.
	addedExtent premise.Extent
	sharesAdded func(*placement.Segment) bool
	// keysHeldTo is the table's scheme when its lines' keys were checked, if any has one.
	keysHeldTo *partition.Scheme
	// exported is the version of this store's that its lines have, or 0. A request's base does not override it.
	exported  uint64
	rollsBack bool // The request's base is later than that.
	foreign   bool // Its lines are another store's.
}

func (e *effect) take(s *placement.Segment) {
	e.taken.extend(s.Start, s.End)
	e.takenExtent.Add(s)
	if s.Growing {
		e.stream = s.Name
	}
}

func (e *effect) add(line *judged) {
	e.added.extend(line.Start, line.End)
	if !line.Growing {
		e.addedExtent.Add(&placement.Segment{Start: line.Start, End: line.End, Partition: line.Partition})
	}
}

// holder returns the name of one of the segments that rebuilds gave, if it may already have rows that the import adds.
func (e *effect) holder(rebuiltInto []placement.Segment) (name string, found bool) {
	return firstName(rebuiltInto, e.sharesAdded)
}

// sharer returns the name of one of the segments that rebuilds took, if it may share rows with one that the import takes.
// Each writer may have left those rows out because the other's segment had them.
func (e *effect) sharer(rebuiltAway []placement.Segment) (name string, found bool) {
	return firstName(rebuiltAway, e.sharesTaken)
}

func firstName(segments []placement.Segment, matches func(*placement.Segment) bool) (name string, found bool) {
	for i := range segments {
		if matches(&segments[i]) {
			return segments[i].Name, true
		}
	}
	return "", false
}

// reach runs from the earliest start to the latest end of some segments.
type reach struct{ start, end int64 }

var nowhere = reach{placement.NoEnd, placement.NoStart}

func (r *reach) extend(start, end int64) { *r = reach{min(r.start, start), max(r.end, end)} }

// noteOrigin starts the effect on a line's table, with where the line is from.
func (c *checker) noteOrigin(line *judged) {
	e := c.effects[line.Table]
	if e == nil {
		e = &effect{added: nowhere, given: nowhere, taken: nowhere}
		c.effects[line.Table] = e
	}
	if line.Store != "" && line.Store != c.job.Identity {
		e.foreign = true
	} else if line.Base != 0 {
		e.exported = min(line.Base, cmp.Or(e.exported, line.Base))
		e.rollsBack = c.options.Base > e.exported
	}
}

// checkEffects judges the whole file against the versions since its base.
func (c *checker) checkEffects() error {
	for _, table := range sortedKeys(c.effects) {
		e := c.effects[table]
		e.sharesTaken = e.takenExtent.Sharing(c.head.Table(table).Settings())
		e.sharesAdded = e.addedExtent.Sharing(c.head.Table(table).Settings())
		if err := c.checkNotRebuilt(table); err != nil {
			return err
		}
		if name, found := e.sharer(c.since.rebuiltAway[table]); found {
			return refusal.New(refusal.Changed, "%v was rebuilt after the file's base, %d, and may have shared rows with a segment that the import replaces or prunes, "+
				"so those could be lost. %s", premise.Segment(table, name), c.bases[table], c.advice())
		}
	}
	return cmp.Or(c.checkBackfills(), c.checkHalves(c.head), c.checkStreams())
}

// checkStreams refuses to commit a SQL stream through a stage. A server checks that a commit's sealed segment has all
// its stream's fields, but only if the change that loads the one also ends the other.
func (c *checker) checkStreams() error {
	seals := false
	for _, e := range c.effects {
		seals = seals || e.given != nowhere
	}
	if c.force || !seals || !c.isStaged() {
		return nil
	}
	for _, table := range sortedKeys(c.effects) {
		if name := c.effects[table].stream; name != "" && bounds.Description(c.head.Table(table).Settings()) != nil {
			return refusal.New(refusal.NeedsForce, "the import ends %v, a SQL stream, and is too large for servers to check that none of its fields is lost: "+
				"commit it first, in a change of its own, and keep its successor in the file; or set force if its rows may go", premise.Segment(table, name))
		}
	}
	return nil
}

// checkNotRebuilt refuses to add a file that a rebuild may have read since the base.
func (c *checker) checkNotRebuilt(table string) error {
	base, holders := c.bases[table], c.since.rebuiltInto[table]
	if _, logged := c.since.bases[table]; !logged {
		holders = premise.RebuiltSince(c.head, table, base)
	}
	switch name, found := c.effects[table].holder(holders); {
	case !found:
		return nil
	case base == 0:
		return c.needsBase(table)
	case name == "":
		return refusal.New(refusal.Changed, "since the file's base, %d, table %q may have been rebuilt at a time in which the import adds rows, "+
			"so it may have those already. %s", base, table, c.advice())
	default:
		return refusal.New(refusal.Changed, "the time of %v was rebuilt after the file's base, %d, so it may already have rows that the import adds. %s",
			premise.Segment(table, name), base, c.advice())
	}
}

// checkRivals judges it again, against the versions up to head.
func (r *importRun) checkRivals(head *placement.Snapshot) error {
	for _, table := range r.declared.halves {
		if subject := premise.Imported(table); r.isAccount && r.job.later.Has(subject) { // See [checker.spares].
			return r.outOfDate(subject)
		}
		if r.isStaged() && r.hasOtherScheme(head, table) { // The sequencer checks the keys of any other import.
			return r.outOfDate(premise.Setting(table, partition.SettingFunction))
		}
		if name, found := r.effects[table].holder(r.job.later.RebuiltInto(table)); found {
			return r.outOfDate(premise.Segment(table, name))
		}
		if name, found := r.effects[table].sharer(r.job.later.RebuiltAway(table)); found {
			return r.outOfDate(premise.Segment(table, name))
		}
	}
	return cmp.Or(r.checkBackfills(head), r.checkSettings(head), r.checkHalves(head))
}

// hasOtherScheme reports whether a writer has given a table a scheme that the file's keys were not held to.
func (im *Import) hasOtherScheme(head *placement.Snapshot, table string) bool {
	heldTo, later := im.effects[table].keysHeldTo, im.job.later
	set := later.Has(premise.Setting(table, partition.SettingFunction)) || later.Has(premise.Setting(table, partition.SettingCount))
	return heldTo != nil && set && layoutOf(head.Table(table).Settings()).Scheme != *heldTo
}

// checkHalves asks for force if the import would leave a hybrid table's halves at odds, in a way that only its file and options show.
func (im *Import) checkHalves(head *placement.Snapshot) error {
	if im.force {
		return nil
	}
	for _, name := range im.declared.hybrids(head) {
		settings := head.Table(name).Settings()
		history, live, _ := plan.HalvesOf(settings)
		if why := cmp.Or(im.predatesJoin(head, name, history, live), im.partsHandover(head, history, live)); why != "" && !plan.IsUnconverted(settings) {
			return refusal.New(refusal.NeedsForce, "hybrid table %q: %s; or set force if that is meant", name, why)
		}
	}
	return nil
}

// predatesJoin says if an export would take a half's data back to when it was not read with the other half.
func (im *Import) predatesJoin(head *placement.Snapshot, whole string, halves ...string) (why string) {
	joined := premise.LastJoin(head, whole)
	for _, half := range halves {
		if e := im.effects[half]; e != nil && e.rollsBack && e.exported < joined && (e.added != nowhere || e.given != nowhere || e.taken != nowhere) {
			return fmt.Sprintf("the export of %q is from before version %d, which joined or converted the halves, so they may share rows that would count twice: "+
				"import a later export", half, joined)
		}
	}
	return ""
}

// partsHandover says if an export would take one half back over a handover, and leave the other.
func (im *Import) partsHandover(head *placement.Snapshot, history, live string) (why string) {
	inHistory, inLive := im.effects[history], im.effects[live]
	lastHandover := min(premise.DataOf(head, history).Changed(), premise.DataOf(head, live).Taken) // At the latest.
	predates := func(e *effect) bool { return e != nil && e.rollsBack && e.exported < lastHandover }
	const advice = "revert the handovers instead, or import an export of both halves with --prune"
	switch {
	case predates(inLive) && (inLive.added != nowhere || inLive.taken != nowhere) && (inHistory == nil || !im.prunes):
		return fmt.Sprintf("%q would get back rows that %q may have taken over since the export, so they would count twice: %s", live, history, advice)
	case predates(inHistory) && inHistory.taken != nowhere && inLive == nil:
		return fmt.Sprintf("%q would give up rows that it may have taken over from %q since the export: %s", history, live, advice)
	}
	return ""
}
