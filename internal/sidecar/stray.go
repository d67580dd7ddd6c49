package sidecar

// A stray is an id that the engine has, and that the catalog does not say is the segment ordered.
// The sidecar's folder may have been lost, or the engine may have served another store, whose ids
// stood for other data. An engine may well skip the load of an id that it has, so a stray must be
// unloaded first. But it could also be the segment's last copy, and the source may fail at any
// moment. So a spare copy, under another id, spans the gap:
//
//	load the spare ─▶ unload the stray ─▶ load the id ─▶ unload the spare

import (
	"context"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/client"
)

// spareID is a hash of what r is. So a spare needs no record: one that the engine already has was
// left by an earlier try, and holds r's data and no other store's.
func (s *storage) spareID(r client.SegmentInfo) uint64 {
	what := fmt.Sprintf("%q %d %q %q %q", s.identity, r.ID, r.Table, r.Name, r.Content)
	return spareBit | xxh3.HashString(what)%spareBit
}

// hasNewStray reports whether a listing has an id that the last lacked, and that was never ordered.
func (s *storage) hasNewStray(listed idSet) bool {
	for id := range listed {
		if _, held := s.held[id]; held || id&spareBit != 0 || s.listed.has(id) {
			continue
		}
		if _, ordered := s.catalog.lookup(id); !ordered {
			return true
		}
	}
	return false
}

// unheldOf returns the ids of a listing that are not held, or are among those lost.
func (s *storage) unheldOf(listed idSet, lost []uint64) (ids []uint64) {
	gone := setOf(lost)
	for id := range listed {
		if _, held := s.held[id]; !held || gone.has(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (s *storage) isListed(id uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.listed.has(id)
}

func (s *storage) isUnrecordedStray(r client.SegmentInfo) bool {
	_, recorded := s.catalog.lookup(r.ID)
	return !recorded && s.isListed(r.ID)
}

func (s *storage) isStray(r client.SegmentInfo) bool {
	if !s.isListed(r.ID) {
		return false
	}
	known, ok := s.catalog.lookup(r.ID)
	return !ok || known.Table != r.Table || known.Name != r.Name || known.Content != r.Content
}

// clearStrays puts a spare copy of each replica in the place of a stray with its id, if there is one.
func (s *storage) clearStrays(ctx context.Context, replicas []client.SegmentInfo) error {
	var strays []uint64
	var spares []client.SegmentInfo
	for _, r := range replicas {
		if s.isStray(r) {
			strays = append(strays, r.ID)
			r.ID = s.spareID(r)
			spares = append(spares, r)
		}
	}
	if len(strays) == 0 {
		return nil
	}
	// They are noted first, since a load that fails may leave some of them behind.
	s.mu.Lock()
	for _, spare := range spares {
		s.spares.add(spare.ID)
	}
	s.mu.Unlock()
	err := s.engine.load(ctx, spares)
	if err != nil {
		return err
	}
	return s.engine.unload(ctx, strays)
}

// dropSpares unloads any spare copies of replicas that are now loaded under their own ids.
func (s *storage) dropSpares(ctx context.Context, loaded []client.SegmentInfo) error {
	var spares []uint64
	s.mu.RLock()
	for _, r := range loaded {
		if id := s.spareID(r); s.spares.has(id) || s.listed.has(id) {
			spares = append(spares, id)
		}
	}
	s.mu.RUnlock()
	if len(spares) == 0 {
		return nil
	}
	err := s.engine.unload(ctx, spares)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range spares {
		delete(s.spares, id)
	}
	return nil
}
