package sequencer

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/log/keeper"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/internal/store/write/stage"
	"github.com/tidemark/tidemark/placement"
)

// A group takes whatever queues until the writer is ready for it. It closes at
// so many jobs, and to a queue at so many bytes.
const (
	maxGroupJobs  = 1024
	maxQueueBytes = 256 << 10
	// One append is under way at a time, and a full one takes three rounds of consensus. So this
	// bounds how fast a backlog clears: 1 MiB is about 190 changes of 20 ops, and a busy leader's append can take 0.2 s.
	maxSmallBytes = 4 << 20
	// Large changes get maxAloneBytes once no small one has come for aloneAfter. The first that does then waits for one such append.
	maxAloneBytes = 2 << 20
	aloneAfter    = 10 * time.Second
)

// share takes the time since the last small change.
func (q queue) share(quiet time.Duration) int {
	switch {
	case q == smallQueue:
		return maxSmallBytes
	case q == largeQueue && quiet > aloneAfter:
		return maxAloneBytes
	}
	return maxQueueBytes
}

// maxScratch is room to encode one of an import's changes.
const maxScratch = 1 << 20

// A queue is one of four in which jobs wait. Small changes have their own, so that each
// waits for at most the large one ahead of it, and not for all of an import's that are ready.
// So has the roster: however many writers wait, a server's death or return is in the next group.
// And so has the balancer, since queries may be refused until its copies are listed.
type queue int

const (
	smallQueue queue = iota
	largeQueue
	rosterQueue
	balancerQueue
	queueCount
)

// builder makes a delta on tip, which the history reaches with the recent
// entries; it may have some of those already. A nil delta commits nothing.
type builder func(tip *placement.Snapshot, recent []logentry.Entry) (*placement.Delta, error)

// job is one turn in the queue.
type job struct {
	queue queue
	meta  history.Meta
	named bool         // A writer chose its id.
	base  *uint64      // The writer's if it is named, or else [Request.Since].
	ids   *reservation // Nil for the roster.
	force bool         // The change has it.
	build builder

	version uint64
	err     error
	done    chan struct{}
}

// commit queues a job. Once taken it is always waited for, since the caller
// must not release its loads while they may yet be listed.
func (t *term) commit(ctx context.Context, j *job) (uint64, error) {
	j.done = make(chan struct{})
	if err := t.enqueue(ctx, j); err != nil {
		return 0, err
	}
	<-j.done
	return j.version, j.err
}

// enqueue returns nil once the builder has taken j.
func (t *term) enqueue(ctx context.Context, j *job) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if j.queue == smallQueue {
		// As the term ends, those in the line leave it, so this wait ends too.
		if t.door.line.Acquire(ctx, 1) != nil {
			return context.Cause(ctx)
		}
		defer t.door.line.Release(1)
	}
	select {
	case t.queues[j.queue] <- j:
		return nil
	case <-t.ctx.Done():
		return errNoTerm
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// group is the versions that one append will commit.
type group struct {
	after, tip logentry.Position
	snapshot   *placement.Snapshot // At tip.
	jobs       []*job
	versions   []keeper.Version
	bytes      [queueCount]int

	// The group before may not be in the history yet, so recent has its entries
	// and then this one's, and likewise there are two sets of keys.
	recent            []logentry.Entry
	keys, earlierKeys map[history.Key]logentry.Entry
}

func (g *group) entries() []logentry.Entry { return g.recent[len(g.recent)-len(g.versions):] }

func (g *group) next() *group {
	return &group{
		after: g.tip, tip: g.tip, snapshot: g.snapshot,
		recent: slices.Clone(g.entries()), keys: map[history.Key]logentry.Entry{}, earlierKeys: g.keys,
	}
}

// finish answers the jobs. If the group failed its refusals go too: they were
// judged on a tip that may be false.
func (g *group) finish(failed bool) {
	for _, j := range g.jobs {
		if failed {
			j.version = 0
			j.err = errNoTerm
		}
		close(j.done)
	}
}

// build fills one group while the last is being written, until the term ends.
// Every tip descends from start by this term's own versions, so nothing built
// here can commit on top of another member's.
func (t *term) build(start logentry.Position, snapshot *placement.Snapshot, full chan<- *group) {
	g, lastSmall := (&group{tip: start, snapshot: snapshot}).next(), time.Now()
	for {
		// A nil channel is never selected. So an empty group is not offered to the
		// writer, and a queue that has had its share waits for the next group.
		queues, ready := t.queues, full
		if len(g.jobs) == 0 {
			ready = nil
		}
		quiet := time.Since(lastSmall)
		for l, bytes := range g.bytes {
			if len(g.jobs) >= maxGroupJobs && queue(l) != rosterQueue || bytes >= queue(l).share(quiet) {
				queues[l] = nil
			}
		}
		var j *job
		select {
		case <-t.ctx.Done():
			g.finish(true)
			return
		case ready <- g:
			g = g.next()
			continue
		case j = <-queues[smallQueue]:
			lastSmall = time.Now()
		case j = <-queues[largeQueue]:
		case j = <-queues[rosterQueue]:
		case j = <-queues[balancerQueue]:
		}
		g.jobs = append(g.jobs, j)
		j.version, j.err = t.addOnce(g, j)
	}
}

// add gives j the next version, unless it is refused.
func (t *term) add(g *group, j *job) (uint64, error) {
	delta, err := t.buildInFormat(g, j)
	if err != nil || delta == nil {
		return g.tip.Version, err
	}
	delta = stage.Mirror(g.snapshot, delta)
	delta = premise.NoteData(g.snapshot, delta, premise.Job(j.meta.Token))
	delta = ledger.RecordAt(g.snapshot, delta, j.force, t.servers.Date())
	v, err := t.seal(g.tip, g.snapshot, delta, j.meta)
	if errors.Is(err, placement.ErrDigest) {
		// The fault is in this member's copy, and another member may have none.
		t.cfg.Keeper.Repair(err)
		return 0, errNoTerm
	}
	if err != nil {
		return 0, refusal.From(err, refusal.Invalid)
	}
	if j.ids != nil {
		// Not once it has committed: the very next job may be an equal change.
		j.ids.spent.Store(true)
	}
	t.touched.Note(delta)
	g.append(v, j.meta.Key(), j.queue)
	return g.tip.Version, nil
}

func (g *group) append(v keeper.Version, key history.Key, l queue) {
	g.versions = append(g.versions, v)
	g.recent = append(g.recent, v.Entry)
	g.keys[key] = v.Entry
	g.bytes[l] += v.Entry.Size()
	g.tip = v.Entry.Position()
	g.snapshot = v.Snapshot
}

// seal makes the version that a delta leads to, with its entry for the log.
func (t *term) seal(after logentry.Position, before *placement.Snapshot, delta *placement.Delta, meta history.Meta) (keeper.Version, error) {
	delta.Version = after.Version + 1
	snapshot, err := before.Seal(delta)
	if err != nil {
		return keeper.Version{}, err
	}
	meta.Undo, err = history.Undo(before, delta)
	if err != nil {
		return keeper.Version{}, err
	}
	encoded, err := delta.AppendBinary(slices.Grow(t.scratch[:0], roughSize(delta)))
	if err != nil {
		return keeper.Version{}, err
	}
	if cap(encoded) <= maxScratch {
		t.scratch = encoded
	}
	meta.Time = time.Now().UnixMilli()
	// The entry is kept for an hour, so it gets a copy without spare room.
	entry := logentry.New(after, meta.Encode(), bytes.Clone(encoded))
	entry = history.WithSwitches(entry, before, delta, snapshot)
	return keeper.Version{Entry: entry, Delta: delta, Snapshot: snapshot}, nil
}

// roughSize is a guess at the length of a delta's encoding. A large buffer left to
// grow by itself is copied a dozen times, while every other change waits.
func roughSize(d *placement.Delta) (size int) {
	for i := range d.Tables {
		for j := range d.Tables[i].Put {
			size += 32 + len(d.Tables[i].Put[j].Name)
		}
		for _, name := range d.Tables[i].Remove {
			size += 20 + len(name)
		}
	}
	return size
}
