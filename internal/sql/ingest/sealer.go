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
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/stream"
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

// sealer reads one growing segment's records as its servers do, and commits them once.
type sealer struct {
	*Config
	pending *atomic.Pointer[client.Change]
	segment growing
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
	// readTo is where the records end that it holds, and has yet to save.
	readTo int64
	// rescued are rows that it has saved and cannot commit. If Kafka has lost what follows them, no successor can ever be loaded.
	rescued   []client.Segment
	rescuedTo int64
	// committed is the version that has ended its segment.
	committed uint64
}

var errUnread = errors.New("it has yet to read the topic")

func (in *Ingester) startSealer(ctx context.Context, segment growing) *sealer {
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx)) // One that Start begins goes on in Run. Close ends it.
	s := &sealer{Config: &in.Config, pending: &in.pending, segment: segment, stop: stop}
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
		s.run(ctx, in.shop, wake)
	})
	return s
}

func (s *sealer) report() report { return *s.told.Load() }

// endedBy reports whether it had committed by a version.
func (s *sealer) endedBy(version uint64) bool {
	committed := s.report().committed
	return committed != 0 && committed <= version
}

// persist repeats a step until it succeeds, and reports whether it has.
func (s *sealer) persist(ctx context.Context, meanwhile report, step func() error) bool {
	for meanwhile.trouble = step(); meanwhile.trouble != nil; meanwhile.trouble = step() {
		s.told.Store(new(meanwhile))
		if !backoff.Sleep(ctx, retryEvery) {
			return false
		}
	}
	return true
}

func (s *sealer) run(ctx context.Context, shop *workshop, wake func()) {
	if !s.persist(ctx, report{}, func() error {
		header, err := s.segment.ReadColumns(ctx)
		s.spool = newSpool(shop, s.Logger.With("table", s.Table), header, s.segment.Place)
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
	if !s.persist(ctx, report{readTo: s.spool.next.Offset}, func() (err error) {
		sealed, err = s.spool.save(ctx, s.Folder)
		return err
	}) {
		return
	}
	// It needs no guard: it is refused once the segment has gone.
	replace := client.Op{Op: client.OpReplace, Segment: client.Segment{Table: s.Table}, Drop: []string{s.segment.name}, Add: append(slices.Clip(sealed), segmentAt(s.spool.next))}
	change := client.Change{Ops: []client.Op{replace}}
	s.persist(ctx, report{rescued: sealed, rescuedTo: s.spool.next.Offset}, func() error {
		for s.pending.Load() != nil && backoff.Sleep(ctx, readEvery) {
		}
		defer wake() // After a refusal, the segment may have gone.
		return s.commit(ctx, &change)
	})
}

// read spools one fetch, and reports whether it is time to commit.
func (s *sealer) read(ctx context.Context) (pause time.Duration, due bool) {
	from := s.spool.next
	fetched, err := s.Kafka.Fetch(ctx, from)
	said := report{trouble: err, readTo: from.Offset}
	if err == nil {
		said = s.take(fetched)
		said.readTo = s.spool.next.Offset
	} else if errors.Is(err, kafka.ErrLost) && from.Offset > s.segment.Offset {
		said = s.rescue(ctx, err)
	}
	s.told.Store(&said)
	if said.trouble == nil && from.Offset < s.spool.next.Offset && s.spool.next.Offset < fetched.Stable {
		// A successor must read to the end before its commit counts. A commit for each file of a backlog would have it read many times.
		return time.Microsecond, len(s.spool.files) >= mostFiles || s.spool.asideBytes >= mostAsideBytes
	}
	if pause = readEvery; said.trouble != nil {
		pause = retryEvery
	}
	// Servers could not load the segment again once Kafka has deleted its start.
	onlyCopy := fetched.Start > s.segment.Offset
	// No successor could be loaded while fetches fail.
	return pause, err == nil && s.spool.next.Offset > s.segment.Offset && (onlyCopy || len(s.spool.files) > 0 || time.Since(s.first) >= s.SealAge)
}

func (s *sealer) rescue(ctx context.Context, loss error) report {
	rescued, err := s.spool.save(ctx, s.Folder)
	if err != nil {
		return report{trouble: errors.Join(loss, err)}
	}
	return report{trouble: loss, rescued: rescued, rescuedTo: s.spool.next.Offset}
}

// take spools records, unless they have fields that are no columns, or that need wider ones.
func (s *sealer) take(fetched kafka.Fetched) (said report) {
	batch := fetched.Rows(s.spool.header, nil, s.segment.SetAside)
	// A record may be bad only for having so many new fields.
	if batch.Unread != nil || batch.Stopped != nil || batch.SetAside != nil {
		columns := s.spool.header.Columns
		fields := slices.DeleteFunc(s.spool.header.Infer(fetched.Values()), func(f stream.Field) bool {
			return len(columns) >= kafka.MostColumns && !slices.ContainsFunc(columns, func(c duck.Column) bool { return c.Name == f.Name })
		})
		if len(fields) > 0 {
			return report{fields: fields}
		}
	}
	if batch.Unread != nil {
		return report{trouble: fmt.Errorf("the fields %q cannot become columns", batch.Unread)}
	}
	if s.first.IsZero() && batch.Next > s.segment.Offset {
		s.first = time.Now()
	}
	if err := s.spool.add(batch, s.SealBytes); err != nil {
		return report{trouble: err}
	}
	if batch.Stopped != nil {
		said.trouble = batch.Stopped
	}
	return said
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
