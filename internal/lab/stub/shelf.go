package stub

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/stub/stream"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/protocol/varint"
)

// compactAfter is the fewest dead records that are worth a rewrite.
const compactAfter = 1024

// shelf is a stub's [client.Storage]. Memory holds only what a query needs;
// names stay in the journal.
type shelf struct {
	dir      string
	logger   *slog.Logger
	unsynced bool         // See [Config].
	delay    atomic.Int64 // Before each load, as a time.Duration.
	// delayEach is what each replica adds to that.
	delayEach atomic.Int64
	byDefault bool // See [Config.ByDefault].

	index    atomic.Pointer[index]
	consumer stream.Consumer
	anyFile  atomic.Bool // Some replica has come from a file, and so has a digest.

	// files is held to use the journal's file, and exclusively to replace it,
	// so that loads sync side by side. It is taken before mu.
	files   sync.RWMutex
	mu      sync.Mutex // Orders writes to the journal and the index.
	journal *journal
	records int // Loads in the journal, live or not.
	growing map[uint64]struct{}
}

func openShelf(dir string, logger *slog.Logger) (*shelf, error) {
	s := &shelf{dir: dir, logger: logger, growing: map[uint64]struct{}{}}
	s.index.Store(newIndex(0))
	j, torn, err := openJournal(dir, func(place int64, kind byte, body varint.Cursor) bool {
		switch kind {
		case recordLoad, recordGrowing:
			r := readReplica(&body)
			r.Growing = kind == recordGrowing
			if body.Err() == nil && r.ID != math.MaxUint64 { // The index has no key for that.
				s.put(&r, place)
				return true
			}
		case recordUnload:
			ids := body.IDs(nil)
			if body.Err() == nil {
				s.remove(ids)
				return true
			}
		}
		return false
	})
	if err != nil {
		return nil, err
	}
	if s.journal = j; torn {
		logger.Warn("cut a torn or damaged tail off the journal", "at", j.end)
	}
	return s, nil
}

func (s *shelf) close() error { return s.journal.file.Close() }

func (s *shelf) put(r *replica, place int64) {
	x, rows := s.index.Load().withRoom(1), uint64(r.Rows)
	delete(s.growing, r.ID)
	if r.Growing {
		rows |= growingBit
		s.growing[r.ID] = struct{}{}
	}
	// Queries may be reading the id's old slot, so other data needs a new index.
	if old, found := x.probe(r.ID); found && (old.rows != rows || old.checksum != r.checksum) {
		x.remove(r.ID)
		x = x.rebuilt(1)
	}
	x.put(r.ID, rows, r.checksum, place)
	if hasFile(&r.Segment) {
		s.anyFile.Store(true)
	}
	s.index.Store(x)
	s.records++
}

func (s *shelf) remove(ids []uint64) {
	x := s.index.Load()
	for _, id := range ids {
		x.remove(id)
		delete(s.growing, id)
	}
}

// IDs implements [client.Storage].
func (s *shelf) IDs() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		s.index.Load().all(func(id uint64, _ *slot) bool { return yield(id) })
	}
}

// Lookup implements [client.Storage].
func (s *shelf) Lookup(id uint64) (client.SegmentInfo, bool) {
	if s.index.Load().held(id) == nil {
		return client.SegmentInfo{}, false
	}
	seg, ok := s.recall(id)
	return client.SegmentInfo(seg), ok
}

// Progress implements [client.Grower].
func (s *shelf) Progress() map[uint64]int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	all, progress := make(map[uint64]int64, len(s.growing)), s.consumer.Progress()
	for id := range s.growing {
		all[id] = progress
	}
	return all
}

// Digest implements [client.Digester].
func (s *shelf) Digest(id uint64) string {
	if !s.anyFile.Load() {
		return ""
	}
	r, _ := s.record(id)
	return r.digest()
}

// recall describes a replica that is held, or often one that was lately.
func (s *shelf) recall(id uint64) (holdings.Segment, bool) {
	r, ok := s.record(id)
	return r.Segment, ok
}

func (s *shelf) record(id uint64) (replica, bool) {
	s.files.RLock()
	defer s.files.RUnlock()
	slot, found := s.index.Load().probe(id)
	if !found {
		return replica{}, false
	}
	place := slot.place.Load()
	r, err := s.journal.replica(max(place, -place))
	return r, s.readable(err)
}

// readable reports whether a read of the journal succeeded, and logs why not.
func (s *shelf) readable(err error) bool {
	if err != nil && !errors.Is(err, os.ErrClosed) {
		s.logger.Error("cannot read the journal", "error", err)
	}
	return err == nil
}

// Load implements [client.Storage].
func (s *shelf) Load(ctx context.Context, orders []client.SegmentInfo) error {
	if delay := time.Duration(s.delay.Load() + int64(len(orders))*s.delayEach.Load()); delay > 0 {
		if !backoff.Sleep(ctx, delay) {
			return ctx.Err()
		}
	}
	replicas, failed := make([]replica, 0, len(orders)), client.LoadErrors{}
	for _, order := range orders {
		r, err := fetch(holdings.Segment(order))
		if err == nil {
			err = order.CheckDigest(r.digest())
		}
		if err != nil {
			failed[order.ID] = err
		} else {
			replicas = append(replicas, r)
		}
	}
	if err := s.store(replicas); err != nil || len(failed) == 0 {
		return err
	}
	return failed
}

// LoadsOneByOne has the holder load, and so confirm, each replica by itself, in the order of its orders.
func (s *shelf) LoadsOneByOne() bool { return s.delayEach.Load() > 0 }

// store makes replicas durable, and then lets queries find them.
func (s *shelf) store(replicas []replica) error {
	var records []byte
	offsets := make([]int64, len(replicas))
	for i := range replicas {
		offsets[i] = int64(len(records))
		kind := byte(recordLoad)
		if replicas[i].Growing {
			kind = recordGrowing
		}
		records = appendRecord(records, kind, replicas[i].append)
	}
	s.files.RLock()
	defer s.files.RUnlock()
	s.mu.Lock()
	place, err := s.journal.write(records)
	s.mu.Unlock()
	if err == nil && !s.unsynced {
		err = s.journal.sync()
	}
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.index.Store(s.index.Load().withRoom(len(replicas)))
	for i := range replicas {
		s.put(&replicas[i], place+offsets[i])
	}
	return nil
}

// Unload implements [client.Storage]. It does not sync: a replica that comes
// back after a power loss is simply released again.
func (s *shelf) Unload(ids []uint64) error {
	s.mu.Lock()
	_, err := s.journal.write(appendRecord(nil, recordUnload, func(dst []byte) []byte { return varint.AppendIDs(dst, ids) }))
	if err == nil {
		s.remove(ids)
	}
	live := s.index.Load().live
	wasteful := s.records-live >= max(live, compactAfter)
	s.mu.Unlock()
	if err == nil && wasteful {
		err = s.compact()
	}
	return err
}

// compact rewrites the journal with only the replicas that are held.
func (s *shelf) compact() error {
	s.files.Lock()
	defer s.files.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	old := make([]byte, s.journal.end)
	if _, err := s.journal.file.ReadAt(old, 0); err != nil {
		return err
	}
	x := s.index.Load()
	next, content := newIndex(x.live), []byte(journalMagic)
	for id, slot := range x.all {
		record := old[slot.place.Load():]
		body := recordAt(record)
		if body == nil {
			return errors.New(journalFile + " has a damaged record; a restart repairs it")
		}
		next.put(id, slot.rows, slot.checksum, int64(len(content)))
		content = append(content, record[:recordHeader+len(body)]...)
	}
	j, err := writeJournal(s.dir, content)
	if j != nil {
		err = errors.Join(err, s.journal.file.Close())
		s.journal, s.records = j, next.live
		s.index.Store(next)
	}
	return err
}
