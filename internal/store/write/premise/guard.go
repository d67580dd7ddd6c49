package premise

import (
	"errors"
	"fmt"
	"iter"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
)

// Change is what a [Guard] needs of one.
type Change interface {
	// Subjects yields what each op would overwrite, with the op's index, in order.
	Subjects() iter.Seq2[int, Subject]
	// Joins yields the tables that each op makes halves of a hybrid table.
	Joins() iter.Seq2[int, string]
	// Forced reports whether it sets force.
	Forced() bool
	// Blame makes a refusal that names an op.
	Blame(op int, code refusal.Code, err error) error
}

// Guard checks a change's if_version against the log. It remembers how far it
// has read, so that most of the reading can be done before the change's turn.
// A nil Guard passes everything.
type Guard struct {
	readings *Readings
	change   Change
	job      Job
	since    uint64
	read     uint64
	// writersOnly passes over the versions in which the store says what it has observed.
	writersOnly bool
	watch       Watch
	// firstOp has the first op to rest on each subject. It is made when needed:
	// a job's changes are large, and most meet no rival.
	firstOp map[Subject]int
}

// NewGuard returns the guard of a change that was prepared on the given version,
// or nil if it names none.
func (r *Readings) NewGuard(c Change, ifVersion *uint64, job Job) *Guard {
	if ifVersion == nil {
		return nil
	}
	return &Guard{readings: r, change: c, job: job, since: *ifVersion, read: *ifVersion}
}

// HeedWritersOnly makes it no conflict that a replica has gone online or offline by itself.
func (g *Guard) HeedWritersOnly() {
	if g != nil {
		g.writersOnly = true
	}
}

// Watch has the change rest on more names.
func (g *Guard) Watch(w Watch) {
	if g != nil {
		g.watch = w
	}
}

// Check reads on through the history, then through recent, which ends at or
// after its head. Only the history is remembered: recent may never commit.
func (g *Guard) Check(h *history.History, recent []logentry.Entry) error {
	if g == nil {
		return nil
	}
	entries, head, err := h.Since(g.read)
	if errors.Is(err, history.ErrTrimmed) {
		return refusal.New(refusal.Changed, "if_version %d is older than the log, so what has changed since is unknown", g.since)
	}
	// Another member can serve a version before this one's history has it. It
	// is then in recent, so only the end of that is the head.
	tip := head.Version()
	if len(recent) > 0 {
		tip = max(tip, recent[len(recent)-1].Version)
	}
	if g.since > tip {
		return refusal.New(refusal.Changed, "if_version %d is ahead of the head, %d", g.since, tip)
	}
	if err := g.checkEach(entries); err != nil {
		return err
	}
	g.read = max(g.read, head.Version())
	return g.checkEach(recent)
}

func (g *Guard) checkEach(entries []logentry.Entry) error {
	for _, e := range entries {
		if e.Version <= g.read || !g.heeds(e) {
			continue
		}
		if g.job.overlaps(e) { // See [Later.Overlaps].
			return refusal.New(refusal.Changed, "another revert of some of these versions made version %d", e.Version)
		}
		if len(g.watch) > 0 && e.Switches != nil { // Those can be asked only about whole names.
			return refusal.New(refusal.Changed, "a large import or revert made version %d", e.Version)
		}
		switched, err := g.switched(e)
		if err != nil {
			return err
		}
		changed, err := g.readings.changed(e, g.job)
		if err != nil {
			return err
		}
		var digested map[Subject]bool
		for _, subjects := range [...][]Subject{switched, changed.dropped.under(g.change, g.watch), changed.listed} {
			for _, subject := range subjects {
				op, rests := g.opOn(subject)
				if rests && digested == nil {
					digested = onlyDigested(e)
				}
				if rests && !digested[subject] {
					return g.change.Blame(op, refusal.Changed, fmt.Errorf("%v changed in version %d, after if_version %d", subject, e.Version, g.since))
				}
			}
		}
	}
	return nil
}

func (g *Guard) heeds(e logentry.Entry) bool {
	if g.writersOnly {
		if meta, err := history.DecodeMeta(e.Meta); err == nil && Observed(meta) {
			return false
		}
	}
	return g.job.Heeds(e)
}

// switched asks an entry's switches only about the segments that the change names:
// they may have millions of others.
func (g *Guard) switched(e logentry.Entry) ([]Subject, error) {
	if e.Switches == nil {
		return nil, nil
	}
	var changed []Subject
	switches, err := e.Switches()
	meta, _ := history.DecodeMeta(e.Meta) // Whoever decodes the whole entry meets the error.
	for _, w := range switches {
		if g.job.prunes() && Job(meta.Token).IsImport() {
			changed = append(changed, Imported(w.Table)) // The job will see whether it gave any.
		}
		for _, s := range g.change.Subjects() {
			if s.kind == segment && s.table == w.Table && w.Changes(s.name) {
				changed = append(changed, s)
			}
		}
	}
	return changed, err
}

// opOn returns the first op that rests on a subject.
func (g *Guard) opOn(changed Subject) (op int, found bool) {
	if g.firstOp == nil {
		g.index()
	}
	op, found = g.firstOp[changed]
	if !found && changed.kind != server {
		// This is a drop_table, which is thus told of the very thing that changed.
		op, found = g.firstOp[Contents(changed.table)]
	}
	return op, found || g.watch.has(changed)
}

func (g *Guard) index() {
	g.firstOp = map[Subject]int{}
	note := func(op int, s Subject) {
		if _, earlier := g.firstOp[s]; !earlier {
			g.firstOp[s] = op
		}
	}
	for op, s := range g.change.Subjects() {
		note(op, s)
		// A job must not bring back a table that a writer has just dropped.
		if table, ok := s.Within(); ok && g.job != "" {
			note(op, table)
		}
		switch {
		case s.kind != segment && s.kind != table:
		case g.job.prunes(): // Its file is a whole account of the table, and so is the other's.
			note(op, Imported(s.table))
		case g.job.IsRevert():
			note(op, Joined(s.table))
		}
	}
	if g.job.IsRevert() && !g.change.Forced() {
		for op, half := range g.change.Joins() { // It repeats what a writer once said of those tables as they were.
			note(op, Contents(half))
		}
	}
}
