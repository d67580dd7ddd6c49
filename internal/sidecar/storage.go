package sidecar

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
)

const (
	// A load has no deadline of its own, since only the engine knows how long one takes.
	unloadTimeout = time.Minute
	// spareBit marks the ids of spare copies. A store would need 2^62 segments to use it.
	spareBit = 1 << 62
)

type idSet map[uint64]struct{}

func setOf(ids []uint64) idSet {
	s := make(idSet, len(ids))
	for _, id := range ids {
		s.add(id)
	}
	return s
}

func (s idSet) add(id uint64) { s[id] = struct{}{} }

func (s idSet) has(id uint64) bool {
	_, ok := s[id]
	return ok
}

type replica struct {
	info client.SegmentInfo
	// loaded is the clock at its load. A listing that was asked for earlier may lack it.
	loaded uint64
}

// storage is the engine as a [client.Storage]. A replica is held if the catalog has it, the engine
// has loaded it, and no later listing has lacked it.
type storage struct {
	engine  *engine
	catalog *catalog
	// identity is the store's.
	identity string
	// stopping ends with the sidecar, which must not wait for an unload.
	stopping context.Context
	pace     loadPace
	// relist asks for a listing soon. It may be nil.
	relist chan<- struct{}

	mu    sync.RWMutex
	held  map[uint64]replica
	clock uint64 // Counts loads.
	// unloading replicas may be gone from a listing without being lost.
	unloading idSet
	// listed is the engine's latest listing. Until the first, it has the strays seen before the start.
	listed idSet
	// spares are the spare copies made since the start, which that listing may be too old to show.
	spares idSet
	// growing is true if a growing replica was held at the latest listing. progress has what
	// that listing said of them, and is replaced whole.
	growing     bool
	progress    map[uint64]int64
	badProgress error
}

// newStorage takes the whole catalog as held, until the first listing says otherwise.
func newStorage(stopping context.Context, e *engine, c *catalog, identity string) (*storage, error) {
	s := &storage{engine: e, catalog: c, identity: identity, stopping: stopping, held: map[uint64]replica{}, unloading: idSet{}, spares: idSet{}}
	err := c.each(func(r client.SegmentInfo) { s.held[r.ID] = replica{info: r} })
	if err != nil {
		return nil, err
	}
	s.listed, err = c.strays()
	return s, err
}

// IDs implements [client.Storage].
func (s *storage) IDs() iter.Seq[uint64] {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Values(slices.Collect(maps.Keys(s.held)))
}

// Lookup implements [client.Storage].
func (s *storage) Lookup(id uint64) (client.SegmentInfo, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	r, ok := s.held[id]
	return r.info, ok
}

// Load implements [client.Storage].
func (s *storage) Load(ctx context.Context, replicas []client.SegmentInfo) (err error) {
	began := time.Now()
	defer func() { s.pace.note(len(replicas), time.Since(began), err) }()
	err = s.clearStrays(ctx, replicas)
	if err != nil {
		return err
	}
	// The record comes first, so that a crash cannot leave the engine with an id that nobody knows.
	// A stray is such an id already, and stays one until [storage.Record].
	err = s.catalog.put(slices.DeleteFunc(slices.Clone(replicas), s.isUnrecordedStray))
	if err != nil {
		return err
	}
	err = s.engine.load(ctx, replicas)
	if err != nil {
		return err
	}
	err = s.dropSpares(ctx, replicas)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.clock++
	for _, r := range replicas {
		s.held[r.ID] = replica{r, s.clock}
		if r.Growing {
			signal(s.relist) // Its change waits for its progress.
		}
	}
	return nil
}

// BacklogBatch tells the holder how many replicas to load in one call, while many wait.
func (s *storage) BacklogBatch() int { return s.pace.batch() }

// Record is called by the holder between a load and its confirmation.
func (s *storage) Record(loaded []client.SegmentInfo) error {
	// One that a listing has lacked since may now be on another store's disk.
	return s.catalog.put(slices.DeleteFunc(slices.Clone(loaded), func(r client.SegmentInfo) bool {
		_, held := s.Lookup(r.ID)
		return !held
	}))
}

// Unload implements [client.Storage].
func (s *storage) Unload(ids []uint64) error {
	s.mu.Lock()
	for _, id := range ids {
		s.unloading.add(id)
	}
	s.mu.Unlock()

	ctx, cancel := context.WithTimeout(s.stopping, unloadTimeout)
	defer cancel()
	err := s.engine.unload(ctx, ids)

	// After an error they still count as held. If the engine did drop some, the next listing shows it.
	s.mu.Lock()
	for _, id := range ids {
		delete(s.unloading, id)
		if err == nil {
			delete(s.held, id)
			delete(s.listed, id)
		}
	}
	s.mu.Unlock()
	if err != nil {
		return err
	}
	return s.catalog.remove(ids)
}

// compare asks the engine what it has. It returns the replicas that turn out to be lost, and the
// number of ids that the engine has and the sidecar does not hold.
func (s *storage) compare(ctx context.Context) (lost []uint64, unheld int, err error) {
	s.mu.RLock()
	asked := s.clock
	s.mu.RUnlock()
	listed, progress, err := s.engine.segments(ctx)
	if err != nil {
		return nil, 0, err
	}

	// Queries only read, so the long part leaves them free to run.
	s.mu.RLock()
	unheld = len(listed)
	growing := idSet{}
	for id, r := range s.held {
		if r.info.Growing && r.loaded <= asked && listed.has(id) {
			growing.add(id)
		}
		if listed.has(id) {
			unheld--
		} else {
			lost = append(lost, id)
		}
	}
	gained := unheld > 0 && s.hasNewStray(listed)
	s.mu.RUnlock()
	times, badProgress := progressByID(progress, growing)

	s.mu.Lock()
	defer s.mu.Unlock()
	lost = slices.DeleteFunc(lost, func(id uint64) bool {
		r, ok := s.held[id]
		return !ok || r.loaded > asked || s.unloading.has(id)
	})
	// An engine that has both lost and gained ids by itself has another disk, perhaps
	// another store's. Without records, the ids that do match count as strays too.
	if len(lost) > 0 && s.hasNewStray(listed) {
		err = s.catalog.clear()
		if err != nil {
			return nil, 0, err
		}
		lost, unheld = slices.Collect(maps.Keys(s.held)), len(listed)
		times = nil
		gained = true
	}
	// A restart must not take these strays for new ones. A load that it cut short looks like a
	// lost id, and the two together would clear the records.
	if gained {
		err = s.catalog.setStrays(s.unheldOf(listed, lost))
		if err != nil {
			return nil, 0, err
		}
	}
	s.listed = listed
	s.growing, s.progress, s.badProgress = len(growing) > 0, times, badProgress
	for _, id := range lost {
		delete(s.held, id)
	}
	return lost, unheld, nil
}
