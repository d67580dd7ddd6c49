package sidecar

import (
	"context"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
)

// fetchUnlessReturned is [storage.fetch], but gives up on a load once a copy that had gone missing is listed again.
// A load has no time limit, and whatever took the copy away may have taken its source too.
func (s *storage) fetchUnlessReturned(ctx context.Context, replicas []client.SegmentInfo) error {
	ctx, cancel := context.WithCancel(ctx)
	var returned []client.SegmentInfo
	var watching sync.WaitGroup
	watching.Go(func() {
		defer cancel()
		returned = s.awaitReturn(ctx, replicas)
	})
	err := s.fetch(ctx, replicas)
	cancel()
	watching.Wait()
	if err == nil || len(returned) == 0 {
		return err
	}

	failed := client.LoadErrors{}
	for _, r := range replicas {
		failed[r.ID] = err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range returned {
		if s.hasReturned(r) {
			s.loaded[r.ID] = r
			delete(failed, r.ID)
		}
	}
	if len(failed) == 0 {
		return nil
	}
	return failed
}

// awaitReturn returns those of replicas that are listed again, or none once ctx has ended.
// It waits for a second sighting, since a load that is about to end is listed too.
func (s *storage) awaitReturn(ctx context.Context, replicas []client.SegmentInfo) []client.SegmentInfo {
	for sighted := false; backoff.Sleep(ctx, engineSilence); {
		s.mu.RLock()
		listed := slices.DeleteFunc(slices.Clone(replicas), func(r client.SegmentInfo) bool { return !s.hasReturned(r) })
		s.mu.RUnlock()
		if sighted && len(listed) > 0 {
			return listed
		}
		sighted = len(listed) > 0
	}
	return nil
}

func (s *storage) hasReturned(r client.SegmentInfo) bool {
	known := s.replicas[r.ID]
	return known.mark == absent && sameSegment(known.info, r) && s.listed.has(r.ID) && s.unloads[r.ID] == nil
}
