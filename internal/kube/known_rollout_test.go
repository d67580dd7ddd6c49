package kube

import (
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// With no quorum no member is ready. The new revision runs for two steps of the rollout, and only then crashes.
func TestARevisionThatCrashesLateReachesOneMemberWhileTheQuorumIsLost(t *testing.T) {
	reached := func(restarts int) int {
		running := func(restarts int) (p pod) {
			c := container{RestartCount: restarts}
			c.State.Running = new(struct{})
			p.Status.Phase, p.Status.ContainerStatuses = "Running", []container{c}
			return p
		}
		var m members
		for len(m.updated) < 3 && m.canSpare(running(0)) {
			m.updated = append(m.updated, running(restarts))
		}
		return len(m.updated)
	}
	if n := reached(1); n != 1 {
		t.Fatalf("a revision that crashes at once reaches %d members", n)
	}
	testkit.KnownBug(t, "a pod that has only just started counts as proof that its revision works", reached(0) > 1)
}
