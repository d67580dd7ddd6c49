package feedserver

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
)

// ancestryEvery keeps followers' marks about as close to their floors as those are to what they serve.
const ancestryEvery = 200 * time.Millisecond

// watchAncestry lets reads overlap. One begun during an election may never return, and
// the marks would then stay behind just as a stint begins.
func (s *Server) watchAncestry(ctx context.Context) {
	for !s.readAncestry(ctx) { // The first reads every stint, so it runs alone.
		if !backoff.Sleep(ctx, ancestryEvery) {
			return
		}
	}
	var reading sync.WaitGroup
	defer reading.Wait()
	for backoff.Sleep(ctx, ancestryEvery) {
		reading.Go(func() { s.readAncestry(ctx) })
	}
}

func (s *Server) readAncestry(ctx context.Context) (ok bool) {
	ctx, cancel := context.WithTimeout(ctx, hub.ReadTimeout)
	defer cancel()
	s.mu.Lock()
	known := s.hub.Ancestry()
	s.mu.Unlock()
	began := bootclock.Now()
	read, err := s.cfg.Ancestry(ctx, known)
	if err != nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hub.SetAncestry(began, read)
	return true
}
