package mirror

// Under a rolling retention files never stop going, so no state outlasts the long wait. That wait is for a job which writes
// again the rows that it deletes. So a table that has been held for two long waits needs only --settle more, if no file that
// came meanwhile can have the rows of one that went. Only --time shows that: a job may change any other column, and any name.

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/sql/schema"
)

// turnoverWait is in units of --settle.
const turnoverWait = 2 * longWait

// turnover is what a table's passes have seen come and go. An overwritten file has done both.
type turnover struct {
	present map[string]*file
	// These reach back for turnoverWait.
	came, went map[*file]time.Time
	// behind is when the first pass since the last that succeeded listed the folder.
	behind time.Time
}

// noteTurnover takes in the files that a pass has just read.
func (p *pass) noteTurnover() {
	t, now := &p.turnover, p.activity.last.began
	if t.present == nil {
		t.present, t.came, t.went = p.files, map[*file]time.Time{}, map[*file]time.Time{}
	}
	note := func(turns map[*file]time.Time, in, notIn map[string]*file) {
		maps.DeleteFunc(turns, func(_ *file, at time.Time) bool { return now.Sub(at) > turnoverWait*p.cfg.Settle })
		for name, f := range in {
			if other := notIn[name]; f.rows > 0 && (other == nil || other.bytes != f.bytes) {
				turns[f] = now
			}
		}
	}
	note(t.came, p.files, t.present)
	note(t.went, t.present, p.files)
	t.present = p.files
	if t.behind.IsZero() {
		t.behind = now
	}
}

// isOverdue leaves the long wait to a first loss in a table that is behind for another reason.
func (t *turnover) isOverdue(settle time.Duration) bool {
	for _, at := range t.went {
		if time.Since(at) >= longWait*settle {
			return time.Since(t.behind) > turnoverWait*settle
		}
	}
	return false
}

// rolls reports whether files have come and gone, and none that came was made from those that went.
// One with more rows than those has new rows too. That is no half-done merge, if the folder has rested since,
// unless the job pauses between deleting and writing.
func (t *turnover) rolls(settle time.Duration, rested bool) bool {
	for came, cameAt := range t.came {
		var rows int64
		for went, wentAt := range t.went {
			if came.times == schema.NoTimes || went.times == schema.NoTimes {
				return false
			}
			if gap := cameAt.Sub(wentAt); gap > settle && gap <= longWait*settle && came.mayShareRowsWith(went) {
				return false
			}
			itself := came.Name == went.Name && came.bytes == went.bytes && cameAt.Before(wentAt)
			if !itself && came.mayShareRowsWith(went) {
				rows += went.rows
			}
		}
		if rows >= came.rows || rows > 0 && !rested {
			return false
		}
	}
	return len(t.came) > 0 && len(t.went) > 0
}

func (f *file) mayShareRowsWith(other *file) bool {
	return f.times.Start < other.times.End && other.times.Start < f.times.End
}

// awaitRoll settles the state of a folder that only rolls. It leaves any other to [pass.await].
func (p *pass) awaitRoll(ctx context.Context) error {
	if p.noteTurnover(); !p.turnover.isOverdue(p.cfg.Settle) {
		return nil
	}
	if p.bounds.Time == "" {
		p.notices.lacksTime(p.name)
		return nil
	}
	if !p.turnover.rolls(p.cfg.Settle, true) {
		return nil
	}
	changed := p.activity.changed
	if !backoff.Sleep(ctx, p.cfg.Settle) {
		return ctx.Err()
	}
	if err := p.look(ctx); err != nil {
		return err
	}
	if err := p.readLast(ctx); err != nil {
		return err
	}
	if p.noteTurnover(); !p.turnover.rolls(p.cfg.Settle, p.activity.changed == changed) {
		return p.unsettledBy(p.activity.example)
	}
	// A file that has gone meanwhile stays until a later pass, if servers have it already.
	p.data = slices.DeleteFunc(p.data, func(f *file) bool { return p.files[f.Name] == nil && !p.isPublished(f) })
	p.rolled = true
	return nil
}

func (p *pass) isPublished(f *file) bool {
	content, _ := schema.ParseContent(p.segments[f.Name].Content) // An error is in what follows the bytes.
	return content.Bytes == f.bytes
}
