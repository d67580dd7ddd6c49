package sidecar

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

func TestASlowListingDoesNotMakeGrowingReplicasLookBehind(t *testing.T) {
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	replicas := []client.SegmentInfo{segment(1, "a")}
	replicas[0].Growing = true
	must(t, r.Load(t.Context(), replicas))
	must(t, r.Record(replicas))

	r.expectShortRest(t, e)
}

func TestASlowListingDoesNotDelayTheOneThatAMissingIDAsksFor(t *testing.T) {
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	r.watcher.doubts = make(chan struct{}, 1)
	r.watcher.doubt()
	r.expectShortRest(t, e)
}

// expectShortRest makes listings so slow that the watcher would usually take its longest rest.
func (r *rig) expectShortRest(t *testing.T, e *enginetest.Engine) {
	r.expect(t, "resume")

	listed := make(chan time.Time, 100)
	e.BeforeReply(func(string) {
		time.Sleep(listAtLeast / 10)
		listed <- time.Now()
	})
	ctx, stop := context.WithCancel(t.Context())
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop()
	watching.Go(func() { r.watcher.run(ctx) })
	if first, second := <-listed, <-listed; second.Sub(first) >= listAtLeast {
		t.Errorf("the engine went unasked for %v", second.Sub(first))
	}
}

func TestASlowSyncDoesNotMakeGrowingReplicasLookBehind(t *testing.T) {
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	replicas := []client.SegmentInfo{segment(1, "a"), segment(2, "b")}
	replicas[0].Growing = true
	must(t, r.Load(t.Context(), replicas))
	must(t, r.Record(replicas))
	r.expect(t, "resume")
	e.Lose("2") // So the next listing has something to save.

	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop()
	syncing, err := r.catalog.db.Begin(true)
	must(t, err)
	defer func() { must(t, syncing.Rollback()) }()
	watching.Go(func() { r.watcher.run(ctx) })
	for _, at := range []int64{1000, 2000} {
		e.Stall("1", at)
		for r.Progress()[1] != at {
			if !backoff.Sleep(ctx, 10*time.Millisecond) {
				t.Fatalf("the progress stays at %d, and the engine's is %d", r.Progress()[1], at)
			}
		}
	}
}
