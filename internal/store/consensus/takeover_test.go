package consensus_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
)

func TestAMemberThatIsPassedOverWinsNoElection(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	for range 5 {
		old := s.leader(s.all()...)
		slow, quick := (old+1)%3, (old+2)%3
		s.write(quick) // Its log is now as good as any.
		ctx, cancel := context.WithCancel(t.Context())
		var judging sync.WaitGroup
		judging.Go(func() {
			for ; ctx.Err() == nil; backoff.Sleep(ctx, 20*time.Millisecond) {
				s.members[quick].PassOver([]string{s.configs[slow].Name})
			}
		})
		s.stop(old)
		if s.leader(slow, quick) == slow {
			t.Error("the member that was passed over leads")
		}
		cancel()
		judging.Wait()
		s.start(old)
		s.ready(old)
	}
}
