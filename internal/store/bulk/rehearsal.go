package bulk

import (
	"context"
	"errors"
	"sync"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/intake"
	"github.com/tidemark/tidemark/internal/store/write/stage"
	"github.com/tidemark/tidemark/placement"
)

// A rehearsal takes a job's changes in place of the sequencer, on a snapshot of its own, to
// put them to the rules that force overrules. It orders no load, and takes every running server to confirm.
type rehearsal struct {
	mu     sync.Mutex
	head   *placement.Snapshot
	nextID placement.SegmentID
}

// rehearsalIDs is past any id that a store gives out.
const rehearsalIDs = 1 << 61

// errUnforeseen ends a rehearsal that has met something else, which may be its own doing: it sees no later writer and no load.
var errUnforeseen = errors.New("the rehearsal cannot go on")

// rehearse calls commit with a job whose changes go nowhere. It returns the refusal that they would meet for want of force.
func (j *Job) rehearse(ctx context.Context, head *placement.Snapshot, commit func(*Job) error) error {
	member := j.Member
	member.Write = (&rehearsal{head: head, nextID: rehearsalIDs}).write
	if err := commit(&Job{Member: member, name: j.name, later: j.later}); refusal.Is(err, refusal.NeedsForce) {
		return err
	}
	return ctx.Err()
}

func (r *rehearsal) write(_ context.Context, part intake.Part) (uint64, error) {
	change, err := part.Parse()
	if err != nil {
		return 0, errUnforeseen
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	draft, err := change.Evaluate(r.head, r.nextID)
	if err != nil {
		return 0, foreseen(err)
	}
	r.nextID += uint64(change.Lines)
	delta, err := draft.Delta(func(id placement.ServerID, _ placement.SegmentID) bool {
		server, _ := r.head.Server(id)
		return server.Alive
	})
	if err != nil {
		return 0, foreseen(err)
	}
	delta = stage.Mirror(r.head, hybrid.NoteWhole(r.head, delta))
	delta.Version = r.head.Version() + 1
	next, err := r.head.Seal(delta)
	if err != nil {
		return 0, errUnforeseen
	}
	r.head = next
	return 0, nil
}

// foreseen returns a refusal that the real run would meet too, and [errUnforeseen] for any other.
func foreseen(err error) error {
	if refusal.Is(err, refusal.NeedsForce) {
		return err
	}
	return errUnforeseen
}

// foresee rehearses an import that could need force.
func (im *Import) foresee(ctx context.Context) error {
	if im.force || im.counts.Added+im.counts.Changed+im.counts.Removed == 0 {
		return nil
	}
	head, err := im.job.later.Read()
	if err != nil {
		return err
	}
	return im.job.rehearse(ctx, head, func(job *Job) error {
		trial := &importRun{Import: new(*im)}
		trial.job = job
		if err := trial.commit(ctx); err != nil || trial.small() {
			return err
		}
		return trial.commitSpools(ctx, partBytes, nil, trial.strictMoves)
	})
}
