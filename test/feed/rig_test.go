package feed

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

const (
	table    = "t"
	patience = clustertest.Patience
	// promise is how soon a connected router has an acknowledged change.
	promise = 2 * time.Second
)

// rig is a cluster with one table, and a record of what each version of it holds.
// Every answer that passes through it is checked when the test ends.
type rig struct {
	*cluster.Cluster
	t testing.TB

	mu       sync.Mutex
	versions []content // in order
	answers  []answer
}

type content struct {
	version  uint64
	segments int
	rows     int64
	ackedAt  time.Time
}

type answer struct {
	client.Answer
	router        int
	sent, arrived time.Time
}

func start(t *testing.T, opts clustertest.Options) *rig {
	t.Helper()
	opts.Servers, opts.Routers, opts.Faults = 1, max(1, opts.Routers), true
	r := &rig{Cluster: clustertest.Start(t, opts), t: t, versions: []content{{}}}
	t.Cleanup(r.checkAnswers)
	r.add()
	clustertest.Settle(t, r.Cluster)
	return r
}

// shortLog is a store that forgets all but its last few versions.
var shortLog = []string{"--log-keep=5"}

// add commits a new segment, and returns its version.
func (r *rig) add() uint64 {
	r.t.Helper()
	n := len(r.versions)
	segment := client.Segment{Table: table, Name: fmt.Sprint("s", n), Rows: int64(n), Replicas: []string{"server-000"}}
	return r.commit(client.Op{Op: client.OpAdd, Segment: segment}, 1, segment.Rows)
}

func (r *rig) commit(op client.Op, segments int, rows int64) uint64 {
	r.t.Helper()
	version := clustertest.Apply(r.t, r.Cluster, op)
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.versions[len(r.versions)-1]
	r.versions = append(r.versions, content{version, last.segments + segments, last.rows + rows, time.Now()})
	return version
}

// addUntilTrimmed writes until no member's log reaches back to a version.
func (r *rig) addUntilTrimmed(version uint64) {
	r.t.Helper()
	for _, member := range r.Nodes(cluster.Store) {
		clustertest.Eventually(r.t, patience, func() error {
			if !r.reachesBack(member, version) {
				return nil
			}
			r.add()
			return fmt.Errorf("%s still has version %d", member.Name, version)
		})
	}
}

func (r *rig) reachesBack(member *cluster.Node, version uint64) bool {
	resp, err := r.HTTP().Get(fmt.Sprintf("%s/v1/log?after=%d", member.URL, version))
	clustertest.Must(r.t, err)
	defer resp.Body.Close()
	return resp.StatusCode != http.StatusGone
}

// query returns a router's answer, refusals included. err is for no answer at all.
func (r *rig) query(router int, minVersion uint64) (answer, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	a := answer{router: router, sent: time.Now()}
	var err error
	a.Answer, err = r.Router(router).Query(ctx, client.Query{Table: table, MinVersion: minVersion})
	if a.arrived = time.Now(); a.Status == "" {
		return a, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.answers = append(r.answers, a)
	return a, nil
}

// keepQuerying queries every router until the test ends.
func (r *rig) keepQuerying() {
	var running sync.WaitGroup
	r.t.Cleanup(running.Wait)
	for i := range r.Nodes(cluster.Router) {
		running.Go(func() {
			for r.t.Context().Err() == nil {
				_, _ = r.query(i, 0)
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
}

// current waits until a router answers, fresh, with everything written so far.
func (r *rig) current(router int, within time.Duration) {
	r.t.Helper()
	want := r.versions[len(r.versions)-1].version
	clustertest.Eventually(r.t, within, func() error {
		a, err := r.query(router, 0)
		if err == nil && (a.Status != client.Complete || a.Stale || *a.Version < want) {
			err = fmt.Errorf("router %d lacks version %d: %+v: %+v", router, want, a.Answer, r.stats(router))
		}
		return err
	})
}

func (r *rig) checkAnswers() {
	for i, a := range r.answers {
		if a.Status == client.Refused {
			continue
		}
		var want content
		for _, c := range r.versions {
			if c.version <= *a.Version {
				want = c
			} else if behind := a.sent.Sub(c.ackedAt); behind > time.Duration(a.AgeMS+1)*time.Millisecond || behind > promise && !a.Stale {
				r.t.Fatalf("router %d lacks version %d after %v, and says %+v", a.router, c.version, behind, a.Answer)
			}
		}
		if a.Segments != want.segments || a.Rows != want.rows {
			r.t.Fatalf("version %d holds %+v, and router %d answered %+v", *a.Version, want, a.router, a.Answer)
		}
		for _, b := range r.answers[:i] {
			if b.router == a.router && b.Status != client.Refused && b.arrived.Before(a.sent) && *b.Version > *a.Version {
				r.t.Fatalf("router %d went back from version %d to %d", a.router, *b.Version, *a.Version)
			}
		}
	}
}

func (r *rig) router(i int) *cluster.Node { return r.Nodes(cluster.Router)[i] }

// stats is zero if the router does not answer.
func (r *rig) stats(router int) feed.Stats {
	var status struct{ Feed feed.Stats }
	if resp, err := r.HTTP().Get(r.router(router).URL + "/v1/status"); err == nil {
		defer resp.Body.Close()
		_ = json.NewDecoder(resp.Body).Decode(&status)
	}
	return status.Feed
}

func (r *rig) until(router int, what string, ok func(feed.Stats) bool) (stats feed.Stats) {
	r.t.Helper()
	clustertest.Eventually(r.t, patience, func() error {
		if stats = r.stats(router); !ok(stats) {
			return fmt.Errorf("router %d has not %s: %+v", router, what, stats)
		}
		return nil
	})
	return stats
}

// source returns the index of the member that a router takes deltas from.
func (r *rig) source(router int) (source int) {
	r.until(router, "chosen a member, and heard from all", func(s feed.Stats) bool {
		source = -1
		for i, m := range s.Members {
			if !m.Connected {
				return false
			} else if m.Source {
				source = i
			}
		}
		return source >= 0
	})
	return source
}

// storeCounter adds up a counter over the members.
func (r *rig) storeCounter(name string) (total float64) {
	r.t.Helper()
	for _, member := range r.Nodes(cluster.Store) {
		total += clustertest.Metric(r.t, r.Cluster, member, name)
	}
	return total
}

const (
	checkpointsSent = "tidemark_feedserver_checkpoints_sent_total"
	leaderChanges   = "tidemark_member_leader_changes_total"
)
