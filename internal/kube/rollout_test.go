package kube

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnUnreadyMemberIsNotReplacedByARevisionThatHasNeverRun(t *testing.T) {
	with := func(status string) (p pod) {
		testkit.Check(json.Unmarshal([]byte(status), &p.Status))
		return p
	}
	var (
		ready    = with(`{"phase":"Running","conditions":[{"type":"Ready","status":"True"}]}`)
		unready  = with(`{"phase":"Running","containerStatuses":[{"restartCount":0,"state":{"running":{"startedAt":"2020-01-01T00:00:00Z"}}}]}`)
		crashed  = with(`{"phase":"Running","containerStatuses":[{"restartCount":3,"state":{"waiting":{}}}]}`)
		crashing = with(`{"phase":"Running","containerStatuses":[{"restartCount":3,"state":{"running":{}}}]}`)
		exited   = with(`{"phase":"Running","containerStatuses":[{"restartCount":0,"state":{"terminated":{}}}]}`)
		mended   = with(`{"phase":"Running","containerStatuses":[{"restartCount":3,"state":{"running":{"startedAt":"2020-01-01T00:00:00Z"}}}]}`)
		pending  = with(`{"phase":"Pending"}`)
	)
	for name, c := range map[string]struct {
		outdated pod
		updated  []pod
		replaced bool
	}{
		"it is the first":                     {unready, nil, true},
		"the first has crashed":               {unready, []pod{crashed}, false},
		"the first is about to crash again":   {unready, []pod{crashing}, false},
		"the first has not been made yet":     {unready, []pod{{}}, false},
		"the first waits for a quorum":        {unready, []pod{unready}, true},
		"a rollback":                          {crashing, []pod{ready, pending}, true},
		"it does not run anyway":              {crashed, []pod{pending}, true},
		"it has never started":                {pending, []pod{pending}, true},
		"it exits while the first crashes":    {exited, []pod{crashed}, false},
		"it exits again":                      {crashed, []pod{crashed}, false},
		"it exits while the first is pending": {exited, []pod{pending}, false},
		"a rollback to one that once crashed": {crashed, []pod{mended}, true},
		"it is ready":                         {ready, []pod{ready}, false},
	} {
		if got := (members{updated: c.updated, idleWhileUnready: true}).canSpare(c.outdated); got != c.replaced {
			t.Errorf("%s: replaced is %t", name, got)
		}
	}
}

// With no quorum no member is ready. The new revision runs for two steps of the rollout, and only then crashes.
func TestARevisionThatCrashesLateReachesOneMemberWhileTheQuorumIsLost(t *testing.T) {
	reached := func(restarts int) int {
		started := func(restarts int) (p pod) {
			c := container{RestartCount: restarts}
			c.State.Running = &running{StartedAt: time.Now().Add(-2 * rollEvery)}
			p.Status.Phase, p.Status.ContainerStatuses = "Running", []container{c}
			return p
		}
		m := members{idleWhileUnready: true}
		for len(m.updated) < 3 && m.canSpare(started(0)) {
			m.updated = append(m.updated, started(restarts))
		}
		return len(m.updated)
	}
	if n := reached(1); n != 1 {
		t.Fatalf("a revision that crashes at once reaches %d members", n)
	}
	if n := reached(0); n != 1 {
		t.Fatalf("a revision that has only just started reaches %d members", n)
	}
}
