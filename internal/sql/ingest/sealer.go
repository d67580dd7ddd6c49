package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/stream"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/synced"
)

const (
	// readEvery is the pause at a partition's end, and so about how long a new field goes unseen.
	readEvery = 250 * time.Millisecond
	// retryEvery is that after a failure.
	retryEvery = time.Second
	// mostFiles bounds a commit by a sealer that never reaches the end, and mostAsideBytes the bad records that it keeps in memory.
	mostFiles, mostAsideBytes = 64, 64 << 20
)

// sealer reads one growing segment's records as its servers do, and commits them once. It reads through the tape, so it can be ended at any time.
type sealer struct {
	*Config
	pending *atomic.Pointer[client.Change]
	segment growing
	tape    *tape
	format  uint64
	stop    context.CancelFunc
	told    atomic.Pointer[report]

	spool *spool
	// first is when it first read on. A record's own time is its producer's word, and may be years old.
	first time.Time
}

// report is all that a sealer shares.
type report struct {
	trouble error
	// fields must become columns, or replace narrower ones, before it can read on.
	fields []stream.Field
	// committed is the version that has ended its segment.
	committed uint64
}

var errUnread = errors.New("it has yet to read the topic")

func (in *Ingester) startSealer(ctx context.Context, segment growing) *sealer {
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx)) // One that Start begins goes on in Run. Close ends it.
	s := &sealer{Config: &in.Config, pending: &in.pending, segment: segment, tape: in.tapeOf(segment.Partition), format: in.table.format, stop: stop}
	s.told.Store(new(report))
	if was := synced.MarkIn(in.table.settings); was.State != "" { // The mark stays until it has looked for itself.
		s.told.Store(&report{trouble: errUnread})
	}
	wake := func() {
		select {
		case in.wake <- struct{}{}:
		default:
		}
	}
	in.running.Go(func() {
		defer stop()
		for s.run(ctx, in.shop, wake); errors.Is(s.report().trouble, errDamaged) && backoff.Sleep(ctx, retryEvery); {
			s.Logger.Warn("a partition's rows are read again", "table", s.Table, "partition", segment.Partition, "why", s.report().trouble)
			s.run(ctx, in.shop, wake)
		}
	})
	return s
}

func (s *sealer) report() report { return *s.told.Load() }

// endedBy reports whether it had committed by a version.
func (s *sealer) endedBy(version uint64) bool {
	committed := s.report().committed
	return committed != 0 && committed <= version
}

// persist repeats a step until it succeeds, and reports whether it has. No repeat mends damage to the spool.
func (s *sealer) persist(ctx context.Context, step func() error) bool {
	for err := step(); err != nil; err = step() {
		s.told.Store(&report{trouble: err})
		if errors.Is(err, errDamaged) || !backoff.Sleep(ctx, retryEvery) {
			return false
		}
	}
	return true
}

func (s *sealer) run(ctx context.Context, shop *workshop, wake func()) {
	if !s.persist(ctx, func() error {
		header, err := s.segment.ReadColumns(ctx)
		s.spool = newSpool(shop, s.Logger.With("table", s.Table), header, s.segment.Log(), s.segment.Place)
		return err
	}) {
		return
	}
	defer s.spool.discard()
	defer s.logUncommitted()
	for {
		pause, due := s.read(ctx)
		if due {
			break
		}
		if s.report().fields != nil {
			wake()
		}
		if !backoff.Sleep(ctx, pause) {
			return
		}
	}
	var sealed []client.Segment
	var successor kafka.Place
	if !s.persist(ctx, func() (err error) {
		if successor, err = writable(s.spool.next, s.format); err == nil {
			sealed, err = s.spool.save(ctx, s.Folder)
		}
		return err
	}) {
		return
	}
	// It needs no guard: it is refused once the segment has gone.
	replace := client.Op{Op: client.OpReplace, Segment: client.Segment{Table: s.Table}, Drop: []string{s.segment.name}, Add: append(slices.Clip(sealed), segmentAt(successor))}
	change := client.Change{Ops: []client.Op{replace}}
	s.persist(ctx, func() error {
		for s.pending.Load() != nil && backoff.Sleep(ctx, readEvery) {
		}
		defer wake() // After a refusal, the segment may have gone.
		return s.commit(ctx, &change)
	})
}

// read spools one fetch, and reports whether it is time to commit.
func (s *sealer) read(ctx context.Context) (pause time.Duration, due bool) {
	from := s.spool.next
	fetched, replayed, err := s.tape.fetch(ctx, from)
	said := report{trouble: err}
	if err == nil {
		said.fields, said.trouble = s.spool.take(fetched, s.SealBytes)
	} else if errors.Is(err, kafka.ErrLost) || errors.Is(err, kafka.ErrNoTopic) {
		// The tape ends with this process. The file is in no segment yet, but an operator can find it in the log.
		_, unsaved := s.spool.save(ctx, s.Folder)
		said.trouble = errors.Join(err, unsaved)
	}
	s.told.Store(&said)
	next := s.spool.next.Offset
	if s.first.IsZero() && next > s.segment.Offset {
		s.first = time.Now()
	}
	if said.trouble == nil && from.Offset < next && (replayed || next < fetched.Stable) {
		// A successor must read to the end before its commit counts. A commit for each file of a backlog would have it read many times.
		return time.Microsecond, next >= fetched.Start && (len(s.spool.files) >= mostFiles || s.spool.asideBytes >= mostAsideBytes)
	}
	if pause = readEvery; said.trouble != nil {
		pause = retryEvery
	}
	// An ingester that has read less would notice no election, and seal the new log over these records. The successor's epoch stops it.
	if errors.As(err, new(kafka.Parted)) && s.format >= upgrade.Format8 {
		return pause, next > s.segment.Offset
	}
	// No successor could be loaded while other fetches fail, or from an offset that only the tape has.
	if err != nil || next == s.segment.Offset || next < fetched.Start {
		return pause, false
	}
	// Servers could not load the segment again once Kafka has deleted its start.
	onlyCopy := fetched.Start > s.segment.Offset
	return pause, onlyCopy || len(s.spool.files) > 0 || time.Since(s.first) >= s.SealAge
}

// logUncommitted names the files that it leaves. A segment may yet have one: another sealer can save the same bytes, and a reply can be lost.
func (s *sealer) logUncommitted() {
	if s.report().committed != 0 {
		return
	}
	for _, f := range s.spool.files {
		if f.segment != nil {
			s.Logger.Warn("a sealed file's commit was not confirmed, so it may be in no segment", "table", s.Table, "file", f.segment.URI)
		}
	}
}

func (s *sealer) commit(ctx context.Context, change *client.Change) error {
	next := s.spool.next
	version, err := send(ctx, s.Store, change)
	if err != nil {
		return fmt.Errorf("cannot commit up to %s: %w", next.Where(), err)
	}
	s.told.Store(&report{committed: version})
	log := s.Logger.With("table", s.Table, "partition", next.Partition, "from", s.segment.Offset, "to", next.Offset, "version", version)
	log.Info("sealed")
	if s.spool.setAside > 0 {
		log.Warn("bad records were set aside", "records", s.spool.setAside, "folder", s.Folder.URI(asideFolder))
	}
	return nil
}
