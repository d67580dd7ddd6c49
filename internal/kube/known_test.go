package kube

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestARevisionThatCrashesAfterItsTrialReachesOneMemberWhileTheQuorumIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := func() (unready pod) {
			var c container
			c.State.Running = &running{StartedAt: time.Now()}
			unready.Status.Phase, unready.Status.ContainerStatuses = "Running", []container{c}
			return unready
		}
		reachedBefore := func(crash time.Duration) int {
			m := members{idleWhileUnready: true}
			outdated := start()
			for began := time.Now(); time.Since(began) < crash; time.Sleep(rollEvery) {
				if len(m.updated) < 3 && m.canSpare(outdated) {
					m.updated = append(m.updated, start())
				}
			}
			return len(m.updated)
		}
		if n := reachedBefore(trial / 2); n != 1 {
			t.Fatalf("a revision that crashes during its trial reaches %d members", n)
		}
		testkit.KnownBug(t, "with no quorum, a revision that first crashes after its trial reaches every member", reachedBefore(2*trial) == 3)
	})
}
