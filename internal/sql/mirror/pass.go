package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// mostTries bounds how often work begins again because files or the table changed under it.
const mostTries = 10

// mostRaces takes its place for a single run that other passes overtake. A watcher has its next look, but that run has no other chance.
const mostRaces = 100

var retryBackoff = backoff.Policy{First: 20 * time.Millisecond, Longest: time.Second}

// table is what one table's passes hand on.
type table struct {
	*Mirror
	name   string
	folder source.Folder
	bounds Bounds

	// checked says that a pass has left the mark true. owedSince is when the first that has yet to do so began, if any has.
	checked   atomic.Bool
	owedSince atomic.Pointer[time.Time]
	// lastWalk is how long its last whole listing took, in nanoseconds.
	lastWalk atomic.Int64

	// busy guards the rest.
	busy sync.Mutex
	// files and manifest are those that were read last.
	files    map[string]*file
	manifest *manifest
	// followed takes their place, for a table with a log.
	followed *followed
	// unreadable has the time since which each new file has been.
	unreadable map[string]time.Time
	// recorded is the folder's identity at the last pass that succeeded.
	recorded          string
	notedAt, forgotAt time.Time
	outside           outsideTables
	notices           notices
}

// errAnnounced ends a try that has set [settingPending]. The next rests on that version.
var errAnnounced = errors.New("other passes kept finding the table equal to its folder")

// isOvertaken reports whether the table has changed since the view that a change rested on.
func isOvertaken(err error) bool {
	code := refusalIn(err).Code
	return errors.Is(err, errAnnounced) || code == refusal.Changed || code == refusal.Trimmed
}

// update makes a pass, and another if that was overtaken. The result is empty if there was nothing to publish a table from.
// If it fails it publishes nothing, and marks the table.
func (t *table) update(ctx context.Context, v view, o occasion) (Result, error) {
	began := time.Now()
	t.owedSince.CompareAndSwap(nil, &began)
	t.forgetOldestFooter(ctx, began)
	tries := tries{occasion: o}
	for {
		p := t.newPass(v, o, began)
		result, failure := p.run(ctx)
		failure = p.judgeFlags(failure)
		pause, again := tries.after(failure)
		var unmarked error
		// A run with mistaken flags says nothing of the files.
		if failure != nil && !again && (o == watching || !errors.As(failure, new(FlagsError))) {
			unmarked = p.record(ctx, failure)
			pause, again = tries.after(unmarked)
		}
		if again {
			if v, unmarked = t.nextView(ctx, v, pause); unmarked == nil {
				continue
			}
		}
		if unmarked == nil {
			t.checked.Store(true)
			t.owedSince.Store(nil)
		}
		if isOvertaken(failure) && o != watching {
			failure = fmt.Errorf("other writers changed it under each of %d passes; stop its watcher, and run this again: %w", mostRaces, failure)
		}
		if err := errors.Join(failure, unmarked); err != nil {
			return Result{}, fmt.Errorf("table %q: %w", t.name, err)
		}
		return result, nil
	}
}

// tries counts the attempts of one update that have had to begin again.
type tries struct {
	occasion      occasion
	paused, raced int
}

// after says whether a failure calls for another attempt, and how long to wait first.
func (t *tries) after(failure error) (pause time.Duration, again bool) {
	switch {
	case isOvertaken(failure) && t.occasion != watching:
		// A pause would give a busy watcher a head start each time.
		t.raced++
		return 0, t.raced < mostRaces
	case isOvertaken(failure) || errors.Is(failure, errChanging):
		t.paused++
		return retryBackoff.Pause(t.paused), t.paused < mostTries
	}
	return 0, false
}

func (t *table) nextView(ctx context.Context, last view, pause time.Duration) (view, error) {
	if pause > 0 && !backoff.Sleep(ctx, pause) {
		return last, ctx.Err()
	}
	defer t.asking.take()()
	next, err := t.view(ctx)
	next.keeper, next.failure = last.keeper, last.failure
	return next, err
}

// pass is one attempt to make a table equal to a list of files.
type pass struct {
	*table
	occasion occasion
	began    time.Time // When the first attempt did.
	view     view
	settings placement.Attrs
	mark     synced.Mark
	segments map[string]client.Segment

	listing listing
	list    fileList
	mounts  []string
	data    []*file
	columns []duck.Column
	// left is the trouble that remains once data is published.
	left synced.Trouble
}

func (t *table) newPass(v view, o occasion, began time.Time) *pass {
	return &pass{table: t, occasion: o, began: began, view: v, settings: v.settings[t.name], mark: synced.MarkIn(v.settings[t.name])}
}

func (p *pass) exists() bool {
	_, exists := p.view.settings[p.name]
	return exists
}

func (p *pass) run(ctx context.Context) (_ Result, err error) {
	if p.view.failure != nil {
		return Result{}, p.view.failure
	}
	if err := p.findSegments(ctx); err != nil {
		return Result{}, err
	}
	if err := p.checkOwner(); err != nil {
		return Result{}, err
	}
	change, result, err := p.prepare(ctx)
	switch {
	case err != nil:
		return Result{}, err
	case p.list.word == byNobody:
		return Result{}, p.record(ctx, nil)
	case len(p.columns) == 0:
		return Result{}, nil
	case len(change.Ops) == 0:
		result.Version, err = p.conclude(ctx)
	case p.exists() && p.settings[settingPending] == "":
		_, err = p.note(ctx, placement.Attrs{settingPending: fmt.Sprint(p.began.UnixMilli())})
		err = cmp.Or(err, errAnnounced)
	default:
		result.Version, err = p.publish(ctx, change)
	}
	if err == nil {
		p.recorded = p.listing.identity
	}
	return result, err
}

// findSegments gives the pass the table as it is at its view.
func (p *pass) findSegments(ctx context.Context) (err error) {
	defer p.asking.take()()
	if p.exists() && p.catchUp(ctx) {
		p.segments = p.followed.segments
		return nil
	}
	if p.exists() {
		if p.segments, err = p.segmentsOf(ctx, p.name, p.view.version); err != nil {
			return err
		}
	}
	if p.followed != nil {
		p.followed.setAll(p.segments, p.view.version)
	}
	return p.checkNoStream()
}

// prepare finds what to publish, with no word to the store.
func (p *pass) prepare(ctx context.Context) (c client.Change, r Result, err error) {
	if p.hadLog() {
		return p.prepareFromLog(ctx)
	}
	if err := p.look(ctx); err != nil {
		return c, r, err
	}
	if p.listing.showsLog() {
		return p.prepareFromLog(ctx)
	}
	p.followed = nil
	if p.list, err = p.chooseList(ctx); err != nil {
		return c, r, err
	}
	if p.list.word == byNobody {
		return c, r, p.compare(ctx)
	}
	if err := p.examine(ctx); err != nil || len(p.columns) == 0 {
		return c, r, err
	}
	if c, r, err = p.change(); err != nil {
		return c, r, err
	}
	return c, r, checkChangeFits(c, r)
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
	for _, settings := range p.view.settings {
		// To take such a table back would drop every period that a swap has brought.
		if history, _, hybrid := plan.HalvesOf(settings); hybrid && history == p.name && p.settings[settingSource] == "" {
			return fmt.Errorf("it is a hybrid table's history, and no longer follows %q: keep those files, and bring in new ones with `table swap`", p.folder.URI(""))
		}
	}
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

// examine reads the list's files, and refuses a list that cannot be the table.
func (p *pass) examine(ctx context.Context) error {
	entries := p.listing.entries
	if err := p.checkMounts(entries); err != nil {
		return err
	}
	w := &workshop{turns: p.reading}
	defer w.close()
	if err := cmp.Or(p.checkNoLog(ctx), p.checkListingFits(p.list.files), p.checkUnlisted(ctx)); err != nil {
		return err
	}
	files, failures := p.read(ctx, w, p.list.files)
	if p.list.word == byPromise && p.settings[settingSource] == p.folder.URI("") {
		if err := p.checkOnlyAppended(failures); err != nil {
			return err
		}
	}
	if p.list.word == byPromise {
		failures = p.passOver(failures)
	}
	p.data = slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return len(f.Stored) == 0 })
	if err := cmp.Or(p.checkPlain(p.data), failures.join(), p.checkMoved()); err != nil {
		return err
	}
	if err := p.checkWhole(files); err != nil {
		return err
	}
	return p.findColumns(ctx, w)
}

// checkWhole looks for signs that the word on the list is not true.
func (p *pass) checkWhole(files []*file) error {
	if p.list.word == byWriter {
		return p.unlessSuperseded(p.checkAsListed(files))
	}
	entries := p.listing.entries
	return cmp.Or(p.checkLinks(entries), p.checkJobs(jobsIn(entries)), p.checkLeftOut(entries), p.checkUnderscored())
}

func (p *pass) findColumns(ctx context.Context, w *workshop) (err error) {
	p.renameUnnamed()
	if len(p.data) == 0 {
		last, _ := schema.Of(p.settings) // With an error it has no columns, or they are checked again.
		p.columns = last.Columns
	} else if p.columns, err = p.unite(ctx, w, p.data); err != nil {
		return err
	}
	return p.checkZones()
}
