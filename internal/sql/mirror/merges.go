package mirror

// A busy folder whose compactor runs every one to two long waits never has one both before a state and after it. The wait before
// is for a job that has yet to write again what it deleted. So once losses recur, a state is spared that wait if --time shows that
// it has those rows: its new files of the lost times have at least as many, and no file of those times comes in the wait after it.

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/sql/schema"
)

// mergeWait is how soon after its last loss a merge must have ended, in units of --settle.
const mergeWait = 2

// losses sums up a run of lost files, each of which went within the long wait of the one before.
type losses struct {
	first, last time.Time
	rows        int64
	// times spans those of the files, and untimed says that one of them had none.
	times   schema.Range
	untimed bool
	// recur says that the usual waits settled no state between the run before and this one.
	recur bool
}

func (l *losses) add(f *file, now time.Time, settle time.Duration) {
	if l.last.IsZero() || now.Sub(l.last) >= longWait*settle {
		*l = losses{first: now, times: schema.NoTimes, recur: !l.last.IsZero()}
	}
	l.last = now
	l.rows += f.rows
	l.times = schema.Range{Start: min(l.times.Start, f.times.Start), End: max(l.times.End, f.times.End)}
	l.untimed = l.untimed || f.isUntimed()
}

func (f *file) isUntimed() bool { return f.rows > 0 && f.times == schema.NoTimes }

// seemsMerged reports whether losses recur, and the pass's state seems to have the rows of the last run of them.
func (p *pass) seemsMerged() bool {
	lost := &p.activity.losses
	if !lost.recur || lost.untimed {
		return false
	}
	// If a later state were tried and failed, that would put off the one that has the long wait before it.
	if p.activity.last.began.Sub(lost.last) >= mergeWait*p.cfg.Settle {
		return false
	}
	var rows int64
	for _, f := range p.data {
		isNew := lost.first.Sub(f.came) < longWait*p.cfg.Settle && !p.isPublished(f)
		if isNew && f.meets(lost.times) {
			rows += f.rows
		}
	}
	return rows >= lost.rows
}

// checkMerged fails if the last listing has a sign that the job went on after the pass's state.
func (p *pass) checkMerged(ctx context.Context) error {
	if jobs := p.activity.last.jobs; len(jobs) > 0 {
		return p.unsettledBy(jobs[0].marker)
	}
	if err := p.readLast(ctx); err != nil {
		return err
	}
	for name, f := range p.files {
		was := p.examined[name]
		isLater := was == nil || was.bytes != f.bytes
		if isLater && (f.isUntimed() || f.meets(p.activity.losses.times)) {
			return p.unsettledBy(name)
		}
	}
	return nil
}
