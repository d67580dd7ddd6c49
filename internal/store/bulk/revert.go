package bulk

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/log/lines"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/internal/store/write/stage"
	"github.com/tidemark/tidemark/placement"
)

const maxKeptNames = 100

var errOvertaken = refusal.New(refusal.Changed, "a writer has changed a segment that was being reverted")

// Revert undoes what writers did in a run of versions, except where a writer
// has touched the same thing since. What the store observed, such as a server
// going down, is neither undone nor a reason to keep anything.
//
// It works out its ops on this member's head. If the sequencer finds that a writer
// has overtaken one of them, it works them out again, and so keeps that too.
func (m Member) Revert(ctx context.Context, request client.Revert) (client.Reverted, error) {
	if request.From == 0 || request.To < request.From {
		return client.Reverted{}, refusal.New(refusal.Malformed, "from must be at least 1, and to at least from")
	}
	job := m.Start(premise.Revert(request.From, request.To), request.To)
	defer job.Close()
	entries, head, err := m.History.Since(request.From - 1)
	if err != nil {
		return client.Reverted{}, fmt.Errorf("version %d: %w", request.From, err)
	}
	if request.To > head.Version() {
		return client.Reverted{}, fmt.Errorf("version %d: %w", request.To, history.ErrAhead)
	}
	r := &reversion{job: job, request: request, name: lines.LogNames(head, entries)}
	r.result.DryRun = request.DryRun
	r.run, err = readRun(entries[:request.To-request.From+1])
	if err != nil {
		return client.Reverted{}, err
	}
	r.run.settings, err = settingsBefore(entries, head)
	if err != nil {
		return client.Reverted{}, err
	}
	err = r.settle(ctx)
	if err == nil && !request.DryRun {
		var own uint64
		own, err = job.finish(ctx)
		r.result.Version = max(r.result.Version, own)
	}
	if err != nil && r.switched {
		r.keepRest(err)
		return r.result, nil
	}
	if done := r.result.Restored + r.result.Removed + r.result.Servers + r.result.Tables; err != nil && done > 0 && !request.DryRun {
		err = fmt.Errorf("the revert stopped after %d ops, and can be run again: %w", done, err)
	}
	return r.result, err
}

// reversion is a revert under way.
type reversion struct {
	job     *Job
	request client.Revert
	run     *run
	name    lines.Names
	// switched means that one of its attempts has changed the data by a switch.
	switched bool
	// overlaps counts the versions that [reversion.heedOverlaps] has dealt with.
	overlaps int

	mu     sync.Mutex // For the fields below, while changes are in flight.
	result client.Reverted
	// rest names what an attempt has yet to undo, once the data has been switched.
	rest map[string]bool
}

// keepRest counts as kept what is left after the switch.
func (r *reversion) keepRest(cause error) {
	r.result.Kept += len(r.rest)
	names := append(r.result.KeptNames, sortedKeys(r.rest)...)
	r.result.KeptNames = names[:min(len(names), maxKeptNames)]
	r.result.Note = stoppedLate(cause)
}

func (r *reversion) leave(units []unit) {
	r.rest = map[string]bool{}
	for _, op := range slices.Concat(units...) {
		if !op.uncounted {
			r.rest[op.name] = true
		}
	}
}

func (r *reversion) settle(ctx context.Context) error {
	var tries overtakings
	for {
		err := r.attempt(ctx)
		// An op turns invalid if a server that it names has been retired meanwhile.
		overtaken := refusal.Is(err, refusal.Changed) || refusal.Is(err, refusal.Invalid)
		if !overtaken || tries.tooMany(r.result.Kept) {
			return err
		}
		if err := r.job.Sync(ctx); err != nil {
			return err
		}
	}
}

// attempt works out what is still to be undone, and commits that.
func (r *reversion) attempt(ctx context.Context) error {
	head, err := r.job.later.Read()
	if err != nil {
		return err
	}
	r.heedOverlaps()
	u := &undoer{
		head: head, run: r.run, later: r.job.later, name: r.name, partial: r.request.Partial,
		sizes: map[string]int{}, declared: map[string]bool{}, renumbered: map[string]bool{},
		early: map[string]undoOp{}, late: map[string]undoOp{},
	}
	u.undoServers()
	u.undoSegments()
	u.undoTables()
	r.result.Version = max(r.result.Version, head.Version())
	r.job.wrote.Store(0) // What an earlier attempt wrote may be older than that version.
	r.result.Kept, r.result.KeptNames = u.kept, u.keptNames
	all := slices.Concat(u.servers, u.segments, u.tables)
	if r.switched {
		r.leave(all)
	}

	if !r.request.Force {
		if err := u.needsForce(); err != nil {
			return err
		}
	}
	if r.request.DryRun {
		r.count(all, 0)
		r.countSwitches(u)
		return r.foresee(ctx, u, all)
	}
	if u.isLarge(all) && slices.ContainsFunc(u.segments, unit.hasStrictMove) {
		if err := r.foresee(ctx, u, all); err != nil {
			return err
		}
	}
	return r.commitAll(ctx, u, all)
}

// foresee rehearses a revert. A forced dry run only counts.
func (r *reversion) foresee(ctx context.Context, u *undoer, all []unit) error {
	if r.request.Force && r.request.DryRun {
		return nil
	}
	return r.job.rehearse(ctx, u.head, func(job *Job) error {
		return (&reversion{job: job, request: r.request, run: r.run, name: r.name, overlaps: r.overlaps}).commitAll(ctx, u, all)
	})
}

func (r *reversion) commitAll(ctx context.Context, u *undoer, all []unit) error {
	p := part{preparedOn: u.head.Version(), force: r.request.Force}
	if u.isLarge(all) {
		return r.commitStaged(ctx, u, p)
	}
	return r.commit(ctx, all, p)
}

// isLarge reports whether all of a revert's units take more than one change.
func (u *undoer) isLarge(all []unit) bool {
	bytes := 0
	for _, one := range all {
		bytes += one.bytes()
	}
	return bytes > changeBytes || len(u.switches) > 0
}

// commitStaged changes all data, and the settings that go with it, in one version.
func (r *reversion) commitStaged(ctx context.Context, u *undoer, p part) error {
	var data, moves, strictMoves, settings, dropTables []unit
	tables := map[string]bool{}
	work := xxh3.HashString(fmt.Sprint(r.job.name, r.request.Force, r.request.Partial))
	for _, together := range u.segments {
		for i, op := range together {
			if op.widen != nil {
				moves = append(moves, unit{*op.widen})
			}
			if op.strict {
				strictMoves = append(strictMoves, together[i:i+1])
				continue
			}
			if op.moves {
				moves = append(moves, together[i:i+1])
				continue
			}
			data = append(data, together[i:i+1])
			tables[op.table] = true
			work = xxh3.HashSeed(op.encoded, work)
		}
	}
	for _, back := range u.switches {
		tables[back.Table] = true
		work = xxh3.HashStringSeed(back.Table, work+back.hash)
	}
	for _, one := range u.tables {
		if one[0].kind == client.OpDropTable {
			dropTables = append(dropTables, one)
		} else {
			settings = append(settings, one)
		}
	}
	if err := r.commitInParts(ctx, u.servers, nil, p); err != nil {
		return err
	}
	if len(tables) == 0 {
		if err := r.commitInParts(ctx, moves, u.early, p); err != nil {
			return err
		}
		if err := r.commitInParts(ctx, settings, nil, p); err != nil {
			return err
		}
		return r.commitInParts(ctx, slices.Concat(strictMoves, dropTables), u.late, p)
	}
	if err := r.job.begin(ctx, sortedKeys(tables), fmt.Sprintf("revert-%x", work), true); err != nil {
		return err
	}
	staged := p
	staged.stage = r.job.step(stage.Fill)
	feed := func(add func(unit) error) error {
		if err := feedOf(data)(add); err != nil {
			return err
		}
		return u.feedSwitches(add)
	}
	err := inBatches(ctx, partBytes, unit.bytes, feed, func(ctx context.Context, units []unit) error {
		return r.fill(ctx, staged.with(units))
	})
	if err != nil {
		return err
	}
	if err := r.commitInParts(ctx, moves, u.early, p); err != nil {
		return err
	}
	staged.stage = r.job.step(stage.Switch)
	if len(settings) == 0 {
		// The stage itself knows if a writer has overtaken it.
		if staged.preparedOn, err = r.read(); err != nil {
			return err
		}
	}
	version, err := r.job.send(ctx, staged.with(settings))
	if err != nil {
		return err
	}
	r.switched = true
	r.leave(slices.Concat(strictMoves, dropTables))
	r.count(data, version)
	r.count(settings, version)
	r.countSwitches(u)
	return r.commitInParts(ctx, slices.Concat(strictMoves, dropTables), u.late, p) // Those tables are empty by now.
}

// commitInParts commits units that need no stage. A part that relabels a table's segments also has that table's op in
// carried. So no version shows such a segment to a table that would misread it, wherever the revert stops.
// An op that lifts a requirement goes with any move, which that might bar.
func (r *reversion) commitInParts(ctx context.Context, units []unit, carried map[string]undoOp, p part) error {
	return inBatches(ctx, partBytes, unit.bytes, feedOf(units), func(ctx context.Context, units []unit) error {
		needed := map[string]undoOp{}
		for _, op := range slices.Concat(units...) {
			if settings, has := carried[op.table]; has && (op.relabels || settings.lifts) {
				needed[op.table] = settings
			}
		}
		for _, table := range sortedKeys(needed) {
			units = append(units, unit{needed[table]})
		}
		return r.commit(ctx, units, p)
	})
}

// fill stages one part. It is checked up to this member's head first, so that the
// sequencer need not read the whole log of a long revert again for each part.
func (r *reversion) fill(ctx context.Context, p part) error {
	later := r.job.later
	read, err := r.read()
	if err != nil {
		return err
	}
	if later.Any() && slices.ContainsFunc(p.ops, func(op []byte) bool { return later.Has(subjectOf(op)) }) {
		return errOvertaken
	}
	p.preparedOn = read
	_, err = r.job.send(ctx, p)
	return err
}

func (r *reversion) commit(ctx context.Context, units []unit, p part) error {
	if len(units) == 0 {
		return nil
	}
	version, err := r.job.send(ctx, p.with(units))
	if err == nil {
		r.count(units, version)
	}
	return err
}

// with returns a part that has no ops, with those of the units.
func (p part) with(units []unit) part {
	for _, u := range units {
		u.addTo(&p)
	}
	return p
}

func (r *reversion) count(units []unit, version uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Version = max(r.result.Version, version)
	for _, u := range units {
		for _, op := range u {
			delete(r.rest, op.name)
			switch {
			case op.uncounted:
			case op.kind == client.OpPut:
				r.result.Restored++
			case op.kind == client.OpDrop:
				r.result.Removed++
			case op.kind == client.OpServer:
				r.result.Servers++
			default:
				r.result.Tables++
			}
		}
	}
}

func (r *reversion) countSwitches(u *undoer) {
	for _, back := range u.switches {
		r.result.Restored += back.restored
		r.result.Removed += back.removed
	}
}

func sortedKeys[K cmp.Ordered, V any](m map[K]V) []K { return slices.Sorted(maps.Keys(m)) }

func sortedRefs(m map[history.Ref]*placement.Segment) []history.Ref {
	return slices.SortedFunc(maps.Keys(m), history.Ref.Compare)
}
