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
const mostTries = 8

var retryBackoff = backoff.Policy{First: 20 * time.Millisecond, Longest: time.Second}

// table is what one table's passes hand on.
type table struct {
	*Mirror
	name   string
	folder source.Folder
	bounds Bounds

	busy    sync.Mutex
	listed  bool
	entries []source.Entry // Of the last walk.
	files   map[string]*file
	notices notices
}

// update makes a pass, and another if that was overtaken. The result is empty while there is nothing to make a table from.
func (t *table) update(ctx context.Context, v view) (Result, error) {
	patient := 0
	if t.cfg.Settle > 0 {
		patient = patientTries
	}
	for try := 1; ; try++ {
		p := pass{table: t, view: v, settings: v.settings[t.name]}
		if try <= patient {
			p.settle = t.cfg.Settle
		}
		result, err := p.run(ctx)
		overtaken := errors.Is(err, errUnsettled) || refusalIn(err).Code == refusal.Changed
		if overtaken && try < patient+mostTries && backoff.Sleep(ctx, retryBackoff.Pause(try)) {
			if v, err = t.view(ctx); err == nil {
				continue
			}
		}
		if err != nil {
			return Result{}, fmt.Errorf("table %q: %w", t.name, err)
		}
		if p.settle < t.cfg.Settle && result.Put+result.Dropped > 0 {
			t.cfg.Logger.Warn("files were published before they had settled, since they or the table kept changing", "table", t.name, "version", result.Version)
		}
		return result, nil
	}
}

// pass is one attempt to make a table equal to its folder.
type pass struct {
	*table
	view     view
	settings placement.Attrs
	segments map[string]client.Segment
	settle   time.Duration

	inode   string
	mounts  []string
	data    []*file
	columns []duck.Column
}

func (p *pass) run(ctx context.Context) (_ Result, err error) {
	if _, exists := p.view.settings[p.name]; exists {
		if p.segments, err = p.segmentsOf(ctx, p.name, p.view.version); err != nil {
			return Result{}, err
		}
	}
	if err := cmp.Or(p.checkNoStream(), p.checkOwner()); err != nil {
		return Result{}, err
	}
	if err := p.examine(ctx); err != nil {
		return Result{}, err
	}
	if len(p.data) == 0 {
		last, _ := schema.Of(p.settings) // With an error it has no columns, or they are checked again.
		if p.columns = last.Columns; len(p.columns) == 0 {
			return Result{}, nil
		}
	}
	change, result, err := p.change()
	if err != nil || len(change.Ops) == 0 {
		return result, err
	}
	if err := checkChangeFits(change, result); err != nil {
		return Result{}, err
	}
	if err := p.confirm(ctx, result.Dropped > 0); err != nil {
		return Result{}, err
	}
	result.Version, err = p.cfg.Store.Apply(ctx, change)
	if no := refusalIn(err); no.Problem != "" && no.Op != nil && *no.Op < len(change.Ops) {
		err = p.blame(ctx, change.Ops[*no.Op].Name, no.Problem)
	}
	return result, err
}

// checkOwner refuses a table whose segments something else decides.
func (p *pass) checkOwner() error {
	switch from, own := p.settings[settingSource], p.folder.URI(""); {
	case p.settings[plan.SettingRetention] != "":
		return errors.New("its retention would drop what each pass adds again: remove that setting, and delete old files instead")
	case from == own, from == "" && len(p.segments) == 0, from != "" && p.cfg.Moved:
		return nil
	default:
		return fmt.Errorf("its segments were not made from %q; to replace them all, give the table that as its setting %s", own, settingSource)
	}
}

// examine finds what the folder has.
func (p *pass) examine(ctx context.Context) error {
	entries, err := p.list(ctx)
	if err != nil {
		return fmt.Errorf("nothing is dropped, since the listing failed: %w", err)
	}
	if err := cmp.Or(checkFormat(entries), p.checkListingFits(entries)); err != nil {
		return err
	}
	if err := p.checkMounts(entries); err != nil {
		return err
	}
	w := &workshop{turns: p.reading}
	defer w.close()
	files, err := p.read(ctx, w, entries)
	if err != nil {
		return err
	}
	var others []string
	for _, e := range entries {
		if !e.Folder && !source.Hidden(e.Name) && (!mayBeData(e) || p.files[e.Name].blank) {
			others = append(others, e.Name)
			if _, had := p.segments[e.Name]; had && mayBeData(e) {
				return fmt.Errorf("cannot read %q: it was Parquet and is not now, so it may be being overwritten", p.folder.URI(e.Name))
			}
		}
	}
	p.notices.leftOut("files are not Parquet by their names or first bytes, and are left out", p.folder, others)
	p.data = slices.DeleteFunc(files, func(f *file) bool { return len(f.Stored) == 0 })
	if p.columns, err = unite(ctx, w, p.data); err != nil {
		return err
	}
	return p.checkZones()
}

// blame explains a file that no server could load. That is no fault of one that has changed since it was read.
func (p *pass) blame(ctx context.Context, name, problem string) error {
	err := fmt.Errorf("no server could load a file: %s", problem)
	w := &workshop{turns: p.reading}
	defer w.close()
	if was := p.files[name]; was != nil {
		if now, failure := p.readFile(ctx, w, was.Entry); failure != nil || now.bytes != was.bytes {
			return fmt.Errorf("%w: %w", errUnsettled, err)
		}
	}
	return err
}
