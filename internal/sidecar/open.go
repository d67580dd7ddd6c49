package sidecar

// The folder may be lost, or put back from an older copy, while an unload is open. So the store
// has a record of those too, which the holder keeps in step with this one.

import (
	"context"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// An unloadRecorder calls send while the store has the unloads on record. closed says that
// it has them no longer, which needs send to say that they are over, or never to be called.
type unloadRecorder = func(ctx context.Context, unloads holdings.OpenUnloads, send func() (over bool)) (closed bool, err error)

// RecordUnloadsWith is called by the holder, before any unload.
func (s *storage) RecordUnloadsWith(record unloadRecorder) { s.recordUnload = record }

// sendUnload has the engine unload ids. open says that the engine or the store may take that for unfinished.
func (s *storage) sendUnload(ctx context.Context, ids []uint64) (open bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, unloadTimeout)
	defer cancel()
	unloads := make(holdings.OpenUnloads, len(ids))
	for _, id := range ids {
		unloads[id] = s.aliasCount(id)
	}
	closed, unrecorded := s.recordUnload(ctx, unloads, func() bool {
		err = s.engine.unload(ctx, ids)
		return err == nil || isUnsent(err)
	})
	if unrecorded != nil {
		return !closed, unrecorded
	}
	return !closed, err
}

// OpenUnloads gives the holder the folder's record.
func (s *storage) OpenUnloads() holdings.OpenUnloads {
	s.mu.RLock()
	defer s.mu.RUnlock()
	unloads := holdings.OpenUnloads{}
	for _, id := range s.engine.aliases.ids() {
		unloads[id] = s.aliasCount(id) - 1
	}
	for id, u := range s.unloads {
		if u.open {
			unloads[id] = s.aliasCount(id)
		}
	}
	return unloads
}

// LearnUnloads takes the store's record from the holder, and returns the replicas that no longer count.
func (s *storage) LearnUnloads(unloads holdings.OpenUnloads) (lost []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.clock++
	for id, nth := range unloads {
		count, u := s.aliasCount(id), s.unloads[id]
		if count > nth || u != nil && (u.sending || u.open && count == nth) {
			continue
		}
		if s.isSound(s.replicas[id]) || s.loading.has(id) {
			lost = append(lost, id)
		}
		s.learnUnload(id, nth)
	}
	return lost
}

// learnUnload leaves id as if this process had seen the unload of its nth alias fail.
func (s *storage) learnUnload(id, nth uint64) {
	for s.aliasCount(id) < min(nth, mostAliases) {
		s.engine.aliases.renew(id, s.identity)
	}
	s.unloads[id] = &unload{open: true, marked: true, ended: s.clock}
	delete(s.loaded, id)
	delete(s.loading, id)
	if r, ok := s.replicas[id]; ok {
		r.mark = ordered
		s.replicas[id] = r
		s.found.add(id)
	}
	// A copy that was loaded after that unload is the one that matters.
	if s.listed.has(aliasAfter(s.engine.aliases.engineID(id), s.identity)) {
		s.forgetUnload(id)
		delete(s.replicas, id)
	}
}
