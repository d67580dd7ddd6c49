package kube

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestAServerThatMayAnswerIsStoppedOnlyWhileAllTheOthersAreReady(t *testing.T) {
	const runs, waits = `{"state":{"running":{"startedAt":"2020-01-01T00:00:00Z"}}}`, `{"restartCount":3,"state":{"waiting":{}}}`
	statuses := map[string]string{
		"ready":   `{"phase":"Running","conditions":[{"type":"Ready","status":"True"}],"containerStatuses":[` + runs + `]}`,
		"unready": `{"phase":"Running","containerStatuses":[` + runs + `]}`,
		"partly":  `{"phase":"Running","containerStatuses":[` + runs + `,` + waits + `]}`,
		"crashed": `{"phase":"Running","containerStatuses":[` + waits + `]}`,
		"unknown": `{"phase":"Unknown"}`,
		"pending": `{"phase":"Pending"}`,
	}
	for _, c := range []struct{ idle, pods, want string }{
		{"", "old:ready old:ready new:ready", "POST s-1/eviction"},
		{"", "old:unready old:ready new:ready", "POST s-0/eviction"},
		{"", "old:unready new:pending new:ready", ""},
		{"", "old:unready new:unready new:ready", ""},
		{"", "old:unready old:unready old:ready", ""},
		{"", "old:partly new:pending new:ready", ""},
		{"", "old:unknown new:pending new:ready", ""},
		{"", "old:unready old:crashed new:ready", "DELETE s-1"},
		{"true", "old:unready new:pending new:ready", "DELETE s-0"},
		{"true", "old:ready new:pending new:ready", ""},
	} {
		pods, writes := strings.Fields(c.pods), make(chan string, 3)
		var r Rollout
		r.API, r.Account = serve(t, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			_, resource, ofPod := strings.Cut(request.URL.Path, "/pods/")
			switch {
			case request.Method != http.MethodGet:
				writes <- request.Method + " " + resource
			case ofPod:
				revision, status, _ := strings.Cut(pods[resource[len("s-")]-'0'], ":")
				fmt.Fprintf(w, `{"metadata":{"name":%q,"labels":{"controller-revision-hash":%q}},"status":%s}`, resource, revision, statuses[status])
			default:
				fmt.Fprintf(w, `{"metadata":{"annotations":{%q:%q}},"spec":{"replicas":3},"status":{"updateRevision":"new"}}`, idleAnnotation, c.idle)
			}
		}))
		state, err := r.step(t.Context(), "s")
		close(writes)
		if got := <-writes; err != nil || got != c.want {
			t.Errorf("%+v: it sent %q, and says %q, %v", c, got, state, err)
		}
	}
}
