package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/log/lines"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
)

const maxKeptNames = 100

var (
	errOvertaken = refusal.New(refusal.Changed, "a writer has changed a segment that was being reverted")
	errHalved    = refusal.New(refusal.Changed, "to undo part of the range could lose rows or count them twice")
)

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
	r.run.settings, r.run.layouts, err = settingsBefore(entries, head)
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
	var last string
	for {
		err := r.attempt(ctx)
		// An op turns invalid if a server that it names has been retired meanwhile. One that is so again was not overtaken.
		overtaken := refusal.Is(err, refusal.Changed) || refusal.Is(err, refusal.Invalid) && err.Error() != last
		last = fmt.Sprint(err)
		if !overtaken || errors.Is(err, errHalved) || tries.tooMany(r.result.Kept) {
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
		head: head, run: r.run, from: r.request.From, later: r.job.later, name: r.name, partial: r.request.Partial, otherRows: r.request.OtherRows,
		sizes: map[string]int{}, declared: map[string]bool{}, renumbered: map[string]bool{}, keptNew: map[string]bool{}, described: map[string]bool{},
		early: map[string]undoOp{}, late: map[string]undoOp{}, returning: segmentsByTable{},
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

	if err := u.checkTrades(); err != nil {
		return err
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
	// The last release's leader would refuse the field. Without it, data that comes meanwhile only costs another attempt.
	p.otherRows = u.otherRows && upgrade.Has(u.head, upgrade.Format6)
	if u.isLarge(all) {
		return r.commitStaged(ctx, u, p)
	}
	p.watch = u.watch()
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
