package sidecar

import (
	"context"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
)

// fetchUnlessReturned is [storage.fetch], but starts again once a copy that had gone missing is listed.
// A load has no time limit, and whatever took the copy away may have taken its source too.
//
// The load itself may have listed the copy, so only the engine's reply to another shows that it is stored.
// That one is never cut short, or an engine that lists early and stores slowly would never finish.
func (s *storage) fetchUnlessReturned(ctx context.Context, replicas []client.SegmentInfo) error {
	first, cancel := context.WithCancel(ctx)
	var returned []client.SegmentInfo
	var watching sync.WaitGroup
	watching.Go(func() {
		defer cancel()
		returned = s.awaitReturn(first, replicas)
	})
	err := s.fetch(first, replicas)
	cancel()
	watching.Wait()
	if err == nil || len(returned) == 0 {
		return err
	}
	if err := s.fetch(ctx, returned); err != nil || len(returned) == len(replicas) {
		return err
	}

	failed := client.LoadErrors{}
	for _, r := range replicas {
		failed[r.ID] = err
	}
	for _, r := range returned {
		delete(failed, r.ID)
	}
	return failed
}

// awaitReturn returns those of replicas that are listed again, or none once ctx has ended.
// It waits for a second sighting, since a load that is about to end is listed too.
func (s *storage) awaitReturn(ctx context.Context, replicas []client.SegmentInfo) []client.SegmentInfo {
	for sighted := false; backoff.Sleep(ctx, engineSilence); {
		s.mu.RLock()
		listed := slices.DeleteFunc(slices.Clone(replicas), func(r client.SegmentInfo) bool { return !s.mayHaveReturned(r) })
		s.mu.RUnlock()
		if sighted && len(listed) > 0 {
			return listed
		}
		sighted = len(listed) > 0
	}
	return nil
}

func (s *storage) mayHaveReturned(r client.SegmentInfo) bool {
	known := s.replicas[r.ID]
	return known.mark == reordered && sameSegment(known.info, r) && s.listed.has(r.ID) && s.unloads[r.ID] == nil
}
