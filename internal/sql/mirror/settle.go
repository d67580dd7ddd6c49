package mirror

// A job that merges files changes a folder in steps, and between them the folder has rows twice or not at all.
// Little in a folder says that a job is under way. So a state is published only once later listings bear it out, in one of two ways:
//
//   - Nothing at all changes for --settle. If the state is doubtful, that must last for the long wait.
//   - Files keep coming, but none goes or is overwritten for the long wait, both before the state and after it.
//
// Nothing here reads a folder or a clock. journal/settling.md has what no wait can show.

import (
	"time"

	"github.com/tidemark/tidemark/internal/sql/source"
)

// longWait is in units of --settle.
const longWait = 10

// activity is what an unbroken run of a folder's listings has shown.
type activity struct {
	last *listing
	// first is the earliest listing, changed the latest that differed from the one before it,
	// and lost the latest, if any, in which a file that had been read was gone or overwritten.
	first, changed, lost *listing
	// example names what changed last.
	example string
}

// observe takes the next listing. wasRead picks out the files that were whole: one that was still being written may grow.
func (a *activity) observe(next *listing, wasRead func(source.Entry) bool) {
	if a.last == nil {
		a.first, a.changed = next, next
	} else if name, found := next.lostSince(a.last, wasRead); found {
		a.changed, a.lost, a.example = next, next, name
	} else if name, found := next.differenceFrom(a.last); found {
		a.changed, a.example = next, name
	}
	a.last = next
}

// effect is what publishing a state would do to a table.
type effect struct {
	// removes says that a segment would be dropped or overwritten.
	removes bool
	// losesRows says that a file has gone or has fewer rows, and that the table's count of rows would change.
	losesRows bool
}

// candidate is the state in an activity's last listing, while it waits to be published.
type candidate struct {
	activity
	effect
}

type verdict int

const (
	wait verdict = iota
	publish
	beginAgain
)

func (c *candidate) judge(now *activity, settle time.Duration) verdict {
	long := longWait * settle
	rested := now.last.began.Sub(now.changed.ended) >= c.quietNeeded(now, settle) && now.last != now.changed
	switch {
	case now.changed == c.changed && rested:
		return publish
	case now.changed == c.changed:
		return wait
	case rested, now.lost != c.lost, !c.wasCalmFor(long): // If it has rested, there is a better state to publish.
		return beginAgain
	case now.last.began.Sub(c.last.ended) >= long:
		return publish
	}
	return wait
}

func (c *candidate) quietNeeded(now *activity, settle time.Duration) time.Duration {
	if c.losesRows || len(now.last.jobs) > 0 {
		return longWait * settle
	}
	return settle
}

// wasCalmFor reports whether nothing was lost for so long before the state. If something was, the files that are coming may have its rows.
func (c *candidate) wasCalmFor(d time.Duration) bool {
	lost := c.lost
	if lost == nil && c.removes {
		lost = c.first // It may have been just before that.
	}
	return lost == nil || lost != c.last && c.last.began.Sub(lost.ended) >= d
}
