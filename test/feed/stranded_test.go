package feed

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestARouterThatReachesOnlyAMemberWithNoQuorumDoesNotStopWriters(t *testing.T) {
	t.Parallel()
	r := start(t, clustertest.Options{})
	r.keepQuerying()
	stranded := r.notLeading()
	var sound []string // Either may lead, now or later.
	// Only consensus is cut, so the leader can still ask that member about its routers.
	for _, member := range r.Nodes(cluster.Store) {
		if member != stranded {
			sound = append(sound, member.URL)
			clustertest.Must(t, r.router(0).Cut(strings.TrimPrefix(member.URL, "http://")))
			clustertest.Must(t, member.Cut(stranded.Name))
			clustertest.Must(t, stranded.Cut(member.Name))
		}
	}
	r.until(0, "gone stale", func(s feed.Stats) bool { return s.Stale })

	store := &client.Store{URLs: sound, HTTP: r.HTTP(), Patience: time.Hour}
	apply := func(name string, within time.Duration) (version uint64) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		began := time.Now()
		version, err := store.Apply(ctx, client.Change{Ops: []client.Op{{Op: client.OpServer, Server: name, State: "up"}}})
		clustertest.Must(t, err)
		t.Logf("version %d took %v", version, time.Since(began))
		return version
	}
	apply("first", 90*time.Second)
	version := apply("second", 20*time.Second) // Writers do not wait for it again.
	if a, err := r.query(0, 0); err != nil || a.Status != client.Refused && !a.Stale {
		t.Errorf("the router lacks version %d, and answers %+v, %v", version, a.Answer, err)
	}

	clustertest.Must(t, r.router(0).Heal())
	r.until(0, "caught up", func(s feed.Stats) bool { return s.Version >= version && !s.Stale })
}
