package store_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAWriterRetriesThroughAnotherMemberAndIsAppliedOnce(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 1})
	versionsOf := func(id string) (versions []uint64) {
		for _, line := range f.log(0) {
			if line.ID == id {
				versions = append(versions, line.Version)
			}
		}
		return versions
	}

	// The first attempt waits in a paused leader's socket, and runs after the second.
	leader, others := f.roles()
	change := client.Change{ID: "late", Ops: []client.Op{put(segment("t", "a", 1, server(0)))}}
	leader.Pause()
	first := make(chan reply, 1)
	go func() {
		r, _ := f.tryChange(f.ctx, leader, change)
		first <- r
	}()
	version, err := f.member(others[0]).Apply(f.ctx, change)
	f.must(err)
	f.apply(drop("t", "a"))
	leader.Resume()
	if r := <-first; r.Status != http.StatusServiceUnavailable {
		f.same("the first attempt", r, reply{Status: http.StatusOK, Version: version})
	}
	f.same("versions", versionsOf("late"), []uint64{version})
	f.same("placement", f.head(), listing{})

	// The first attempt commits, and every member restarts before the second.
	clustertest.Settle(t, f.Cluster)
	change.ID = "restarted"
	version, err = f.Store().Apply(f.ctx, change)
	f.must(err)
	_, err = f.Inject(f.ctx, "kill", "store:all", time.Millisecond)
	f.must(err)
	for _, n := range f.Nodes(cluster.Store) {
		again, err := f.member(n).Apply(f.ctx, change)
		f.must(err)
		f.same("the repeat's version", again, version)
	}
	f.same("versions", versionsOf("restarted"), []uint64{version})
}

// Neither writer retries, and an add that was made twice would be refused.
func TestStoppingTheLeaderFailsNoChangeSentToAnotherMember(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 2})
	leader, others := f.roles()
	var made atomic.Int64
	var stop atomic.Bool
	var writers errgroup.Group
	for w := range 8 {
		writers.Go(func() error {
			for i := 0; !stop.Load(); i++ {
				r, err := f.tryChange(f.ctx, others[w%2], ops(add(segment("t", fmt.Sprint(w, "-", i), 1, server(w%2)))))
				if err != nil || r.Status != http.StatusOK {
					stop.Store(true)
					return fmt.Errorf("writer %d got %+v, %v", w, r, err) //nolint:errorlint // It may be nil.
				}
				made.Add(1)
			}
			return nil
		})
	}
	more := func() {
		for goal := made.Load() + 100; made.Load() < goal && !stop.Load(); {
			time.Sleep(time.Millisecond)
		}
	}
	more()
	err := leader.Terminate(f.ctx)
	more()
	stop.Store(true)
	f.must(writers.Wait())
	f.must(err)
	f.same("segments", len(f.head()), int(made.Load()))
}

func TestACutOffLeaderNeitherAnswersNorJudgesFromItsOldHead(t *testing.T) {
	f := start(t, clustertest.Options{Faults: true})
	old := f.apply(declare("x"), add(segment("t", "a", 1, "x")))
	leader, others := f.roles()
	f.must(leader.Cut("stores", others[0].Name, others[1].Name))
	// A cut is only a signal. Until it holds, the leader could commit the change itself, and rightly answer.
	f.eventually(func() error {
		for _, n := range others {
			if s, err := n.Status(f.ctx); err == nil && s.Leader {
				return nil
			}
		}
		return errors.New("no other member leads")
	})
	_, err := f.member(others[0]).Apply(f.ctx, ops(add(segment("t", "b", 1, "x"))))
	f.must(err)

	var asking errgroup.Group
	for _, path := range []string{"/v1/placement", "/v1/servers", "/v1/log?after=0", "/v1/segment?table=t&segment=b"} {
		asking.Go(func() error {
			if r, err := f.try(f.ctx, http.MethodGet, leader.URL+path, nil); r.Status != http.StatusServiceUnavailable {
				return fmt.Errorf("%s got %+v, %v", path, r, err) //nolint:errorlint // It may be nil.
			}
			return nil
		})
	}
	f.expect(f.change(leader, ops(drop("t", "b"))), http.StatusServiceUnavailable)
	f.must(asking.Wait())
	then, _ := f.placement(f.member(leader), &old)
	f.same("a version that it has", then, listingOf(segment("t", "a", 1, "x")))
	view, err := f.member(leader).Cluster(f.ctx)
	f.must(err)
	f.same("quorum", view.Quorum, false)
}

func TestNoChangeIsAcknowledgedUntilAQuorumCanServeIt(t *testing.T) {
	f := start(t, clustertest.Options{})
	f.apply(declare("x"))
	leader, others := f.roles()
	for _, s := range many("t", 200, "x") {
		r := f.change(leader, ops(add(s)))
		f.expect(r, http.StatusOK)
		// A status is the member's own, with no quorum read behind it.
		a, errA := others[0].Status(f.ctx)
		b, errB := others[1].Status(f.ctx)
		if errA != nil || errB != nil || max(a.Version, b.Version) < r.Version {
			t.Fatalf("version %d was acknowledged with the others at %d and %d (%v, %v)", r.Version, a.Version, b.Version, errA, errB)
		}
	}
}

func TestTheLogIsTrimmedAndMembersRestartFromItsCheckpoint(t *testing.T) {
	f := start(t, clustertest.Options{StoreFlags: []string{"--log-keep=20"}})
	f.apply(declare("x"))
	_, others := f.roles()
	others[0].Kill()
	segments := many("t", 100, "x")
	var last uint64
	for _, s := range segments {
		last = f.apply(add(s))
	}
	f.eventually(func() error {
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		leader, _ := f.roles()
		r, err := f.try(ctx, http.MethodGet, leader.URL+"/v1/log?after=5", nil)
		if r.Status != http.StatusGone || clustertest.Metric(f.t, f.Cluster, leader, "tidemark_store_checkpoints_total") == 0 {
			return fmt.Errorf("not trimmed yet: %+v, %v", r, err) //nolint:errorlint // It may be nil.
		}
		return nil
	})
	f.must(others[0].Start())
	clustertest.Settle(t, f.Cluster)
	_, err := f.Inject(f.ctx, "kill", "store:all", time.Millisecond)
	f.must(err)
	for _, n := range f.Nodes(cluster.Store) {
		got, _ := f.placement(f.member(n), nil)
		f.same("the head", got, listingOf(segments...))
		got, _ = f.placement(f.member(n), new(last-10))
		f.same("ten versions back", got, listingOf(segments[:90]...))
		_, _, err := collect(f.member(n).Placement(f.ctx, new(uint64(5))))
		f.expectError(err, http.StatusGone)
	}
	f.apply(declare("y")) // A change with no id that meets an election can get no final refusal.
	f.expect(f.change(others[0], client.Change{IfVersion: new(uint64(5)), Ops: []client.Op{drop("t", "s0")}}), http.StatusConflict, "older than the log")
}

func TestASequencerPausedBetweenLoadAndCommitMixesNothingIn(t *testing.T) {
	f := start(t, clustertest.Options{Routers: 1, Servers: 2, StoreFlags: []string{"--confirm-timeout=1h"}})
	leader, others := f.roles()
	pair := func(rows int64) client.Change {
		return ops(add(segment("t", "a", rows, server(0))), add(segment("t", "b", rows, server(1))))
	}
	f.delayLoads(1, 2*time.Second)
	var stale reply
	var waiting errgroup.Group
	waiting.Go(func() (err error) {
		stale, err = f.tryChange(f.ctx, leader, pair(1))
		return err
	})
	f.awaitStub(0, 1, 0)
	leader.Pause()
	f.awaitStub(1, 1, 0) // Both confirmations now wait for the paused member.
	f.delayLoads(1, 0)
	version, err := f.member(others[0]).Apply(f.ctx, pair(100))
	f.must(err)
	leader.Resume()
	if f.must(waiting.Wait()); stale.Status == http.StatusOK {
		t.Fatalf("both changes were made: %+v", stale)
	}
	// Had an id been given twice, a server would answer with the first change's rows.
	f.expectRows("t", version, 2, 200)
}
