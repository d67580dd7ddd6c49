package kube

import (
	"encoding/json"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnUnreadyMemberIsNotReplacedByARevisionThatHasNeverRun(t *testing.T) {
	with := func(status string) (p pod) {
		testkit.Check(json.Unmarshal([]byte(status), &p.Status))
		return p
	}
	var (
		ready    = with(`{"phase":"Running","conditions":[{"type":"Ready","status":"True"}]}`)
		unready  = with(`{"phase":"Running","containerStatuses":[{"restartCount":0,"state":{"running":{}}}]}`)
		crashed  = with(`{"phase":"Running","containerStatuses":[{"restartCount":3,"state":{"waiting":{}}}]}`)
		crashing = with(`{"phase":"Running","containerStatuses":[{"restartCount":3,"state":{"running":{}}}]}`)
		pending  = with(`{"phase":"Pending"}`)
	)
	for name, c := range map[string]struct {
		outdated pod
		updated  []pod
		replaced bool
	}{
		"it is the first":                   {unready, nil, true},
		"the first has crashed":             {unready, []pod{crashed}, false},
		"the first is about to crash again": {unready, []pod{crashing}, false},
		"the first has not been made yet":   {unready, []pod{{}}, false},
		"the first waits for a quorum":      {unready, []pod{unready}, true},
		"a rollback":                        {crashing, []pod{ready, pending}, true},
		"it does not run anyway":            {crashed, []pod{pending}, true},
		"it has never started":              {pending, []pod{pending}, true},
		"it is ready":                       {ready, []pod{ready}, false},
	} {
		if got := (members{updated: c.updated}).canSpare(c.outdated); got != c.replaced {
			t.Errorf("%s: replaced is %t", name, got)
		}
	}
}
