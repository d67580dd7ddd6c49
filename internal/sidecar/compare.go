package sidecar

import (
	"context"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/placement"
)

// A difference is what one of the watcher's listings shows.
type difference struct {
	// lost replicas were present, and are not. found ones are present, and the holder may not know.
	lost, found []uint64
	// changed ids have yet to be saved.
	changed []uint64
	// strays are the ids that have no record, if any of them is new.
	strays []uint64
}

// compare asks the engine what it has, and brings memory into line with that.
func (s *storage) compare(ctx context.Context) (d difference, err error) {
	err = s.admitEngine(ctx)
	if err != nil {
		return d, err
	}
	s.mu.RLock()
	asked := s.clock
	s.mu.RUnlock()
	askedAt := bootclock.Now()
	found, err := s.engine.segments(ctx)
	if err != nil {
		return d, err
	}
	listed, progress := found.ids, found.progress

	madeUp := hasMadeUp(listed)

	// Queries only read, so the long part leaves them free to run.
	s.mu.RLock()
	var differing []uint64
	growing, recorded := idSet{}, 0
	for id, r := range s.replicas {
		has := listed.has(id)
		if has {
			recorded++
		}
		if has && r.info.Growing && !r.mark.awaitsLoad() && r.since <= asked {
			growing.add(id)
		}
		if has != r.present || r.unseen || has && r.mark == absent {
			differing = append(differing, id)
		}
	}
	gained := recorded < len(listed) && s.hasNewStray(listed)
	unrecorded := idSet{}
	if recorded < len(listed) && progress != nil {
		unrecorded = maps.Clone(listed)
		maps.DeleteFunc(unrecorded, func(id uint64, _ struct{}) bool { return s.isRecorded(id) })
	}
	s.mu.RUnlock()
	given, badProgress := s.engine.progressByID(progress, growing)
	// One that gives none is reported as 0, since the store has no other way to know of a copy that it does not list.
	times := make(map[uint64]int64, len(growing))
	for id := range growing {
		times[id] = given[id]
	}
	// Nothing says that these are growing, so progress that cannot be read is no fault.
	strayTimes, _ := s.engine.progressByID(progress, unrecorded)

	s.mu.Lock()
	defer s.mu.Unlock()
	swapped := false
	for _, id := range differing {
		swapped = s.follow(&d, id, listed.has(id), asked) || swapped
	}
	// An engine that has both lost and gained ids by itself has another disk, perhaps
	// another store's. Without records, the ids that do match count as strays too.
	if gained && swapped {
		s.disown(&d, listed)
		maps.DeleteFunc(times, func(id uint64, _ int64) bool { return isAmbiguous(id) })
	}
	s.forgetUnloads(&d, listed, asked)
	if gained {
		d.strays = slices.DeleteFunc(slices.Collect(maps.Keys(listed)), s.isRecorded)
	}
	s.followSpares(&d, listed)
	maps.DeleteFunc(s.found, func(id uint64, _ struct{}) bool { return !s.replicas[id].present && !s.spares.of[id].shown })
	d.found = slices.Collect(maps.Keys(s.found))
	s.omitUnloaded(asked, times, strayTimes)
	s.addStrays(times, strayTimes)
	s.keepNewer(times, asked)
	s.listed, s.listsMadeUp = listed, madeUp
	s.growing, s.progress, s.badProgress = len(times) > 0, times, badProgress
	s.progressAt = askedAt
	return d, nil
}

// follow brings one replica into line with a listing. It reports whether the engine
// has lost or regained it unasked: a load or an unload that was cut short is no such sign.
func (s *storage) follow(d *difference, id uint64, listed bool, asked uint64) (unasked bool) {
	r, ok := s.replicas[id]
	u := s.unloads[id]
	if !ok || r.since > asked || s.loading.has(id) || u != nil && (u.sending || u.ended > asked) {
		return false
	}
	switch {
	case r.present && !listed:
		d.lost = append(d.lost, id)
	case listed && (!r.present || r.unseen):
		s.found.add(id)
	}
	if r.mark == unmarked && !listed || r.mark == absent && listed {
		unasked = r.since == 0 || !r.present || !listed // Otherwise it has been reloaded.
		r.mark = absent
		if listed {
			r.mark = unmarked
		}
		d.changed = append(d.changed, id)
	}
	r.present = listed
	r.unseen = false
	s.replicas[id] = r
	return unasked && !s.isLoaded(r.info)
}

// isAmbiguous reports whether another store may have given an id to other data.
func isAmbiguous(id uint64) bool { return id < placement.FirstUniqueID }

// disown forgets what every ambiguous id stands for, and leaves alone those that are listed.
func (s *storage) disown(d *difference, listed idSet) {
	for id, r := range s.replicas {
		if !isAmbiguous(id) {
			continue
		}
		if r.present || s.loading.has(id) {
			d.lost = append(d.lost, id)
		}
		d.changed = append(d.changed, id)
		delete(s.replicas, id)
		if listed.has(id) {
			s.leaveAlone(id)
		}
	}
	maps.DeleteFunc(s.loaded, func(id uint64, _ client.SegmentInfo) bool { return isAmbiguous(id) })
	// The engine may skip those loads, for ids that it has.
	maps.DeleteFunc(s.loading, func(id uint64, _ struct{}) bool { return isAmbiguous(id) })
}

// forgetUnloads forgets the unloads whose ids a listing lacks.
func (s *storage) forgetUnloads(d *difference, listed idSet, asked uint64) {
	for id, u := range s.unloads {
		if u.sending || u.ended > asked || listed.has(id) {
			continue
		}
		if u.marked {
			d.changed = append(d.changed, id)
		}
		s.forgetUnload(id)
		delete(s.replicas, id)
	}
}

func (s *storage) isRecorded(id uint64) bool {
	_, ok := s.replicas[id]
	return ok
}
