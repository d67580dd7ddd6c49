package feed

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// stall has the link carry nothing for at least so long. Nothing is lost.
func (l *narrowLink) stall(d time.Duration) {
	for queued := time.Duration(0); queued < d; {
		queued = l.ReserveN(time.Now(), l.Burst()).Delay()
	}
}

func TestAStallOfItsLinkMakesASlowFollowerLateForNoChange(t *testing.T) {
	t.Parallel()
	s := start(t, clustertest.Options{Binary: *binary}).followSlowly(10_000)
	s.writeSmall(250, 4*time.Millisecond)
	s.link.stall(600 * time.Millisecond)
	s.timing.Wait()
}

// Its one session is full of the change, so the surveys that renew its lease need another.
func TestASlowFollowerOfOneMemberAnswersWhileAWriterWaitsForIt(t *testing.T) {
	t.Parallel()
	r := start(t, clustertest.Options{Binary: *binary})
	r.followSlowly(100_000, r.notLeading()).answersBehindABacklog(0)
}
