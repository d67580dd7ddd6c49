package sidecar

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/durable"
	"github.com/tidemark/tidemark/internal/feed/bootclock"
)

// An unload is remembered from before it is sent until a listing lacks its id. Closing the
// connection does not stop the engine, so until then the id is neither vouched for nor loaded.
type unload struct {
	sending bool
	// ended is the clock when the request last ended. A listing asked for earlier says nothing of it.
	ended uint64
	// open says that a request did not succeed, so the engine may act on it at any time. See alias.go.
	open bool
	// marked says that the catalog must have it too.
	marked bool
}

// Unload implements [client.Storage].
func (s *storage) Unload(ids []uint64) error { return s.UnloadWithin(ids, always) }

// A leave returns until when some copies may be deleted. Once that has passed, it asks the store for longer.
type leave = func() (until bootclock.Instant, _ error)

func always() (bootclock.Instant, error) { return bootclock.Now().Add(unloadTimeout), nil }

// mostPerUnload leaves an engine about 60 ms for each id, of the minute that an unload has.
const mostPerUnload = 1024

// UnloadWithin is how the holder unloads the copies that the store gives up. It sends
// fewer at a time if the disk has no room to write them all down.
func (s *storage) UnloadWithin(ids []uint64, allowed leave) error {
	for most := mostPerUnload; len(ids) > 0; {
		n := min(most, len(ids))
		switch err := s.unloadWithSpares(ids[:n], allowed); {
		case err == nil:
			ids = ids[n:]
		case durable.IsFull(err) && n > 1:
			most = n / 2
		default:
			return err
		}
	}
	return nil
}

func (s *storage) unloadWithSpares(ids []uint64, allowed leave) error {
	var replicas []client.SegmentInfo
	for _, id := range ids {
		if r, ok := s.Lookup(id); ok {
			replicas = append(replicas, r)
		}
	}
	return s.unloadIf(s.stopping, slices.Concat(ids, s.sparesOf(replicas)), allowed)
}

// unload needs no leave, since it is for a copy that the same engine has another of.
func (s *storage) unload(ctx context.Context, ids []uint64) error {
	return s.unloadIf(ctx, ids, always)
}

func (s *storage) unloadIf(ctx context.Context, ids []uint64, allowed leave) error {
	first := s.beginUnload(ids)
	save := func() error { return s.save(ids) }
	err := s.catalog.reserve.Spend(save)
	failure := unsent
	if err == nil {
		failure, err = s.engine.unload(ctx, ids, allowed)
	}
	open := err != nil && failure == unknown

	var unspared []uint64
	s.mu.Lock()
	s.clock++
	for _, id := range ids {
		u := s.unloads[id]
		u.sending, u.ended = false, s.clock
		u.open = u.open || open
		r, recorded := s.replicas[id]
		switch {
		case err == nil:
			u.marked = u.open
			delete(s.replicas, id)
			delete(s.loaded, id)
			if owner, ok := s.spares.remove(id); ok {
				unspared = append(unspared, owner)
			}
			continue
		case open:
			r.mark = ordered
			s.found.add(id)
			delete(s.loaded, id)
		case first.has(id):
			// The engine never heard of it. Were the copy hidden even for a moment, the store would take it for unloaded.
			delete(s.unloads, id)
			r.unseen = failure != lapsed
			r.since = s.clock
		}
		if recorded {
			s.replicas[id] = r
		}
	}
	if err == nil {
		s.dropProgress(ids)
	}
	s.mu.Unlock()
	return errors.Join(err, s.catalog.reserve.Spend(save), s.saveSpares(unspared))
}

// beginUnload returns those of ids that have no earlier unload to their name.
func (s *storage) beginUnload(ids []uint64) (first idSet) {
	s.mu.Lock()
	defer s.mu.Unlock()
	first = idSet{}
	for _, id := range ids {
		if s.unloads[id] == nil {
			s.unloads[id] = new(unload)
			first.add(id)
		}
		s.unloads[id].sending = true
		s.unloads[id].marked = true
	}
	return first
}

// forgetUnload frees id for another load, once a listing has lacked it. It needs the lock.
func (s *storage) forgetUnload(id uint64) {
	if u := s.unloads[id]; u != nil && u.open {
		s.engine.aliases.renew(id, s.identity)
	}
	delete(s.unloads, id)
}

// vacate makes way for a load of ids, which nothing else is unloading. It unloads those
// that are listed, and then waits to see them gone.
func (s *storage) vacate(ctx context.Context, ids []uint64, listed idSet) error {
	if there := slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return !listed.has(id) }); len(there) > 0 {
		err := s.unload(ctx, there)
		if err != nil {
			return err
		}
		after, err := s.lister.next(ctx)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(there, after.ids.has) {
			return errors.New("the engine's /unload succeeded, but its /segments still has the id")
		}
	}
	var marked []uint64
	s.mu.Lock()
	for _, id := range ids {
		if u := s.unloads[id]; u != nil && u.marked {
			delete(s.replicas, id)
			marked = append(marked, id)
		}
		s.forgetUnload(id)
	}
	s.mu.Unlock()
	return s.save(marked)
}
