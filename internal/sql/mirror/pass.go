package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// mostTries bounds how often work begins again because files or the table changed under it.
const mostTries = 10

var retryBackoff = backoff.Policy{First: 20 * time.Millisecond, Longest: time.Second}

// table is what one table's passes hand on.
type table struct {
	*Mirror
	name   string
	folder source.Folder
	bounds Bounds

	busy     sync.Mutex
	activity activity
	turnover turnover
	// files are those that were read last, and examined those that the last pass began with.
	files, examined map[string]*file
	// recorded is the folder's identity at the last pass that succeeded.
	recorded string
	notices  notices
}

// errAnnounced ends a try that has set [settingPending]. The next rests on that version.
var errAnnounced = errors.New("other passes kept finding the table equal to its folder")

// update makes a pass, and another if that was overtaken. The result is empty while there is nothing to make a table from.
// When its patience ends it fails, and publishes nothing.
func (t *table) update(ctx context.Context, v view) (Result, error) {
	began := time.Now()
	for try := 1; ; try++ {
		p := pass{table: t, began: began, view: v, settings: v.settings[t.name]}
		result, err := p.run(ctx)
		if err == nil {
			p.succeeded()
			return result, nil
		}
		code := refusalIn(err).Code
		overtaken := errors.Is(err, errUnsettled) || errors.Is(err, errAnnounced) || code == refusal.Changed || code == refusal.Trimmed
		patient := try < mostTries || time.Since(began) < 3*longWait*t.cfg.Settle // A busy folder needs two long waits.
		if overtaken && patient && backoff.Sleep(ctx, retryBackoff.Pause(try)) {
			done := t.asking.take()
			v, err = t.view(ctx)
			if done(); err == nil {
				continue
			}
		}
		return Result{}, fmt.Errorf("table %q: %w", t.name, p.judgeFlags(err))
	}
}

// pass is one attempt to make a table equal to its folder.
type pass struct {
	*table
	began    time.Time // When the first attempt did.
	view     view
	settings placement.Attrs
	segments map[string]client.Segment

	identity string
	mounts   []string
	data     []*file
	columns  []duck.Column
	// rolled says that [pass.awaitRoll] has settled the state.
	rolled bool
}

func (p *pass) succeeded() { p.recorded, p.turnover.behind = p.identity, time.Time{} }

func (p *pass) run(ctx context.Context) (_ Result, err error) {
	_, exists := p.view.settings[p.name]
	if exists {
		done := p.asking.take()
		p.segments, err = p.segmentsOf(ctx, p.name, p.view.version)
		if done(); err != nil {
			return Result{}, err
		}
	}
	if err := cmp.Or(p.checkNoStream(), p.checkOwner()); err != nil {
		return Result{}, err
	}
	if err := p.examine(ctx); err != nil || len(p.columns) == 0 {
		return Result{}, err
	}
	if err := p.awaitRoll(ctx); err != nil {
		return Result{}, err
	}
	change, result, err := p.change()
	if err := cmp.Or(err, checkChangeFits(change, result)); err != nil {
		return Result{}, err
	}
	switch {
	case len(change.Ops) == 0:
		result.Version, err = p.conclude(ctx)
	case exists && p.settings[settingPending] == "":
		_, err = p.note(ctx, placement.Attrs{settingPending: "true"})
		err = cmp.Or(err, errAnnounced)
	default:
		result.Version, err = p.publish(ctx, change)
	}
	return result, err
}

// judgeFlags marks a failure of bounds that the table has never had. Under those that it has, the fault is a file's.
func (p *pass) judgeFlags(err error) error {
	recorded, _ := schema.Of(p.settings) // With an error it has no bounds.
	if errors.Is(err, errBounds) && (recorded.Time != p.bounds.Time || recorded.Key != p.bounds.Key) {
		return FlagsError{err}
	}
	return err
}

// checkOwner refuses a table whose segments something else decides.
func (p *pass) checkOwner() error {
	switch from, own := p.settings[settingSource], p.folder.URI(""); {
	case p.settings[plan.SettingRetention] != "":
		return errors.New("its retention would drop what each pass adds again: remove that setting, and delete old files instead")
	case from == own, from == "" && len(p.segments) == 0, from != "" && p.cfg.Moved:
		return nil
	default:
		return p.notOwn()
	}
}

func (p *pass) notOwn() error {
	return fmt.Errorf("its segments were not made from %q; to replace them all, give the table that as its setting %s", p.folder.URI(""), settingSource)
}

// checkMoved takes another folder for the table's own, moved, only if it has one of the table's files.
// It goes by name, size and rows, since a disk and a bucket name the same bytes differently.
func (p *pass) checkMoved() error {
	isKept := func(f *file) bool {
		line, had := p.segments[f.Name]
		return had && line.Bytes == f.Size && line.Rows == f.rows
	}
	if p.settings[settingSource] == p.folder.URI("") || len(p.segments) == 0 || slices.ContainsFunc(p.data, isKept) {
		return nil
	}
	return p.notOwn()
}

// examine finds what the folder has.
func (p *pass) examine(ctx context.Context) error {
	if err := p.look(ctx); err != nil {
		return err
	}
	entries := p.activity.last.entries
	p.identity = p.activity.last.identity
	if err := cmp.Or(checkFormat(p.folder, entries), p.checkListingFits(entries), p.checkLinks(entries)); err != nil {
		return err
	}
	w := &workshop{turns: p.reading}
	defer w.close()
	files, err := p.read(ctx, w, entries)
	if err != nil {
		return err
	}
	p.examined = p.files
	p.data = slices.DeleteFunc(files, func(f *file) bool { return len(f.Stored) == 0 })
	if err := cmp.Or(p.checkMoved(), p.checkJobs(p.activity.last.jobs), p.checkLeftOut(entries), p.checkMounts(entries)); err != nil {
		return err
	}
	p.renameUnnamed()
	if len(p.data) == 0 {
		last, _ := schema.Of(p.settings) // With an error it has no columns, or they are checked again.
		p.columns = last.Columns
	} else if p.columns, err = unite(ctx, w, p.data); err != nil {
		return err
	}
	return p.checkZones()
}
