package bulk

import (
	"fmt"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/internal/strictjson"
	"github.com/tidemark/tidemark/placement"
)

// A file's base is the version that it was made from. An import is refused if it would undo a change of
// data that came after its base. It leaves alone the moves that came after it, and the segments that were merely added.
//
// The store need not know whether a run is a file's first. What an earlier run committed is as
// the file has it, so the next has nothing to do there, and undoes nothing.

// noteBase keeps the base that a line gives its table.
func (c *checker) noteBase(line *judged) error {
	base := line.Base
	switch {
	case c.options.Base != 0:
		base = c.options.Base
	case base == 0, base > c.head.Version(), line.Store != "" && line.Store != c.job.Identity:
		return nil // Another store's versions say nothing of this one's.
	}
	if earlier, given := c.bases[line.Table]; given && earlier != base {
		return fmt.Errorf("an earlier line gives table %q base %d, and this one %d; make all of a table's lines from one export", line.Table, earlier, base)
	}
	c.bases[line.Table] = base
	return nil
}

// checkTable refuses to change the data of a table that has been dropped since its base, or of which
// too little is known. To add a segment undoes no add, so that needs less than to take one.
func (c *checker) checkTable(table string, takes bool) error {
	base := c.bases[table]
	if _, logged := c.since.bases[table]; logged {
		if version := c.since.dropped[table]; version != 0 {
			return c.wouldUndo(premise.Table(table), version, base)
		}
		return nil
	}
	data := premise.DataOf(c.head, table)
	switch {
	case data.Changed() <= base, data.Taken <= base && !takes, c.since.onlyAdded[table]:
		return nil
	case base != 0:
		return refusal.New(refusal.Changed, "the file's base, %d, is older than the log, and the data of table %q may have changed as late as version %d, "+
			"which the import could undo. %s", base, table, data.Changed(), c.advice())
	case isNew(c.head.Table(table)) && premise.LastDropped(c.head, table) == 0:
		return nil
	}
	return c.needsBase(table)
}

// checkSegment refuses to change the data under a name, or what is said of it, if that has changed since the base.
func (c *checker) checkSegment(ref history.Ref) error {
	old, exists := c.head.Table(ref.Table).Lookup(ref.Name)
	if old.Content == client.StandIn {
		return nil
	}
	if err := c.checkTable(ref.Table, exists); err != nil {
		return err
	}
	if version := c.since.fates[ref].changed; version != 0 {
		return c.wouldUndo(premise.Segment(ref.Table, ref.Name), version, c.bases[ref.Table])
	}
	return nil
}

const noteNoMoves = "the file's base is older than the log, so no segment whose data stays was moved"

// rebase judges a line that differs from the head, and takes out of it the servers that it merely repeats from the base.
// It reports whether the line must be left alone, since all that it would do is undo a later choice of servers.
func (c *checker) rebase(line *judged) (kept bool, _ error) {
	ref := history.Ref{Table: line.Table, Name: line.Name}
	fate := c.since.fates[ref]
	bare := *line
	bare.Replicas, bare.Offline, bare.SwitchedOff = nil, nil, false
	bare.compare(c.head)
	_, logged := c.since.bases[line.Table]
	// Without the log, any other choice of servers may be a later writer's.
	mayUndoMove := !logged && line.loaded && !bare.unchanged && !line.LeavesServers()
	if mayUndoMove {
		c.counts.Note = noteNoMoves
	}
	if mayUndoMove || fate.hadServersOf(&line.Line) {
		*line = bare
		line.text = strictjson.Without(line.text, "replicas", "offline", "switched_off")
	}
	switch onlyMoves := bare.unchanged; {
	case !onlyMoves:
		return false, c.checkSegment(ref)
	case line.unchanged:
		return false, nil
	case c.bases[line.Table] == 0:
		return false, c.needsBase(line.Table)
	case !logged:
		c.counts.Note = noteNoMoves
		return true, nil
	}
	return fate.moved || fate.changed != 0, nil
}

// isNew reports whether a table is yet to be made, or has only been made ready for an import.
func isNew(table *placement.Table) bool {
	if table.Len() != 1 {
		return table == nil
	}
	for s := range table.All() {
		if s.Content != client.StandIn {
			return false
		}
	}
	return true
}

func (c *checker) wouldUndo(subject premise.Subject, version, base uint64) error {
	return refusal.New(refusal.Changed, "%v changed in version %d, after the file's base, %d, and the import would undo that. %s", subject, version, base, c.advice())
}

func (c *checker) advice() string {
	return fmt.Sprintf("Nothing was changed. Make the file again, from the data as it is now. To roll back on purpose, give the present version as the base: --base %d, or base=%[1]d", c.head.Version())
}

func (c *checker) needsBase(table string) error {
	return refusal.New(refusal.Changed, "the file does not say which of this store's versions it was made from, so it could undo a later change of table %q. Nothing was changed. "+
		"Note the store's version before you make the file, and give that as --base VERSION, or base=VERSION. It is %d now", table, c.head.Version())
}
