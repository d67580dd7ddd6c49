package mirror

// Each pass leaves its table's mark true: in the version that publishes its files, or else in one of its own.

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/placement"
)

// troubleError is a failure that is not [synced.Stuck].
type troubleError synced.Trouble

func (e troubleError) Error() string { return e.Why }

// rewordEvery bounds how often a mark is written only for another cause. Each write makes any other pass begin again.
const rewordEvery = 30 * time.Second

// nextMark returns the mark that a table should have. It is the present one if they differ in nothing that matters.
func (p *pass) nextMark(trouble synced.Trouble, edition string) synced.Mark {
	now, next := time.Now(), p.mark
	// One live watcher is enough to keep a mark true. Two that each named itself would never rest.
	signs := p.occasion != explicit && !p.cfg.isAnother(p.mark.Watcher(now, p.view.leaseIn))
	if signs {
		next.Keeper, next.Lease.Watcher = p.view.keeper, p.cfg.watcher()
	}
	if p.occasion != explicit {
		next.AppendOnly = next.AppendOnly || p.cfg.AppendOnly.Has(p.name) // Or `up` would undo a watcher's mark at each look.
	} else if p.cfg.Unwatch {
		next = synced.Mark{Vetted: next.Vetted, Doubted: next.Doubted}
	}
	if next.Doubted { // A look at a plain folder compares its files, and not its columns.
		trouble = cmp.Or(trouble, synced.Doubt)
	}
	next.Edition, next.Trouble = edition, p.nextTrouble(trouble, now)
	if next != p.mark && signs {
		next.Lease = p.lease(now)
	}
	return next.Fitted()
}

// finalMark is that of a table which equals the pass's files, and has their columns.
func (p *pass) finalMark() string {
	sure := *p
	sure.mark.Doubted = false
	next := sure.nextMark(p.left, p.list.edition)
	next.Vetted = true
	return next.String()
}

func (p *pass) nextTrouble(found synced.Trouble, now time.Time) synced.Trouble {
	was := p.mark.Trouble
	switch {
	case found.State == "":
		return found
	case was.State == synced.Broken: // Only a pass that succeeds ends that.
		return was
	case was.State == found.State && p.occasion != explicit && now.Sub(p.notedAt) < rewordEvery:
		return was
	case was.State != "":
		found.Since = was.Since
	case found.Since == 0:
		found.Since = p.began.UnixMilli()
	}
	found.Why = synced.Shorten(found.Why)
	return found
}

// record marks a table that a pass leaves as it was. The cause is nil if it is equal to its folder.
func (p *pass) record(ctx context.Context, cause error) error {
	if p.settings[settingSource] != p.folder.URI("") {
		return nil // It is not there, or is another's.
	}
	next := p.nextMark(p.troubleOf(cause), p.mark.Edition)
	if next == p.mark {
		return nil
	}
	settings := placement.Attrs{synced.SettingMark: next.String()}
	if p.occasion != watching { // A watcher would only set it again.
		settings[settingPending] = ""
	}
	_, err := p.note(ctx, settings)
	return err
}

func (p *pass) troubleOf(cause error) synced.Trouble {
	known, isKnown := errors.AsType[troubleError](cause)
	switch {
	case cause == nil || isKnown:
		return synced.Trouble(known)
	case errors.As(cause, new(formatError)) && !p.mark.Vetted: // The last release may have published such files.
		return synced.Trouble{State: synced.Broken, Why: cause.Error() + "; then run `tidemark-sql sync`, or else drop the table"}
	}
	return synced.Trouble{State: synced.Stuck, Why: cause.Error()}
}
