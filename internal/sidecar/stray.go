package sidecar

// A stray is an id that the engine has, and that the catalog does not say is the segment ordered.
// The sidecar's folder may have been lost, or the engine may have served another store, whose ids
// stood for other data. An engine may well skip the load of an id that it has, so a stray must be
// unloaded first. But it could also be the segment's last copy, and the source may fail at any
// moment. So a spare copy, under another id, spans the gap:
//
//	load the spare ─▶ unload the stray ─▶ load the id ─▶ unload the spare
//
// A growing copy has no rows when its load returns, so each of the two unloads waits until the
// new copy has caught up. The load fails meanwhile, and is tried again, so it holds up no other.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
)

const (
	// spareBit marks the ids of spare copies, and aliases. A store would need 2^62 segments to use it.
	spareBit = 1 << 62
	// keepingPace is how long a growing copy has to get where another was. Both go
	// on growing, so one that keeps pace might never be seen level with the other.
	keepingPace = 300 * time.Millisecond
)

// spareID is a hash of what r is. So a spare outlives its record: one that the engine already
// has was left by an earlier try, and holds r's data and no other store's.
func (s *storage) spareID(r client.SegmentInfo) uint64 {
	what := fmt.Sprintf("%q %d %q %q %q", s.identity, r.ID, r.Table, r.Name, r.Content)
	return spareBit | xxh3.HashString(what)%spareBit
}

// hasSpare reports whether the engine may have a spare copy of r.
func (s *storage) hasSpare(r client.SegmentInfo) bool {
	id := s.spareID(r)
	return s.spares.has(id) || s.wasListed(id) && (s.unloads[id] == nil || s.unloads[id].marked)
}

func (s *storage) sparesOf(replicas []client.SegmentInfo) (ids []uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, r := range replicas {
		if s.hasSpare(r) {
			ids = append(ids, s.spareID(r))
		}
	}
	return ids
}

// hasNewStray reports whether a listing has an id that the last lacked, and that was never ordered.
func (s *storage) hasNewStray(listed idSet) bool {
	for id := range listed {
		if s.isRecorded(id) || id&spareBit != 0 || s.listed.has(id) {
			continue
		}
		if _, loaded := s.loaded[id]; !loaded && !s.loading.has(id) && s.unloads[id] == nil {
			return true
		}
	}
	return false
}

// Unvouched returns the strays, and the replicas that the engine has stopped listing. After
// a restore, the holder takes those that the store does not order for orphans.
func (s *storage) Unvouched() (ids []uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for id := range s.listed {
		if !s.isRecorded(id) && id&spareBit == 0 {
			ids = append(ids, id)
		}
	}
	for id, r := range s.replicas {
		if !r.present && r.mark != ordered && s.unloads[id] == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// mayBeStray reports whether the engine may have something under r's id that a load must not
// build on. A copy that an unload was sent for is one, since there is no telling what is left of it.
func (s *storage) mayBeStray(r client.SegmentInfo) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	known, ok := s.replicas[r.ID]
	ours := ok && sameSegment(known.info, r) || s.isLoaded(r)
	return s.unloads[r.ID] != nil || s.wasListed(r.ID) && !ours
}

// clearStrays puts a spare copy of each replica in the place of a stray with its id, if there is one.
func (s *storage) clearStrays(ctx context.Context, replicas []client.SegmentInfo) error {
	suspects := slices.DeleteFunc(slices.Clone(replicas), func(r client.SegmentInfo) bool { return !s.mayBeStray(r) || s.avoidForeign(r) })
	if len(suspects) == 0 {
		return nil
	}
	ids := idsOf(suspects)
	now, err := s.lister.next(ctx)
	if err != nil {
		return err
	}
	strays := slices.DeleteFunc(suspects, func(r client.SegmentInfo) bool { return !now.ids.has(r.ID) })
	if len(strays) > 0 {
		err = s.makeSpares(ctx, strays, now.ids)
		if err != nil {
			return err
		}
	}
	return s.vacate(ctx, ids, now.ids)
}

// makeSpares returns once a spare copy can stand in for each stray.
func (s *storage) makeSpares(ctx context.Context, strays []client.SegmentInfo, listed idSet) error {
	var pairs []handover
	var doomed []uint64
	s.mu.RLock()
	for _, r := range strays {
		id := s.spareID(r)
		pairs = append(pairs, handover{from: r.ID, to: id, growing: r.Growing})
		if s.unloads[id] != nil {
			doomed = append(doomed, id)
		}
	}
	s.mu.RUnlock()
	err := s.vacate(ctx, doomed, listed)
	if err != nil {
		return err
	}

	// A growing one that is catching up is left to go on, since an engine may start it again from nothing.
	s.mu.RLock()
	wanting := slices.DeleteFunc(slices.Clone(strays), func(r client.SegmentInfo) bool {
		id := s.spareID(r)
		return r.Growing && s.spares.has(id) && s.spares.of[r.ID].loaded && listed.has(id) && !slices.Contains(doomed, id)
	})
	s.mu.RUnlock()
	err = s.loadSpares(ctx, wanting)
	if err != nil {
		return err
	}
	_, failed, err := s.checkHandovers(ctx, pairs)
	for _, cause := range failed {
		return cause // Its id is a spare's, which would mean nothing to the holder.
	}
	return err
}

// loadSpares notes each spare first, since a load that fails may leave some of them behind.
func (s *storage) loadSpares(ctx context.Context, owners []client.SegmentInfo) error {
	err := s.noteSpares(owners, false)
	if err != nil {
		return err
	}
	spares := slices.Clone(owners)
	for i, r := range owners {
		spares[i].ID = s.spareID(r)
	}
	err = s.sendLoads(ctx, spares)
	if err != nil {
		return err
	}
	return s.noteSpares(owners, true)
}

func (s *storage) noteSpares(owners []client.SegmentInfo, loaded bool) error {
	s.mu.Lock()
	for _, r := range owners {
		s.spares.put(s.spareID(r), r, loaded)
	}
	s.mu.Unlock()
	return s.saveSpares(idsOf(owners))
}

// A handover is a copy that has been loaded, and the one that it is to replace, if the engine has that.
type handover struct {
	from, to uint64
	growing  bool
}

var errCatchingUp = errors.New("a new copy of the growing segment has yet to reach the progress of the one that it replaces")

// checkHandovers says which new copies cannot be relied on yet, by their ids, and returns the listing that it went by.
func (s *storage) checkHandovers(ctx context.Context, pairs []handover) (*listing, client.LoadErrors, error) {
	before, err := s.lister.next(ctx)
	if err != nil {
		return nil, nil, err
	}
	isBehind := func(p handover, now *listing) bool {
		if !p.growing || !before.ids.has(p.from) {
			return false
		}
		reached := now.progressOf(p.to)
		return reached == 0 || reached < before.progressOf(p.from)
	}
	after := before
	if slices.ContainsFunc(pairs, func(p handover) bool { return isBehind(p, before) }) {
		backoff.Sleep(ctx, keepingPace)
		after, err = s.lister.next(ctx)
		if err != nil {
			return nil, nil, err
		}
	}

	failed := client.LoadErrors{}
	for _, p := range pairs {
		if !after.ids.has(p.to) {
			failed[p.to] = errNotListed
			s.mu.Lock()
			delete(s.loaded, p.to)
			s.mu.Unlock()
		} else if isBehind(p, after) {
			failed[p.to] = errCatchingUp
		}
	}
	return after, failed, nil
}
