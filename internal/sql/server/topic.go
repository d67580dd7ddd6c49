package server

// A growing replica of a Kafka partition keeps pieces as one of a file does. It needs no bookmark, since its uri says which rows it has.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/stream"
)

const (
	// stalledPollEvery spares the brokers, since each such poll fetches the same records.
	stalledPollEvery = time.Second
	// readOnFor is how long a replica that a commit has ended goes on. That is for routers on the older version.
	readOnFor = 3 * time.Second
	// briefFailure is how long fetches may fail with no warning, as while a partition's leader moves.
	briefFailure = 2 * time.Second
)

// topicGrowth is replaced with its replica, and never changed.
type topicGrowth struct {
	loaded time.Time
	// next is the first record that it has not read.
	next kafka.Place
	// stable and end are goals for the replica's readAt and progress. They differ while a transaction is open: the
	// records that were acknowledged behind it cannot be read yet, but no other replica has them either.
	stable, end goal
	// atEnd says that the last poll left nothing that it could read.
	atEnd bool
	// described is the topic as the brokers last gave it.
	described kafka.Topic
	stopped   error
	setAside  int
	lastAside string
}

// goal is where a partition ended at a time. The zero value has been reached.
type goal struct{ offset, at int64 }

// pursue returns the latest time whose goal an offset has reached, or 0, and then has the earliest that it has not.
// So a reader that is always a little behind still has a progress.
func (g *goal) pursue(latest goal, offset int64) (reached int64) {
	if offset < g.offset {
		return 0
	}
	reached, *g = g.at, latest
	if offset >= latest.offset {
		return latest.at
	}
	return reached
}

// followTopic catches up with a partition, and then polls it for as long as the replica is held.
// A bad record does not fail the load: every replica stops before the same one.
func (e *engine) followTopic(ctx context.Context, r *replica) error {
	place, err := kafka.ParsePlace(r.URI)
	switch {
	case err != nil:
		return err
	case e.kafka == nil:
		return errors.New("a server needs --kafka to take a topic's segment")
	}
	if r.cursor.Header, err = place.ReadColumns(ctx); err != nil {
		return err
	}
	r.topic = &topicGrowth{loaded: time.Now(), next: place}
	r.readAt, r.progress = noProgress, noProgress
	for err = e.addPiece(ctx, r, stream.Rows{}); err == nil && r.readAt == noProgress; {
		old := r
		if r, err = e.pollTopic(ctx, old); err != nil && old.topic.next != place {
			r, err = e.pollAgain(ctx, old, err)
		} else if errors.As(err, new(kafka.Parted)) {
			// Kafka has replaced all of its rows. It loads with none and no progress, so that the records before it can be sealed.
			r.readAt, r.stall, err = time.Now().UnixMilli(), err, nil
		}
		e.sweeper.discard(old.pieces, r.pieces)
		client.LoadAdvanced(ctx)
	}
	if err != nil {
		e.sweeper.discard(r.pieces, nil)
		return err
	}
	e.growing.Store(r.ID, struct{}{})
	e.held.Store(r.ID, r)
	e.following.Go(func() { e.keepUpWithTopic(r) })
	return nil
}

// pollAgain keeps what a load has read through a short failure, as while a partition's leader moves.
func (e *engine) pollAgain(ctx context.Context, r *replica, err error) (*replica, error) {
	for failed := time.Now(); err != nil && !errors.Is(err, kafka.ErrLost) && time.Since(failed) < longSilence && backoff.Sleep(ctx, pollEvery); {
		r, err = e.pollTopic(ctx, r)
	}
	return r, err
}

func (e *engine) keepUpWithTopic(r *replica) {
	wantedAt := time.Now()
	for held := true; held; {
		if !backoff.Sleep(e.life, r.pauseBeforePoll()) {
			return // As in [engine.keepUp].
		}
		if e.stateOf(r.ID) != client.Released {
			wantedAt = time.Now()
		}
		next := r
		if time.Since(wantedAt) < readOnFor {
			next = e.pollOrStall(r)
		} else { // A busy partition has several such replicas in their grace period, and each would do its successor's work again.
			backoff.Sleep(e.life, pollEvery)
		}
		held = e.held.CompareAndSwap(r.ID, r, next)
		e.sweeper.discard(r.pieces, next.pieces)
		r = next
	}
	e.sweeper.discard(r.pieces, nil)
}

func (r *replica) pauseBeforePoll() time.Duration {
	switch {
	case r.topic.stopped != nil || errors.Is(r.stall, kafka.ErrLost):
		return stalledPollEvery
	case r.topic.atEnd || r.stall != nil:
		return pollEvery
	}
	return time.Microsecond
}

func (e *engine) pollOrStall(old *replica) *replica {
	next, err := e.pollTopic(e.life, old)
	if err == nil || e.life.Err() != nil {
		return next
	}
	r := *old
	r.stall = err
	if old.stall == nil {
		e.logger.Warn("a topic's segment cannot read on", "table", r.Table, "segment", r.Name, "error", err)
		e.checkDatabase(e.life)
	}
	return &r
}

var errClosed = errors.New("its topic has been deleted")

// pollTopic returns a replica with the rows of one more fetch, or after an error the old one.
func (e *engine) pollTopic(ctx context.Context, old *replica) (*replica, error) {
	if old.topic.next.Closed { // As at a bad record, it has all that any replica can have. Its progress promises no row.
		r, t := *old, *old.topic
		r.topic, r.readAt, t.stopped = &t, time.Now().UnixMilli(), errClosed
		return &r, nil
	}
	fetched, err := e.kafka.Fetch(ctx, old.topic.next)
	if err != nil {
		return old, err
	}
	r, t := *old, *old.topic
	batch := fetched.Rows(r.cursor.Header, r.cursor.Unread, t.next.SetAside)
	r.topic, r.stall, r.cursor.Unread = &t, nil, batch.Unread
	if batch.Rows.Len() > 0 {
		var merged []piece
		if err = e.addPiece(ctx, &r, batch.Rows); err == nil {
			merged, err = e.merge(ctx, &r)
		}
		if err != nil {
			e.sweeper.discard(r.pieces, old.pieces)
			return old, fmt.Errorf("storing the rows from %s: %w", t.next.Where(), err)
		}
		e.sweeper.discard(merged, old.pieces)
		r.setShape()
	}
	r.advanceInTopic(fetched, batch)
	return &r, nil
}

// advanceInTopic follows the storing of a batch.
func (r *replica) advanceInTopic(fetched kafka.Fetched, batch kafka.Batch) {
	t, asked := r.topic, fetched.Asked.UnixMilli()-1 // More records can come within that millisecond.
	t.atEnd = batch.Next.Offset >= fetched.Stable || batch.Next.Offset == t.next.Offset
	t.next.Position, t.described, t.stopped = batch.Next, fetched.Topic, nil
	if n := len(batch.SetAside); n > 0 {
		t.setAside, t.lastAside = t.setAside+n, batch.SetAside[n-1].Error()
	}
	r.readAt = max(r.readAt, t.stable.pursue(goal{fetched.Stable, asked}, batch.Next.Offset))
	if batch.Stopped != nil {
		// It has all that any replica can have. If it said less, no move or commit could pass the store, nor could the cure.
		t.stopped, r.readAt = errors.New(batch.Stopped.Error()), asked
	}
	// No segment has the rows of a new partition yet, so the progress stays where there was last known to be none.
	if reached := t.end.pursue(goal{fetched.End, asked}, batch.Next.Offset); t.described.Partitions() <= t.next.Partitions {
		r.progress = max(r.progress, min(reached, fetched.Topic.Asked.UnixMilli()-1))
	}
}

func (r *replica) topicTroubles() (all []trouble) {
	const seeIngest = "see that `tidemark-sql ingest` is running"
	switch t, unread := r.topic, time.Since(time.UnixMilli(r.readAt)); {
	case r.stall != nil && (unread > briefFailure || errors.Is(r.stall, kafka.ErrLost)):
		all = append(all, trouble{"it has stalled, so later rows are not read", r.stall.Error()})
	case t.stopped != nil:
		all = append(all, trouble{"it has stalled, so later rows are not read", t.stopped.Error()})
	case unread > longSilence:
		all = append(all, trouble{"a server has fallen behind", "it has not reached the end of its partition since " + dated(r.readAt)})
	case t.described.Partitions() > t.next.Partitions:
		all = append(all, trouble{"its topic has new partitions that are not read yet", seeIngest})
	case min(time.Since(t.described.Asked), time.Since(t.loaded)) > longSilence:
		all = append(all, trouble{"its progress has stopped", t.described.Unheard + " does not answer, and may lead a new partition"})
	case r.readAt-max(r.progress, t.loaded.UnixMilli()) > longSilence.Milliseconds():
		all = append(all, trouble{"its progress has stopped", fmt.Sprintf("a producer's transaction is open at offset %d, and holds back the records after it", t.next.Offset)})
	}
	if unread := r.cursor.Unread; len(unread) > 0 {
		all = append(all, trouble{"its rows have fields that are not read yet", fmt.Sprintf("%s, to add %q", seeIngest, unread)})
	}
	return all
}

// notices are for answers alone, since an operator has chosen what they tell of.
func (r *replica) notices() []trouble {
	if r.topic == nil || r.topic.setAside == 0 {
		return nil
	}
	return []trouble{{"bad records are set aside", fmt.Sprintf("%d since it was last sealed, and %s", r.topic.setAside, r.topic.lastAside)}}
}
