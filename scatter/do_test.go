package scatter_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

func TestASendThatWasOutrunKeepsItsIDsThroughTheNextQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := scatter.New(source(segment(1, 0, 1), segment(2, 0, 1)), scatter.Config{})
		var sends atomic.Int32
		send := func(_ context.Context, request scatter.Request) (int, ids, error) {
			if sends.Add(1) == 1 {
				if time.Sleep(time.Minute); !slices.Equal(request.IDs, ids{1}) {
					t.Errorf("the ids changed to %v", request.IDs)
				}
			}
			return len(request.IDs), nil, nil
		}
		for _, start := range []int64{1, 2} {
			q := all
			q.Start, q.End = start, start+1
			var results []int
			o, err := scatter.Do(t.Context(), c, q, send, func(n int) { results = append(results, n) })
			if err != nil || o.Status != scatter.Complete || !slices.Equal(results, []int{1}) {
				t.Fatalf("got %+v, %v", o, err)
			}
		}
		time.Sleep(time.Hour)
	})
}

func TestASendThatWasOutrunKeepsItsIDsThroughARestart(t *testing.T) {
	for range 20 { // A pool does not always hand back what it was given.
		synctest.Test(t, func(t *testing.T) {
			versions := source(segment(1, 0, 1), segment(2, 2))
			var outrun atomic.Bool
			o, err := scatter.Do(t.Context(), scatter.New(versions, scatter.Config{}), all, func(_ context.Context, request scatter.Request) (int, ids, error) {
				switch {
				case request.Server == 2:
					versions.commit(placement.TableDelta{Remove: []string{"seg-1", "seg-2"}, Put: []placement.Segment{segment(3, 3), segment(4, 3)}})
					return 0, request.IDs, nil
				case !outrun.Swap(true):
					if time.Sleep(time.Minute); !slices.Equal(request.IDs, ids{1}) {
						t.Errorf("the ids changed to %v", request.IDs)
					}
				}
				return len(request.IDs), nil, nil
			}, func(int) {})
			if err != nil || o.Status != scatter.Complete || o.Effort.Restarts != 1 {
				t.Errorf("got %+v, %v", o, err)
			}
			time.Sleep(time.Hour)
		})
	}
}

func TestACancelledQueryBlamesNoServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := scatter.New(source(segment(1, 0, 1)), scatter.Config{})
		ctx, cancel := context.WithCancel(t.Context())
		_, err := scatter.Do(ctx, c, all, func(context.Context, scatter.Request) (int, []placement.SegmentID, error) {
			cancel()
			return 0, nil, context.Canceled
		}, func(int) { t.Error("merged a result") })
		if !errors.Is(err, context.Canceled) || c.Resting() != 0 {
			t.Fatalf("got %v and %d resting", err, c.Resting())
		}
	})
}
