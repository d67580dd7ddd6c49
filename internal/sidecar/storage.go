package sidecar

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/feed/bootclock"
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

func idsOf(replicas []client.SegmentInfo) []uint64 {
	ids := make([]uint64, len(replicas))
	for i, r := range replicas {
		ids[i] = r.ID
	}
	return ids
}

// A replica is what the sidecar knows of an id that it has told the engine to load.
//
//	      Load           Record             a listing lacks it
//	none ─────▶ ordered ───────▶ unmarked ◀───────────────────▶ absent
//	                                ▲       a listing has it       │
//	                                └────────── reordered ◀────────┘
//	                                  Record                 Load
//
// Only an unload, or a sign of another store's disk, ends a record.
type replica struct {
	info client.SegmentInfo
	mark mark
	// present says that the engine has it, as far as is known. The holder is shown no other.
	present bool
	// unseen says that a request about it has failed, and no listing has shown it since.
	unseen bool
	// since is the clock when a request last changed it. A listing asked for earlier says nothing of it.
	since uint64
}

func sameSegment(a, b client.SegmentInfo) bool {
	return a.ID == b.ID && a.Table == b.Table && a.Name == b.Name && a.Content == b.Content
}

// storage is the engine as a [client.Storage]. It vouches for a replica once the engine has said
// that it is loaded and has then listed it, and until a listing lacks it or an unload is sent.
type storage struct {
	engine  *engine
	catalog *catalog
	// identity is the store's.
	identity string
	// stopping ends with the sidecar, which must not wait for an unload.
	stopping  context.Context
	pace      loadPace
	lister    lister
	assurance assurance
	adoption  adoption
	// relist asks the watcher for a listing soon. It may be nil.
	relist chan<- struct{}

	mu       sync.RWMutex
	replicas map[uint64]replica
	clock    uint64
	// loading ids are in a call of Load, which no sign of another store's disk has made void.
	loading idSet
	// loaded has the replicas whose load has succeeded and that are not yet vouched for.
	loaded  map[uint64]client.SegmentInfo
	unloads map[uint64]*unload
	// found replicas were listed with no load under way, so the holder may not know of them.
	found idSet
	// recognized replicas have no record, but the store has said that they were online here.
	recognized map[uint64]client.SegmentInfo
	// listed is the watcher's latest listing. Until the first, it has the strays seen before the start.
	listed idSet
	// listsMadeUp says that listed has a spare, or an alias that is not known.
	listsMadeUp bool
	spares      spares
	// growing is true if a growing replica was present at that listing. progress has what
	// it said of them, and is replaced whole.
	growing     bool
	progress    map[uint64]int64
	badProgress error
	progressAt  bootclock.Instant // When it was asked for.
	// unloadedAt has the clock at which ids were unloaded, until a later listing has come.
	unloadedAt map[uint64]uint64
}

// newStorage takes all that was ever loaded as present, until the first listing says otherwise.
func newStorage(stopping context.Context, e *engine, c *catalog, identity string) (*storage, error) {
	s := &storage{
		engine: e, catalog: c, identity: identity, stopping: stopping, lister: lister{engine: e, life: stopping},
		replicas: map[uint64]replica{}, loading: idSet{}, loaded: map[uint64]client.SegmentInfo{}, unloads: map[uint64]*unload{},
		found: idSet{}, recognized: map[uint64]client.SegmentInfo{}, spares: spares{owners: map[uint64]uint64{}, of: map[uint64]spare{}},
		unloadedAt: map[uint64]uint64{},
	}
	marks, err := c.marks()
	if err != nil {
		return nil, err
	}
	for id, m := range marks {
		if m == unloading {
			s.unloads[id] = &unload{marked: true, open: true}
		}
		if m != absent && m != reordered {
			marks[id] = ordered
		}
	}
	err = c.each(func(r client.SegmentInfo) {
		s.replicas[r.ID] = replica{info: r, mark: marks[r.ID], present: !marks[r.ID].awaitsLoad()}
	})
	if err != nil {
		return nil, err
	}
	err = c.eachAlias(func(a aliasLine) {
		// The last release knows no aliases. A copy that only it has confirmed is under its own id.
		if a.Held || !s.isRecorded(a.ID) || marks[a.ID] != unmarked {
			e.aliases.set(a.ID, a.Alias)
		}
	})
	if err != nil {
		return nil, err
	}
	spared, err := c.spared()
	if err != nil {
		return nil, err
	}
	for _, c := range spared {
		s.spares.put(s.spareID(c.info), c.info, c.loaded)
	}
	s.listed, err = c.strays()
	return s, err
}

// save makes the catalog agree with memory on these ids. It reads
// them within the transaction, so that the last save always wins.
func (s *storage) save(ids []uint64) error {
	return s.catalog.write(ids, func(id uint64) (info *client.SegmentInfo, m mark, alias uint64) {
		s.mu.RLock()
		defer s.mu.RUnlock()
		if r, ok := s.replicas[id]; ok {
			info, m = &r.info, r.mark
		}
		if u := s.unloads[id]; u != nil && u.marked {
			m = unloading
		}
		return info, m, s.engine.aliases.get(id)
	})
}

// IDs implements [client.Storage].
func (s *storage) IDs() iter.Seq[uint64] {
	s.mu.RLock()
	defer s.mu.RUnlock()
	ids := make([]uint64, 0, len(s.replicas))
	for id, r := range s.replicas {
		if s.isSound(r) {
			ids = append(ids, id)
		}
	}
	return slices.Values(ids)
}

// Lookup implements [client.Storage].
func (s *storage) Lookup(id uint64) (client.SegmentInfo, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	r := s.replicas[id]
	if !r.present && s.spares.of[id].shown {
		return s.spares.of[id].info, true
	}
	return r.info, r.present
}

// NeedsLoad tells the holder not to confirm a replica that Lookup finds.
func (s *storage) NeedsLoad(id uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return !s.isSound(s.replicas[id])
}

func (s *storage) isSound(r replica) bool {
	return r.present && !r.unseen && !r.mark.awaitsLoad() && s.unloads[r.info.ID] == nil
}

// Load implements [client.Storage]. The replicas are not held until [storage.Record].
func (s *storage) Load(ctx context.Context, replicas []client.SegmentInfo) error {
	replicas = s.beginLoad(replicas)
	defer s.endLoad(replicas)
	s.recoverAliases(replicas)
	replicas = s.takeRecognized(replicas)
	err := s.clearStrays(ctx, replicas)
	if err != nil {
		return err
	}
	// The record comes first, so that a crash cannot leave the engine with an id that nobody knows.
	err = s.save(s.order(replicas))
	if err != nil {
		return err
	}
	return s.fetchUnlessReturned(ctx, replicas)
}

// beginLoad returns those of replicas that need a load. The others have come back by themselves.
func (s *storage) beginLoad(replicas []client.SegmentInfo) (needed []client.SegmentInfo) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range replicas {
		known, ok := s.replicas[r.ID]
		if s.isSound(known) && sameSegment(known.info, r) {
			continue
		}
		if ok {
			known.present = false
			s.replicas[r.ID] = known
		}
		s.loading.add(r.ID)
		needed = append(needed, r)
	}
	return needed
}

func (s *storage) endLoad(replicas []client.SegmentInfo) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range replicas {
		delete(s.loading, r.ID)
	}
}

// order makes the records that are needed before a load, and returns their ids.
func (s *storage) order(replicas []client.SegmentInfo) (ids []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range replicas {
		switch known, ok := s.replicas[r.ID]; {
		case !s.loading.has(r.ID):
		case ok && known.mark != ordered && sameSegment(known.info, r):
			known.mark = reordered
			s.replicas[r.ID] = known
			ids = append(ids, r.ID)
		case !ok && s.hasSpare(r):
			// A stray is an id that nobody knows already, and stays one until its spare can go.
		default:
			s.replicas[r.ID] = replica{info: r, mark: ordered}
			ids = append(ids, r.ID)
		}
	}
	return ids
}

// fetch has the engine load copies. A growing one that is catching up
// is left to go on, since an engine may start it again from nothing.
func (s *storage) fetch(ctx context.Context, copies []client.SegmentInfo) error {
	s.mu.RLock()
	copies = slices.DeleteFunc(slices.Clone(copies), func(r client.SegmentInfo) bool { return r.Growing && s.isLoaded(r) })
	s.mu.RUnlock()
	err := s.sendLoads(ctx, copies)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range copies {
		if s.loading.has(r.ID) {
			s.loaded[r.ID] = r
		}
	}
	return nil
}

func (s *storage) sendLoads(ctx context.Context, copies []client.SegmentInfo) error {
	// There are more only if the engine has just lost copies that were recognized.
	for some := range slices.Chunk(copies, mostPerLoad) {
		err := s.checkBound(ctx)
		if err != nil {
			return err
		}
		began := time.Now()
		err = s.engine.load(ctx, some)
		s.pace.note(len(some), time.Since(began), err)
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *storage) isLoaded(r client.SegmentInfo) bool {
	known, ok := s.loaded[r.ID]
	return ok && sameSegment(known, r)
}

// BacklogBatch tells the holder how many replicas to load in one call, while many wait.
func (s *storage) BacklogBatch() int { return s.pace.batch() }

var errNotListed = errors.New("the engine's /load succeeded, but its /segments lacks the id")

// Record is called by the holder between a load and its confirmation. Another copy may be
// unloaded on that word, so it waits to see the replicas in a listing.
func (s *storage) Record(loaded []client.SegmentInfo) error {
	if len(loaded) == 0 {
		return nil
	}
	var pairs []handover
	for _, r := range loaded {
		pairs = append(pairs, handover{from: s.spareID(r), to: r.ID, growing: r.Growing})
	}
	seen, failed, err := s.checkHandovers(s.stopping, pairs)
	if err != nil {
		return err
	}
	loaded = slices.DeleteFunc(slices.Clone(loaded), func(r client.SegmentInfo) bool { return failed[r.ID] != nil })
	err = s.hold(loaded, seen)
	if err != nil {
		return err
	}
	loaded = slices.DeleteFunc(loaded, func(r client.SegmentInfo) bool { return s.NeedsLoad(r.ID) })
	if spares := s.sparesOf(loaded); len(spares) > 0 {
		err = s.unload(s.stopping, spares)
	}
	if err != nil || len(failed) == 0 {
		return err
	}
	return failed
}

// hold vouches for replicas that have been loaded and listed.
func (s *storage) hold(replicas []client.SegmentInfo, seen *listing) error {
	var changed []uint64
	s.mu.Lock()
	s.clock++
	for _, r := range replicas {
		if !s.isLoaded(r) {
			continue // It needed no load, or the engine has since shown another store's disk.
		}
		delete(s.loaded, r.ID)
		delete(s.recognized, r.ID)
		if r.Growing {
			s.endHandover(r.ID, seen.progressOf(r.ID))
		}
		r = lineOf(r).info()
		known := s.replicas[r.ID]
		if known.mark.awaitsLoad() || known.info != r {
			known.mark = unmarked
			changed = append(changed, r.ID)
		}
		s.replicas[r.ID] = replica{info: r, mark: known.mark, present: true, since: s.clock}
		if r.Growing {
			signal(s.relist) // Its change waits for its progress.
		}
	}
	s.mu.Unlock()

	err := s.save(changed)
	if err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, id := range changed {
			if r, ok := s.replicas[id]; ok {
				s.replicas[id] = replica{info: r.info, mark: ordered}
			}
		}
	}
	return err
}
